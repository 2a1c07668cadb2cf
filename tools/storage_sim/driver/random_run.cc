#include "storage_sim/driver/random_run.h"

#include "storage_sim/driver/simulated_node.h"

namespace tideline::storage_sim {
namespace {

using std::chrono::milliseconds;

constexpr Duration kSupervisionInterval = milliseconds(5);
constexpr Duration kSettlingTimeout = std::chrono::seconds(60);

enum class Fault : uint8_t {
  kCleanStop,
  kKill,
  kPowerLoss,
  kFailedOperation,
  kFullDisk,
  kStall,
  kWipe,
  kDamage,
  kLast = kDamage,
};

class RandomRun {
 public:
  explicit RandomRun(RunContext& context) : context_(context), random_(context.random), cluster_(context) {
    for (NodeId node = 0; node < kReplicaCount; ++node) nodes_.emplace_back(cluster_, node);
    for (int& weight : fault_weights_) weight = random_.draw_element({0, 1, 3});
    fault_weights_[static_cast<size_t>(Fault::kPowerLoss)] = random_.draw_element({1, 3, 20});
    for (int& weight : operation_weights_) weight = random_.draw_element({1, 1, 10});
    // The most is unsynced just before a sync.
    operation_weights_[static_cast<size_t>(DiskOperation::kSyncDirectory)] *= 4;
    operation_weights_[static_cast<size_t>(DiskOperation::kSyncFile)] *= 2;
    // Damage excuses failures and losses, so half of the runs have none.
    fault_weights_[static_cast<size_t>(Fault::kDamage)] = random_.draw_element({0, 0, 2, 10});
  }

  void run_phases() {
    const Time end_time = context_.get_time() + milliseconds(random_.draw_element({500, 1500, 3000}));
    const double fault_probability = random_.draw_element({0.01, 0.03, 0.1});
    while (context_.get_time() < end_time) {
      supervise_nodes();
      if (random_.draw_bool(fault_probability)) inject_fault(nodes_[random_.draw_index(nodes_.size())]);
    }
    context_.record_event("the faults end");
    cluster_.is_settling = true;
    // Every replica must still be able to write.
    for (ShardHistory& history : cluster_.histories) history.commit_epoch();
    for (SimulatedNode& node : nodes_) {
      node.get_disk().set_trigger(std::nullopt);
      node.wake_workers();
    }
    wait_until_settled();
    for (SimulatedNode& node : nodes_) node.cut_power();
    wait_until_settled();
  }

 private:
  void supervise_nodes() {
    for (SimulatedNode& node : nodes_) node.supervise_process();
    context_.scheduler.sleep_for(kSupervisionInterval);
  }

  void wait_until_settled() {
    const Time deadline = context_.get_time() + kSettlingTimeout;
    for (auto node = nodes_.begin(); node != nodes_.end();
         node = std::ranges::find_if_not(nodes_, &SimulatedNode::is_settled)) {
      context_.require_condition(context_.get_time() < deadline, "{} has not settled after the faults ended",
                                 node->describe_state());
      supervise_nodes();
    }
  }

  void inject_fault(SimulatedNode& node) {
    const Time end_time = context_.get_time() + random_.draw_duration(milliseconds(300));
    switch (static_cast<Fault>(random_.draw_weighted_index(fault_weights_))) {
      case Fault::kCleanStop:
        return node.request_clean_stop();
      case Fault::kKill:
        return schedule_crash(node, [&node] { node.kill_process(); });
      case Fault::kPowerLoss:
        return schedule_crash(node, [&node] { node.cut_power(); });
      case Fault::kFailedOperation:
        return set_trigger(node, nullptr);
      case Fault::kFullDisk:
        return node.get_disk().fill_until(end_time);
      case Fault::kStall:
        return node.get_disk().stall_until(draw_operation(), end_time);
      case Fault::kWipe:
        return node.wipe_disk();
      case Fault::kDamage:
        return node.damage_file();
    }
  }

  // A crash is often followed by another fault during the recovery, while its writes are still unsynced.
  void schedule_crash(SimulatedNode& node, const std::function<void()>& crash_process) {
    const auto crash_and_continue = [this, &node, crash_process] {
      if (random_.draw_chance(20)) set_trigger(node, nullptr);
      if (random_.draw_chance(30)) set_trigger(node, [&node] { node.cut_power(); });
      crash_process();
    };
    random_.draw_chance(20) ? crash_and_continue() : set_trigger(node, crash_and_continue);
  }

  void set_trigger(SimulatedNode& node, std::function<void()> crash_process) {
    node.get_disk().set_trigger(
        SimulatedDisk::Trigger{draw_operation(), random_.draw_integer(0, 12), std::move(crash_process)});
  }

  DiskOperation draw_operation() {
    return static_cast<DiskOperation>(random_.draw_weighted_index(operation_weights_));
  }

  RunContext& context_;
  Random& random_;
  ClusterState cluster_;
  std::deque<SimulatedNode> nodes_;
  std::array<int, static_cast<size_t>(Fault::kLast) + 1> fault_weights_{};
  std::array<int, static_cast<size_t>(DiskOperation::kLast) + 1> operation_weights_{};
};

}  // namespace

void run_random_simulation(RunContext& context) {
  // It is never destroyed, because the threads of its nodes never end.
  (new RandomRun(context))->run_phases();
}

}  // namespace tideline::storage_sim
