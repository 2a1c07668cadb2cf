// What the status of a cluster says about its nodes' releases and cluster versions.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "admin/cluster_status.h"

namespace tideline {

// Lists the supported versions. If there are several, an asterisk marks the active one, as in "5*,6".
std::string format_cluster_versions(const v1::NodeStatus& status);

// Describes each node that cannot join the node with the newest version, and each other refusal of a peer.
std::vector<std::string> list_incompatibilities(std::span<const NodeReport> nodes);

}  // namespace tideline
