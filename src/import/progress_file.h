// The state of an import. It fixes the batches and their request ids before the first write, so a resumed
// import applies no batch twice, and overwrites no later write.
#pragma once

#include "import/input_file.h"
#include "model/topology.h"

namespace tideline {

// The first batches of an import, all confirmed without a conflict. A resumed import may skip them.
struct ConfirmedPrefix {
  uint32_t batch_count = 0;
  // The partition that stores the request id of the last of them.
  std::string id_partition;
  // Their highest token.
  std::string token;
};

struct ImportProgress {
  // A UUIDv7, from which the request ids derive.
  std::string import_id;
  InputSummary input;
  bool overwrites = false;
  // Groups the rows into batches. It has only routes, splits and a shard count, which may be outdated.
  Topology routing;
  ConfirmedPrefix confirmed;
};

// Both throw std::runtime_error with the path and the cause.
ImportProgress read_progress_file(const std::filesystem::path& path);
void write_progress_file(const std::filesystem::path& path, const ImportProgress& progress);

}  // namespace tideline
