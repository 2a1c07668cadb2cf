// The messages of a snapshot transfer. Each is sent in an envelope, and a request inside a ChunkDemand.
//
// A snapshot is a set of files: an encoded Manifest, and the tables that it names. The receiver asks for the
// ranges that it lacks, so a transfer resumes and reuses earlier files.
#pragma once

#include <string_view>
#include <vector>

#include "base/codec.h"
#include "model/ids.h"
#include "storage/io/checksum.h"
#include "storage/io/storage_error.h"

namespace tideline {

constexpr size_t kSnapshotChunkBytes = size_t{2} << 20;
constexpr size_t kMaxSnapshotRangeCount = 1024;
// Stands for the manifest where a message has a table_id.
constexpr uint64_t kManifestId = 0;

struct FileRequest {
  // The rest of a file.
  struct Range {
    uint64_t table_id = 0;
    uint64_t offset = 0;

    TIDELINE_FIELDS(table_id, offset)
  };

  // Identifies the snapshot. If the sender does not have it, it starts to send its latest one.
  uint64_t manifest_checksum = 0;
  std::vector<Range> ranges;

  TIDELINE_FIELDS(manifest_checksum, ranges)
};

struct FileChunk {
  struct Piece {
    uint64_t table_id = 0;
    uint64_t offset = 0;
    std::string bytes;

    TIDELINE_FIELDS(table_id, offset, bytes)
  };

  EpochIndex index = 0;
  uint64_t manifest_checksum = 0;
  uint64_t manifest_size = 0;
  std::vector<Piece> pieces;

  TIDELINE_FIELDS(index, manifest_checksum, manifest_size, pieces)
};

// Returns false if `bytes`, from a peer, is malformed.
[[nodiscard]] bool decode_snapshot_message(std::string_view bytes, auto& message) {
  try {
    return bytes.size() <= 2 * kSnapshotChunkBytes &&
           decode(unwrap_envelope(bytes, "a snapshot message"), message);
  } catch (const StorageError&) {
    return false;
  }
}

}  // namespace tideline
