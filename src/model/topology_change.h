// The changes that an operator can make to a topology. Each is idempotent, so that it can be repeated after
// an unknown outcome. A refusal names its cause, and may leave the topology partly changed.
#pragma once

#include <absl/status/status.h>

#include <map>
#include <string>
#include <vector>

#include "model/residency.h"
#include "model/topology.h"

namespace tideline {

// In a list of permitted sites, it stands for all sites, also those added later.
constexpr std::string_view kAllSites = "*";

struct NodeRegistration {
  std::string name;
  std::string site;
  std::string peer_address;
  std::string client_address;
  bool is_dedicated = false;
};

// Adds a node as kJoining, and its site if that is new. For a node that is still kJoining, it replaces the
// addresses and is_dedicated.
absl::Status register_node(Topology& topology, const NodeRegistration& registration);

// Advances the node `name` to `membership`, unless it is already there or beyond.
absl::Status advance_membership(Topology& topology, std::string_view name, NodeMembership membership);

// The first step of a removal. It drains the node, which must have no desired copy unless it is draining.
absl::Status prepare_removal(Topology& topology, std::string_view name);
// True if no membership names `node`. Only an active node can be an arbiter or get a copy.
inline bool is_removable(const Topology::Node& node) { return !node.is_active() || node.is_drained; }
// The later steps: advance_membership for a node that is_removable.
absl::Status advance_removal(Topology& topology, std::string_view name, NodeMembership membership);

// `site_names` has, by the name of a home site, the sites that its shards may use. An empty list permits only
// the sites of each shard's present replicas. The shards of other home sites stay unchanged.
absl::Status permit_sites(Topology& topology,
                          const std::map<std::string, std::vector<std::string>>& site_names);
// Applies `default_names`, a list as in permit_sites, to the shards whose home site `site_names` lacks. They
// gain no site, because their home site may have had a narrower list before it left the cluster file.
absl::Status restrict_other_sites(Topology& topology,
                                  const std::map<std::string, std::vector<std::string>>& site_names,
                                  const std::vector<std::string>& default_names);

// `newest_versions` has, by NodeId, the newest cluster version that each node supports, or 0 if that is
// unknown.
absl::Status raise_cluster_version(Topology& topology, ClusterVersion version,
                                   const std::vector<ClusterVersion>& newest_versions);

}  // namespace tideline
