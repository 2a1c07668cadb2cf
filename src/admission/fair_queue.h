// The new transactions that wait for the shards of one worker. See journal/decisions/admission.md.
//
// A send waits here while the worker has spent its budget for the iteration, or while its shard lacks a
// resource. So one rule covers every resource: a flow whose sends have waited too long has its next ones
// refused, and other flows are not affected. A flow is the sends of one client to one shard. The worker's
// time is first divided between its home shards and those that it has taken over. Each part is divided
// equally among gateways, a gateway's share among its clients, and a client's share among its flows.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/node_hash_map.h>
#include <absl/functional/function_ref.h>

#include <array>
#include <string>
#include <string_view>
#include <vector>

#include "base/ring_queue.h"
#include "base/time.h"
#include "model/cause.h"
#include "model/ids.h"

namespace tideline {

// Identifies a stream, or a connection with unary calls, among those of one gateway node.
using ClientId = uint32_t;

// Estimates the work of a transaction. One unit takes about a microsecond at the origin.
constexpr uint32_t estimate_cost(size_t operation_count, size_t byte_count) {
  return static_cast<uint32_t>(2 + operation_count + byte_count / 256);
}

struct FairQueueLimits {
  // An iteration starts sends until they have this cost. That keeps the iterations of an overloaded worker
  // short, which matters because a transaction passes through several. It does not limit the rate, because
  // the next iteration is then due at once.
  uint32_t cost_per_iteration = 1200;
  // While both have sends waiting, the home shards get this many times the share of the shards that the
  // worker has taken over. Those come with a backlog and a cold cache, which must not displace the site's own
  // clients.
  uint32_t home_weight = 7;
  // A flow's new sends are refused while its oldest one has waited longer than burst_delay. For
  // overload_hold_time after each refusal, or until the worker has spare time, overload_delay applies
  // instead. So a burst passes, but an overload leaves no long queue. A flow that waits only for the worker
  // has no send refused while the queue holds less than cost_per_iteration.
  Duration burst_delay = std::chrono::milliseconds(100);
  Duration overload_delay = std::chrono::milliseconds(5);
  Duration overload_hold_time = std::chrono::milliseconds(50);
  // This replaces both delays while the queue is a backlog rather than an overload: for backlog_period after
  // expect_backlog, and while the worker starts more than arrives.
  Duration backlog_delay = std::chrono::seconds(1);
  Duration backlog_period = std::chrono::seconds(3);
  // A send that has waited this long is refused.
  Duration timeout = std::chrono::seconds(2);
  // A flow may add a send while it holds fewer bytes than are free of these.
  size_t max_bytes = size_t{256} << 20;
};

struct FlowId {
  NodeId gateway = 0;
  ClientId client = 0;
  ShardId shard = 0;
  // The shard's preferred leader is another node.
  bool is_taken_over = false;
};

// The shards behind a FairQueue. These methods must not call the queue.
class SendConsumer {
 public:
  virtual ~SendConsumer() = default;

  // Starts the send and returns Cause::kNone, or returns what `shard` lacks for it.
  virtual Cause try_start_send(ShardId shard, std::string_view message) = 0;
  virtual void refuse_send(std::string_view message, Cause cause) = 0;
  // A send that has waited since `arrival` has just started, or is about to be refused for that.
  virtual void record_wait(ShardId /*shard*/, std::string_view /*message*/, Time /*arrival*/) {}
};

class FairQueue {
 public:
  FairQueue(const FairQueueLimits& limits, SendConsumer& consumer)
      : limits_(limits), consumer_(consumer), remaining_cost_(limits.cost_per_iteration) {}

