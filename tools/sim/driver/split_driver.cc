#include "sim/driver/split_driver.h"

#include "model/shard_split.h"

namespace tideline::sim {
namespace {

using namespace std::chrono_literals;

// Every shard makes the simulation slower.
constexpr size_t kMaxSplitCount = 6;

}  // namespace

SplitDriver::SplitDriver(SimulatedCluster& cluster)
    : cluster_(cluster),
      scheduler_(cluster.get_environment().scheduler),
      random_(cluster.get_environment().random),
      tasks_(scheduler_.create_group()),
      max_interval_(random_.draw_element<Duration>({500ms, 2s, 4s})) {
  cluster_.get_observers().on_submit = [this](const Transaction& transaction) {
    if (!transaction.operations.empty()) recent_partition_ = transaction.operations.back().partition;
  };
  scheduler_.schedule_task(tasks_, random_.draw_duration(2s), [this] { schedule_split(); });
}

SplitDriver::~SplitDriver() {
  cluster_.get_observers().on_submit = nullptr;
  scheduler_.cancel_group(tasks_);
}

void SplitDriver::schedule_split() {
  scheduler_.schedule_task(tasks_, random_.draw_duration(max_interval_), [this] { request_split(); });
}

void SplitDriver::request_split() {
  Topology topology = cluster_.get_confirmed_topology();
  // A shard with only one partition refuses a split.
  if (random_.draw_bool(0.4)) {
    std::ignore = split_partition(topology, recent_partition_);
  } else {
    // Splits of a recent child, or of its parent, overlap the most.
    const std::span<const ShardSplit> splits = topology.splits.list_splits();
    std::ignore =
        split_shard(topology, !splits.empty() && random_.draw_bool(0.4)
                                  ? random_.draw_element({splits.back().parent, splits.back().child})
                                  : ShardId(random_.draw_index(topology.shards.size())));
  }
  if (topology.splits.get_count() < kMaxSplitCount) schedule_split();
  if (random_.draw_bool(0.5)) {
    const auto node = static_cast<NodeId>(random_.draw_index(topology.nodes.size()));
    cluster_.set_topology_blocked(node, true);
    scheduler_.schedule_task(random_.draw_duration(3s),
                             [&cluster = cluster_, node] { cluster.set_topology_blocked(node, false); });
  }
  cluster_.publish_topology(std::move(topology));
}

}  // namespace tideline::sim
