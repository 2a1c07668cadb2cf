#include "admin/node_versions.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "base/cluster_version.h"

namespace tideline {
namespace {

// All are 0 for a release before 0.3.0.
ClusterVersions get_versions(const v1::NodeStatus& status) {
  return {static_cast<ClusterVersion>(status.oldest_cluster_version()),
          static_cast<ClusterVersion>(status.cluster_version()),
          static_cast<ClusterVersion>(status.newest_cluster_version())};
}

std::string describe_release(const NodeReport& node) {
  return fmt::format("node {} (release {}, cluster versions {})", node.name, node.status->version(),
                     format_cluster_versions(*node.status));
}

}  // namespace

std::string format_cluster_versions(const v1::NodeStatus& status) {
  const ClusterVersions versions = get_versions(status);
  if (versions.active == 0) return "none";
  if (versions.oldest == versions.newest) return fmt::to_string(versions.active);
  std::vector<std::string> names;
  for (int version = versions.oldest; version <= versions.newest; ++version)
    names.push_back(fmt::format("{}{}", version, version == versions.active ? "*" : ""));
  return fmt::to_string(fmt::join(names, ","));
}

std::vector<std::string> list_incompatibilities(std::span<const NodeReport> nodes) {
  std::vector<const NodeReport*> reports;
  for (const NodeReport& node : nodes) {
    if (node.status) reports.push_back(&node);
  }
  if (reports.empty()) return {};
  const NodeReport* newest_node = std::ranges::max(reports, {}, [](const NodeReport* node) {
    return std::pair(node->status->cluster_version(), node->status->newest_cluster_version());
  });
  std::vector<std::string> problems;
  // A refusal is mutual and repeats on all links of a node, so each node is described once.
  std::set<std::string_view> described_names;
  for (const NodeReport* node : reports) {
    if (get_versions(*node->status).is_compatible_with(get_versions(*newest_node->status))) continue;
    problems.push_back(
        fmt::format("{} cannot join {}", describe_release(*node), describe_release(*newest_node)));
    described_names.insert(node->name);
  }
  for (const NodeReport* node : reports) {
    if (described_names.contains(node->name)) continue;
    for (const v1::LinkStatus& link : node->status->links()) {
      if (link.refusal_cause().empty() || !described_names.insert(link.node_name()).second) continue;
      problems.push_back(
          fmt::format("node {} refuses node {}: {}", node->name, link.node_name(), link.refusal_cause()));
    }
  }
  return problems;
}

}  // namespace tideline