  // True if a new send need not wait for its turn. The caller may then start it, and call record_bypass.
  bool can_bypass() const { return waiting_flows_.empty() && remaining_cost_ > 0; }
  void record_bypass(uint32_t cost) { remaining_cost_ -= cost; }
  // Queues a copy of `message`, or refuses it.
  void push_send(const FlowId& id, uint32_t cost, std::string_view message, Time now);
  // Reports the end of an outage, whose requests now arrive all at once.
  void expect_backlog(Time now) { backlog_end_ = now + limits_.backlog_period; }
  // Starts waiting sends, as far as the iteration's budget and the shards allow.
  void start_sends();
  // Refuses the sends that have timed out, and renews the budget. Returns when the next iteration is due.
  Time finish_iteration(Time now);
  // Refuses the waiting sends from `gateway` for which `is_cancelled` returns true.
  void cancel_sends(NodeId gateway, absl::FunctionRef<bool(std::string_view message)> is_cancelled);

  size_t get_send_count() const { return send_count_; }

 private:
  struct WaitingSend {
    Time arrival;
    uint32_t cost = 0;
    std::string message;

    size_t get_memory_bytes() const { return sizeof(WaitingSend) + message.size(); }
  };
  struct Flow {
    FlowId id;
    RingQueue<WaitingSend> sends;
    size_t byte_count = 0;
    // The virtual time at which the first send is due. The flow with the lowest goes next.
    uint64_t virtual_deadline = 0;
    // Why its first send did not start at the last attempt.
    Cause delay_cause = Cause::kWorkerQueue;
    Time last_refusal = Time::min();
  };

  // The flows of the home shards, or those of the others.
  struct FlowGroup {
    // The number of flows with sends per client, and the number of such clients per gateway. None is 0.
    absl::flat_hash_map<std::pair<NodeId, ClientId>, uint32_t> flow_counts;
    absl::flat_hash_map<NodeId, uint32_t> client_counts;
    // The sum over the waiting sends.
    uint64_t queued_cost = 0;
    // Since when no two iterations in a row have lacked the budget for the group, and when that had last been
    // so for overload_delay.
    Time spare_time_start = Time::max();
    Time last_recovery = Time::min();
    // The cost that was pushed in this trend window, even if it was refused, minus the cost that was started.
    int64_t cost_growth = 0;
    // In the last window, the queue shrank by more than the budget of an iteration.
    bool is_draining = false;
  };

  bool is_overloaded(const Flow& flow, Time now) const {
    return flow.last_refusal >
           std::max(groups_[flow.id.is_taken_over].last_recovery, now - limits_.overload_hold_time);
  }
  bool is_backlog(const Flow& flow, Time now) const {
    return now < backlog_end_ ||
           (flow.delay_cause == Cause::kWorkerQueue && groups_[flow.id.is_taken_over].is_draining);
  }
  // Returns Cause::kNone if `flow` may add a send of `byte_count`.
  Cause admit_send(Flow& flow, size_t byte_count, Time now) const;
  // Ends the iteration instead of adding a send of `cost` that exceeds a whole budget, so that the small
  // sends that have started are logged and replicated while it executes.
  bool postpones_large_send(uint32_t cost);
  void record_spare_time(FlowGroup& group, bool has_spare_time, Time now) const;
  void update_trends(Time now);
  void schedule_first_send(Flow& flow);
  // Removes the bytes of `send` from the counts.
  void release_send(Flow& flow, const WaitingSend& send);
  void add_waiting_flow(Flow& flow);
  void remove_empty_flows();

  const FairQueueLimits limits_;
  SendConsumer& consumer_;
  int64_t remaining_cost_;
  bool has_postponed_send_ = false;
  // The previous iteration has spent its budget.
  bool was_budget_spent_ = false;
  // Self-clocked fair queueing: the highest virtual_deadline that has been served.
  uint64_t virtual_time_ = 0;
  Time last_iteration_;
  Time next_cleanup_;
  Time trend_window_end_;
  Time backlog_end_ = Time::min();
  size_t send_count_ = 0;
  size_t byte_count_ = 0;

  // An empty flow remains while it is overloaded.
  absl::node_hash_map<uint64_t, Flow> flows_;
  // The flows with sends.
  std::vector<Flow*> waiting_flows_;
  // Indexed by FlowId::is_taken_over.
  std::array<FlowGroup, 2> groups_;
};

}  // namespace tideline
