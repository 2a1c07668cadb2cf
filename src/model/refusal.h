// The errors with which a change of the topology is refused.
#pragma once

#include <absl/status/statusor.h>
#include <fmt/format.h>

#include "model/topology.h"

namespace tideline {

template <typename... Arguments>
absl::Status make_refusal(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  return absl::FailedPreconditionError(fmt::format(format, std::forward<Arguments>(arguments)...));
}

inline absl::Status check_shard_exists(const Topology& topology, uint32_t shard) {
  if (shard < topology.shards.size()) return absl::OkStatus();
  return make_refusal("shard {} does not exist; expected 0 to {}", shard, topology.shards.size() - 1);
}

inline absl::StatusOr<NodeId> find_named_node(const Topology& topology, std::string_view name) {
  const NodeId node = topology.find_node(name);
  if (node == kNoNode) return make_refusal("the cluster has no node {:?}", name.substr(0, 128));
  return node;
}

}  // namespace tideline
