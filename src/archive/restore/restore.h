// Creates the data directories of a new cluster from an archive.
#pragma once

#include "archive/format/catalog.h"
#include "config/cluster_config.h"

namespace tideline::archive {

// Nodes that are restored by separate commands must agree on the archive and the clock, or they would split
// transactions. So their cluster id, which peers compare, must end with this text.
std::string format_cluster_id_suffix(const Archive& archive, uint64_t clock);
// Returns the clock in such a suffix of `cluster_id`.
std::optional<uint64_t> parse_cluster_id_clock(const std::string& cluster_id);

// Fills the empty data directories of `nodes` with the snapshot at `clock`, request ids included. `config`
// may have other nodes, sites and shards than the archived cluster, and must have another id. A failure
// leaves the directories as they were.
void restore_nodes(const Archive& archive, const Catalog& catalog, uint64_t clock,
                   const ClusterConfig& config, const std::vector<NodeId>& nodes);

}  // namespace tideline::archive
