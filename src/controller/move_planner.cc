#include "controller/move_planner.h"

#include <algorithm>
#include <numeric>
#include <tuple>

#include "controller/site_balance.h"
#include "controller/slow_node_tracker.h"
#include "model/placement_change.h"

namespace tideline {
namespace {

// A new copy needs space for its snapshot, for compactions and for growth.
constexpr uint64_t kSpaceFactor = 2;
// Sites whose round trips differ by less are equally near, so that their load decides.
constexpr uint32_t kRoundTripResolutionMs = 20;
// A copy leaves a slow node only once that has been slow for as long as the move takes at this rate. So a
// move that proves needless at most doubles the disturbance.
constexpr uint64_t kMoveBytesPerSecond = 64 << 20;
// Until a node has been slow for this long, it loses only the leaders with this many times the mean log rate.
// A slow machine cannot keep up with those, whereas it only delays the others.
constexpr Duration kEvacuationDelay = std::chrono::seconds(45);
constexpr double kBusyShardFactor = 1.5;

class MovePlanner {
 public:
  MovePlanner(const Topology& topology, const ClusterLoad& load, const ControllerOptions& options,
              bool has_move_limits)
      : load_(load),
        options_(options),
        has_move_limits_(has_move_limits),
        plan_{topology},
        balance_(plan_.topology, load),
        nodes_(topology.nodes.size()),
        site_nodes_(topology.sites.size()) {
    for (NodeId node = 0; node < nodes_.size(); ++node) {
      if (topology.nodes[node].is_active()) site_nodes_[topology.nodes[node].site].push_back(node);
    }
    for (ShardId shard = 0; shard < topology.shards.size(); ++shard) {
      if (!topology.shards[shard].is_moving() || load.shards[shard].leader == kNoNode) continue;
      for (const NodeId node : list_incoming_nodes(topology, load, shard)) count_move(shard, node);
    }
  }

  MovePlan make_plan() && {
    const std::vector<ShardId> shards = list_shards_by_urgency();
    for (const MoveReason reason : {MoveReason::kRepair, MoveReason::kRelocate, MoveReason::kDrain}) {
      for (const ShardId shard : shards) plan_evacuation(shard, reason);
    }
    for (NodeId node = 0; options_.is_balancing_enabled && node < nodes_.size(); ++node)
      plan_moves_from_slow_node(node);
    if (options_.is_balancing_enabled && is_cluster_stable(plan_.topology, load_)) {
      for (const ShardId shard : shards) plan_return(shard);
      for (SiteId site = 0; site < site_nodes_.size(); ++site) plan_balancing(site);
    }
    return std::move(plan_);
  }

 private:
  struct NodeMoves {
    int incoming_count = 0;
    int sending_count = 0;
    uint64_t incoming_bytes = 0;
  };

  const Topology::Shard& get_shard(ShardId shard) const { return plan_.topology.shards[shard]; }
  SiteId get_site(NodeId node) const { return plan_.topology.nodes[node].site; }

  // The shards with the fewest complete copies come first.
  std::vector<ShardId> list_shards_by_urgency() const {
    std::vector<ShardId> shards(load_.shards.size());
    std::iota(shards.begin(), shards.end(), 0);
    std::ranges::stable_sort(shards, {},
                             [&](ShardId shard) { return load_.shards[shard].complete_copy_count; });
    return shards;
  }

  // An overloaded node still takes part in one move at a time, since moves may be what relieves it.
  int get_move_limit(NodeId node) const {
    if (!has_move_limits_) return INT32_MAX;
    return load_.nodes[node].report->is_overloaded ? 1 : options_.max_moves_per_node;
  }
  bool has_free_slot(NodeId target) const { return nodes_[target].incoming_count < get_move_limit(target); }

  bool can_start_move(ShardId shard) const {
    const NodeId leader = load_.shards[shard].leader;
    if (!has_move_limits_) return leader != kNoNode;
    return leader != kNoNode && !get_shard(shard).is_moving() &&
           nodes_[leader].sending_count < get_move_limit(leader);
  }
  bool can_start_optional_move(ShardId shard) const {
    return can_start_move(shard) && load_.shards[shard].complete_copy_count >= kReplicaCount;
  }

  bool can_receive(ShardId shard, NodeId source, NodeId target) const {
    const NodeLoad& load = load_.nodes[target];
    const auto is_at_target_site = [&](NodeId node) {
      return node != source && get_site(node) == get_site(target);
    };
    return target != source && load.can_receive_copies() && may_receive_copy(plan_.topology, shard, target) &&
           std::ranges::none_of(get_shard(shard).replicas, is_at_target_site) &&
           load.report->spare_disk_bytes >
               kSpaceFactor * (nodes_[target].incoming_bytes + load_.shards[shard].stored_bytes);
  }

