#include "admin/move_status.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <nlohmann/json.hpp>

#include "protocol/timeouts.h"

namespace tideline {
namespace {

using Json = nlohmann::ordered_json;

constexpr size_t kMaxListedMoveCount = 16;

struct MoveDescription {
  ShardId shard = 0;
  std::vector<std::string> outgoing_nodes;
  std::vector<std::string> desired_nodes;
  v1::MovesResponse::ActiveMove progress;
};

std::vector<MoveDescription> list_moves(const ClusterStatus& status) {
  std::vector<MoveDescription> moves;
  if (!status.topology) return moves;
  const Topology& topology = *status.topology;
  for (ShardId id = 0; id < topology.shards.size(); ++id) {
    const Topology::Shard& shard = topology.shards[id];
    if (!shard.is_moving()) continue;
    MoveDescription& move = moves.emplace_back(MoveDescription{id});
    for (const NodeId node : shard.outgoing_nodes) move.outgoing_nodes.push_back(topology.nodes[node].name);
    for (const NodeId node : shard.replicas) move.desired_nodes.push_back(topology.nodes[node].name);
    for (const v1::MovesResponse::ActiveMove& progress : status.moves.active_moves()) {
      if (progress.shard() == id) move.progress = progress;
    }
  }
  return moves;
}

std::map<std::string, uint32_t> get_queued_counts(const ClusterStatus& status) {
  return {status.moves.queued_move_counts().begin(), status.moves.queued_move_counts().end()};
}

std::string format_mebibytes(uint64_t byte_count) {
  return fmt::format("{:.0f} MiB", static_cast<double>(byte_count) / (1 << 20));
}

std::string format_estimate(uint64_t seconds) {
  return seconds < 120 ? fmt::format("{} s", seconds) : fmt::format("{} min", (seconds + 30) / 60);
}

}  // namespace

bool is_settled(const ClusterStatus& status) {
  return status.moves.has_controller() && status.moves.active_moves().empty() &&
         status.moves.queued_move_counts().empty() && status.moves.planning_obstacle().empty() &&
         !status.has_moving_shard() &&
         (!status.topology || status.topology->version >= status.moves.topology_version());
}

std::string find_split_obstacle(const ClusterStatus& status, ShardId parent) {
  // The child starts once its open transactions have ended, and any shard may have to decide one. A shard
  // that only lags is no obstacle, since the split may be what relieves it.
  for (const ShardReport& shard : status.shards) {
    if (shard.leader.empty()) return fmt::format("shard {} has no leader", shard.shard);
    if (shard.stalled_for > Timeouts::kShardStall)
      return fmt::format("shard {} confirms nothing", shard.shard);
  }
  if (!status.moves.has_controller()) return "the controller, beside the leader of shard 0, has not answered";
  const auto& nodes = status.moves.nodes_without_split_space();
  return nodes.contains(parent) ? fmt::format("node {} has too little disk space", nodes.at(parent)) : "";
}

std::string format_move_summary(const ClusterStatus& status) {
  const size_t active_count = list_moves(status).size();
  std::vector<std::string> queued_counts;
  for (const auto& [reason, count] : get_queued_counts(status))
    queued_counts.push_back(fmt::format("{} to {}", count, reason));
  if (active_count == 0 && queued_counts.empty()) return {};
  std::string text = fmt::format("moves: {} in progress", active_count);
  if (!queued_counts.empty()) text += fmt::format(", then {}", fmt::join(queued_counts, ", "));
  if (status.moves.has_controller())
    text += fmt::format("; {} left", format_mebibytes(status.moves.remaining_bytes()));
  if (status.moves.has_remaining_seconds())
    text += ", about " + format_estimate(status.moves.remaining_seconds());
  return text + '\n';
}

std::string format_moves(const ClusterStatus& status) {
  std::vector<MoveDescription> moves = list_moves(status);
  moves.resize(std::min(moves.size(), kMaxListedMoveCount));
  std::string text = format_move_summary(status);
  for (const MoveDescription& move : moves) {
    text += fmt::format("  shard {} leaves {} for {}", move.shard, fmt::join(move.outgoing_nodes, ", "),
                        fmt::join(move.desired_nodes, ", "));
    if (const uint64_t total_bytes = move.progress.total_bytes(); total_bytes > 0) {
      text += fmt::format(": {}% of {} copied", move.progress.copied_bytes() * 100 / total_bytes,
                          format_mebibytes(total_bytes));
    }
    text += '\n';
  }
  return text.empty() ? text : text + '\n';
}

Json make_moves_json(const ClusterStatus& status) {
  const v1::MovesResponse& moves = status.moves;
  Json json = {
      {"is_settled", is_settled(status)},
      {"active", Json::array()},
      {"queued_counts", get_queued_counts(status)},
      {"remaining_bytes", moves.has_controller() ? Json(moves.remaining_bytes()) : Json()},
      {"remaining_seconds", moves.has_remaining_seconds() ? Json(moves.remaining_seconds()) : Json()}};
  for (const MoveDescription& move : list_moves(status)) {
    json["active"].push_back({{"shard", move.shard},
                              {"outgoing_nodes", move.outgoing_nodes},
                              {"desired_nodes", move.desired_nodes},
                              {"copied_bytes", move.progress.copied_bytes()},
                              {"total_bytes", move.progress.total_bytes()}});
  }
  return json;
}

}  // namespace tideline
