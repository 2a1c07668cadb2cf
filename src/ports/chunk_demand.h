// The encoding of ShardStore::get_snapshot_request. The protocol reads the progress from it, and asks for
// several chunks at once by sending it with different values of skipped_chunk_count.
#pragma once

#include <cstdint>
#include <string_view>

#include "base/codec.h"

namespace tideline {

struct ChunkDemand {
  // Both are 0 until the receiver knows the size of the snapshot.
  uint64_t received_bytes = 0;
  uint64_t total_bytes = 0;
  // What each chunk but the last adds to received_bytes, if it is stored in order.
  uint64_t chunk_bytes = 0;
  // The sender omits this many chunks, which earlier requests have asked for.
  uint32_t skipped_chunk_count = 0;
  // What the receiver lacks, in the store's own format.
  std::string_view missing_data;

  TIDELINE_FIELDS(received_bytes, total_bytes, chunk_bytes, skipped_chunk_count, missing_data)
};

}  // namespace tideline