  // Returns the distance between `target` and the copy that will lead once `source` is gone.
  uint32_t measure_distance(ShardId shard, NodeId source, NodeId target) const {
    const ReplicaNodes& replicas = get_shard(shard).replicas;
    const SiteId leader_site = get_site(replicas[replicas[0] == source ? 1 : 0]);
    const std::vector<uint32_t>& round_trips = load_.nodes[target].report->round_trips_ms;
    return leader_site < round_trips.size() ? round_trips[leader_site] / kRoundTripResolutionMs : 0;
  }

  // Returns a node at the best site that has one: a preferred site, or else the nearest. It may have no free
  // slot, since waiting for one costs less than a lasting longer round trip. An outgoing node comes last.
  NodeId choose_target(ShardId shard, NodeId source) const {
    const std::vector<SiteId> preferred_sites = list_preferred_sites(plan_.topology, shard);
    const int index = plan_.topology.find_replica_index(shard, source);
    std::vector<NodeId> candidates;
    for (NodeId node = 0; node < nodes_.size(); ++node) {
      if (can_receive(shard, source, node)) candidates.push_back(node);
    }
    if (candidates.empty()) return kNoNode;
    return std::ranges::min(candidates, {}, [&](NodeId node) {
      const bool is_preferred = std::ranges::count(preferred_sites, get_site(node)) > 0;
      return std::tuple(get_shard(shard).may_hold_copy(node), !is_preferred,
                        is_preferred ? 0 : measure_distance(shard, source, node),
                        load_.nodes[node].is_avoided, !has_free_slot(node),
                        balance_.rate_target(shard, index, node));
    });
  }

  std::optional<MoveReason> find_evacuation_reason(ShardId shard, NodeId node) const {
    if (load_.nodes[node].presence == Presence::kFailed) return MoveReason::kRepair;
    if (!get_shard(shard).may_use_site(get_site(node))) return MoveReason::kRelocate;
    return plan_.topology.nodes[node].is_draining ? std::optional(MoveReason::kDrain) : std::nullopt;
  }

  void plan_evacuation(ShardId shard, MoveReason reason) {
    const ReplicaNodes replicas = get_shard(shard).replicas;
    for (const NodeId source : replicas) {
      if (find_evacuation_reason(shard, source) != reason) continue;
      // The present move may be unable to end without the repair. The leader still sends one copy at a time.
      const bool joins_move = reason == MoveReason::kRepair && get_shard(shard).is_moving() &&
                              load_.shards[shard].leader != kNoNode;
      if (!joins_move && !can_start_move(shard)) continue;
      const NodeId target = choose_target(shard, source);
      if (target == kNoNode) {
        plan_.blocked_moves.push_back({shard, source, kNoNode, reason});
      } else if (has_free_slot(target)) {
        start_move({shard, source, target, reason});
      }
    }
  }

  // Leaders leave first, and the busiest of them first.
  void plan_moves_from_slow_node(NodeId source) {
    const NodeLoad& source_load = load_.nodes[source];
    if (source_load.slow_duration == Duration(0) || source_load.report == nullptr) return;
    const auto get_index = [&](ShardId shard) { return plan_.topology.find_replica_index(shard, source); };
    double total_log_rate = 0;
    for (const ShardLoad& shard : load_.shards) total_log_rate += static_cast<double>(shard.log_rate);
    const double busy_log_rate = kBusyShardFactor * total_log_rate / static_cast<double>(load_.shards.size());
    std::vector<ShardId> shards;
    for (ShardId shard = 0; shard < load_.shards.size(); ++shard) {
      const bool is_busy_leader =
          get_index(shard) == 0 && static_cast<double>(load_.shards[shard].log_rate) >= busy_log_rate;
      if (!is_busy_leader && source_load.slow_duration < kEvacuationDelay) continue;
      const std::chrono::seconds move_duration(load_.shards[shard].stored_bytes / kMoveBytesPerSecond);
      if (get_index(shard) >= 0 && !get_shard(shard).is_pinned && source_load.slow_duration >= move_duration)
        shards.push_back(shard);
    }
    std::ranges::stable_sort(shards, std::greater(), [&](ShardId shard) {
      return std::pair(-get_index(shard), load_.shards[shard].log_rate);
    });
    for (const ShardId shard : shards) {
      if (!can_start_optional_move(shard)) continue;
      std::vector<NodeId> targets = site_nodes_[get_site(source)];
      std::erase_if(targets, [&](NodeId node) {
        return !can_receive(shard, source, node) || load_.nodes[node].is_avoided ||
               !is_much_slower(*source_load.report, *load_.nodes[node].report);
      });
      if (targets.empty()) continue;
      // Another target with a free slot would need a second move, for the balance.
      const NodeId target = std::ranges::min(
          targets, {}, [&](NodeId node) { return balance_.rate_target(shard, get_index(shard), node); });
      if (has_free_slot(target)) start_move({shard, source, target, MoveReason::kSlowNode});
    }
  }

