#pragma once

#include "archive/log/replica_client.h"

namespace tideline::archive {

struct ArchiverOptions {
  // The archiver copies the shards that have a replica on one of these nodes.
  NodeFilter is_own_node;
  // The time that one log object covers.
  Duration log_interval = std::chrono::seconds(5);
  Duration base_interval = std::chrono::hours(6);
  // See PruneOptions.
  Duration keep_period = std::chrono::days(7);
};

}  // namespace tideline::archive
