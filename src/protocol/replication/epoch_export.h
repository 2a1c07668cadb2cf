// Gives a replica's applied epochs to readers outside the cluster, such as a backup.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "protocol/records/term_history.h"

namespace tideline {

class Replica;

struct EpochExportRequest {
  // The last epoch that the reader has. Without it, the result has the metadata instead of epochs.
  std::optional<EpochIdentity> after;
  size_t max_bytes = 0;
  // The memory in which the replica may keep epochs for the next request.
  size_t max_cache_bytes = 0;
};

struct EpochExport {
  enum class Result : uint8_t {
    kServed,
    // The replica has not applied `after`, or does not know yet whether its log is that of the shard.
    kBehind,
    kOtherHistory,
  };

  // Takes the applied ones among `stored_epochs`, which were read from the disk. The disk also has epochs
  // that are not durable yet, and may have some that a snapshot has replaced.
  void add_stored_epochs(std::vector<Epoch> stored_epochs);

  Result result = Result::kServed;
  EpochIndex applied_index = 0;
  // Up to applied_index.
  std::vector<Cut> cuts;
  // An encoded CheckpointMetadata at applied_index.
  std::string metadata;
  // Empty if the epoch that follows `after` is not in memory.
  std::vector<Epoch> epochs;
};

EpochExport export_epochs(Replica& replica, const EpochExportRequest& request);

}  // namespace tideline