  void plan_return(ShardId shard) {
    const ReplicaNodes replicas = get_shard(shard).replicas;
    const std::vector<SiteId>& preferred_sites = get_shard(shard).preferred_sites;
    const auto is_preferred = [&](NodeId node) {
      return preferred_sites.empty() || std::ranges::count(preferred_sites, get_site(node)) > 0;
    };
    for (const NodeId source : replicas) {
      if (is_preferred(source) || !can_start_optional_move(shard)) continue;
      const NodeId target = choose_target(shard, source);
      if (target != kNoNode && is_preferred(target) && has_free_slot(target))
        start_move({shard, source, target, MoveReason::kReturn});
    }
  }

  // Repeats the best move within `site`. A shard moves at most once, which bounds the plan.
  void plan_balancing(SiteId site) {
    if (site_nodes_[site].size() < 2) return;
    std::vector<std::pair<ShardId, int>> copies;
    for (ShardId shard = 0; shard < load_.shards.size(); ++shard) {
      for (int index = 0; index < kReplicaCount && !get_shard(shard).is_pinned; ++index) {
        const NodeId node = get_shard(shard).replicas[index];
        if (get_site(node) == site && balance_.has_share(node)) copies.emplace_back(shard, index);
      }
    }
    bool is_balanced = !load_.unbalanced_sites.contains(site);
    while (const std::optional<PlannedMove> move = find_best_move(site, copies, is_balanced)) {
      is_balanced = false;
      start_move(*move);
      std::erase_if(copies, [&](const auto& copy) { return copy.first == move->shard; });
    }
  }

  std::optional<PlannedMove> find_best_move(SiteId site, const std::vector<std::pair<ShardId, int>>& copies,
                                            bool is_site_balanced) const {
    std::optional<PlannedMove> best_move;
    double best_gain = 0;
    for (const auto& [shard, index] : copies) {
      if (!can_start_optional_move(shard)) continue;
      const NodeId source = get_shard(shard).replicas[index];
      for (const NodeId target : site_nodes_[site]) {
        if (!balance_.has_share(target) ||
            is_much_slower(*load_.nodes[target].report, *load_.nodes[source].report))
          continue;
        const double gain = balance_.rate_move(shard, index, target, is_site_balanced);
        if (gain <= best_gain || !can_receive(shard, source, target) || !has_free_slot(target)) continue;
        best_gain = gain;
        best_move = {shard, source, target, MoveReason::kBalance};
      }
    }
    return best_move;
  }

  void count_move(ShardId shard, NodeId target) {
    ++nodes_[load_.shards[shard].leader].sending_count;
    ++nodes_[target].incoming_count;
    nodes_[target].incoming_bytes += load_.shards[shard].stored_bytes;
  }

  void start_move(const PlannedMove& move) {
    balance_.subtract_shard(move.shard);
    replace_replica(plan_.topology, move.shard, move.source, move.target);
    balance_.add_shard(move.shard);
    count_move(move.shard, move.target);
    plan_.moves.push_back(move);
  }

  const ClusterLoad& load_;
  const ControllerOptions& options_;
  const bool has_move_limits_;
  MovePlan plan_;
  SiteBalance balance_;
  std::vector<NodeMoves> nodes_;
  // The active nodes, by SiteId.
  std::vector<std::vector<NodeId>> site_nodes_;
};

}  // namespace

std::string_view get_name(MoveReason reason) {
  constexpr std::array kNames = {"repair", "relocate", "drain", "slow_node", "return", "balance"};
  return kNames.at(static_cast<size_t>(reason));
}

bool is_cluster_stable(const Topology& topology, const ClusterLoad& load) {
  for (ShardId shard = 0; shard < load.shards.size(); ++shard) {
    if (!topology.shards[shard].is_moving() && load.shards[shard].complete_copy_count < kReplicaCount)
      return false;
  }
  for (NodeId node = 0; node < load.nodes.size(); ++node) {
    if (!load.nodes[node].is_reporting() && topology.count_replicas(node) > 0) return false;
  }
  return true;
}

MovePlan plan_next_moves(const Topology& topology, const ClusterLoad& load,
                         const ControllerOptions& options) {
  return MovePlanner(topology, load, options, /*has_move_limits=*/true).make_plan();
}

MovePlan plan_all_moves(const Topology& topology, const ClusterLoad& load, const ControllerOptions& options) {
  return MovePlanner(topology, load, options, /*has_move_limits=*/false).make_plan();
}

void replace_replica(Topology& topology, ShardId shard, NodeId source, NodeId target) {
  const std::vector<SiteId> preferred_sites = list_preferred_sites(topology, shard);
  ReplicaNodes replicas = topology.shards[shard].replicas;
  std::ranges::replace(replicas, source, target);
  std::ranges::stable_sort(replicas, {}, [&](NodeId node) {
    return std::ranges::find(preferred_sites, topology.nodes[node].site) - preferred_sites.begin();
  });
  topology.set_replicas(shard, replicas);
}

}  // namespace tideline
