// Describes the moves of copies that are in progress or queued, and what delays a split.
#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>

#include "admin/cluster_status.h"

namespace tideline {

// True if the controller has answered, has no later topology than `status`, and no move is in progress,
// queued or blocked.
bool is_settled(const ClusterStatus& status);
// Returns why a split of `parent` would stop half of its partitions for long, or an empty string.
std::string find_split_obstacle(const ClusterStatus& status, ShardId parent);
// Returns a line such as "2 moves in progress, 7 queued (7 drain), 310 MiB and about 40s left", or nothing.
std::string format_move_summary(const ClusterStatus& status);
// Returns a line for each move in progress, and the summary.
std::string format_moves(const ClusterStatus& status);
nlohmann::ordered_json make_moves_json(const ClusterStatus& status);

}  // namespace tideline
