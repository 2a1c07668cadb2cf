#include "fuzz/targets/busy_cluster.h"

#include <algorithm>

namespace tideline::fuzz {
namespace {

using namespace std::chrono_literals;

sim::ClusterSpec make_fast_spec() {
  sim::ClusterSpec spec = sim::make_cluster_spec(3, 1, 3);
  for (std::vector<Duration>& round_trips : spec.round_trips) {
    for (Duration& round_trip : round_trips) round_trip /= 10;
  }
  spec.options.max_cached_epoch_bytes = 0;
  spec.disk.checkpoint_interval = 50ms;
  spec.disk.max_checkpoint_time = 2ms;
  return spec;
}

sim::SimulatedCluster& wait_for_leaders(sim::SimulatedCluster& cluster) {
  const auto has_leaders = [&] {
    return cluster.find_leader(0) != kNoNode && cluster.find_leader(1) != kNoNode &&
           cluster.find_leader(2) != kNoNode;
  };
  sim::require_condition(cluster.run_until(has_leaders, 10s, 50ms), "the cluster elected no leaders");
  return cluster;
}

}  // namespace

BusyCluster::BusyCluster()
    : cluster(environment, make_fast_spec()), driver(wait_for_leaders(cluster), {.seed = 1}, 500) {
  cluster.run_for(40ms);
}

void BusyCluster::finish_inputs() {
  cluster.run_for(30ms);
  const auto has_answers = [&] { return std::ranges::all_of(sends, &sim::Send::is_finished); };
  sim::require_condition(cluster.run_until(has_answers, 20s, 10ms), "a transaction got no answer");
}

void BusyCluster::run_all_protocols() {
  cluster.run_for(100ms);
  cluster.request_digest(1);
  cluster.request_leader_move(1, 2);
  cluster.run_for(100ms);
  cluster.get_node(0).replace_disk({});
  cluster.run_for(1s);
  cluster.heal_faults();
  cluster.run_for(1s);
  cluster.get_network().add_fault({.senders = {0}, .receivers = {1}, .is_bidirectional = true});
  cluster.run_for(2s);
}

}  // namespace tideline::fuzz
