// Describes the moves of copies that are in progress or queued.
#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>

#include "admin/cluster_status.h"

namespace tideline {

// True if the controller has answered, and no move is in progress or queued.
bool is_settled(const ClusterStatus& status);
// Returns a line such as "2 moves in progress, 7 queued (7 drain), 310 MiB and about 40s left", or nothing.
std::string format_move_summary(const ClusterStatus& status);
// Returns a line for each move in progress, and the summary.
std::string format_moves(const ClusterStatus& status);
nlohmann::ordered_json make_moves_json(const ClusterStatus& status);

}  // namespace tideline
