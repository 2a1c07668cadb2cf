#include "admission/fair_queue.h"

#include <algorithm>

#include "base/prefetch.h"

namespace tideline {
namespace {

// Another thread can free what a shard lacks without waking the worker.
constexpr Duration kPollInterval = std::chrono::milliseconds(2);
constexpr Duration kCleanupInterval = std::chrono::seconds(1);
// Spans many iterations, and fits twice into the default burst_delay.
constexpr Duration kTrendWindow = std::chrono::milliseconds(40);
// An empty flow may always add a send of this size, so others' large sends cannot get it refused.
constexpr size_t kGuaranteedFlowBytes = 4096;
constexpr size_t kMaxPrefetchedMessageBytes = 512;

uint64_t get_flow_key(const FlowId& id) {
  return uint64_t{id.client} << 32 | uint64_t{id.gateway} << 16 | id.shard;
}

}  // namespace

void FairQueue::push_send(const FlowId& id, uint32_t cost, std::string_view message, Time now) {
  Flow& flow = flows_[get_flow_key(id)];
  // A waiting flow stays in its group, although the home of its shard may have moved.
  if (flow.sends.empty()) flow.id = id;
  groups_[flow.id.is_taken_over].cost_growth += cost;
  if (const Cause cause = admit_send(flow, message.size(), now); cause != Cause::kNone)
    return consumer_.refuse_send(message, cause);
  flow.sends.push_back({now, cost, std::string(message)});
  flow.byte_count += flow.sends.back().get_memory_bytes();
  byte_count_ += flow.sends.back().get_memory_bytes();
  groups_[flow.id.is_taken_over].queued_cost += cost;
  ++send_count_;
  if (flow.sends.size() == 1) add_waiting_flow(flow);
}

Cause FairQueue::admit_send(Flow& flow, size_t byte_count, Time now) const {
  if (flow.sends.empty() && byte_count <= kGuaranteedFlowBytes) return Cause::kNone;
  // If the refusals left less than a budget, the next iteration would have spare time and end the overload.
  const bool needs_sends = flow.delay_cause == Cause::kWorkerQueue &&
                           groups_[flow.id.is_taken_over].queued_cost < limits_.cost_per_iteration;
  if (!flow.sends.empty() && !needs_sends) {
    const Time arrival = flow.sends.front().arrival;
    // A pause of the worker since last_iteration_ is no evidence that the flow exceeds its share.
    const Duration delay = last_iteration_ - arrival;
    const bool is_late =
        is_overloaded(flow, now) ? now - arrival > limits_.overload_delay : delay > limits_.burst_delay;
    if (is_late && (delay > limits_.backlog_delay || !is_backlog(flow, now))) {
      flow.last_refusal = now;
      return flow.delay_cause;
    }
  }
  return byte_count_ + flow.byte_count < limits_.max_bytes ? Cause::kNone : Cause::kRequestMemory;
}

void FairQueue::start_sends() {
  if (waiting_flows_.empty() || remaining_cost_ <= 0) return;
  const auto is_later = [](const Flow* left, const Flow* right) {
    return left->virtual_deadline > right->virtual_deadline;
  };
  // The flows from heap_end on are empty or blocked.
  const auto heap_begin = waiting_flows_.begin();
  auto heap_end = waiting_flows_.end();
  std::make_heap(heap_begin, heap_end, is_later);
  while (heap_end != heap_begin && remaining_cost_ > 0) {
    std::pop_heap(heap_begin, heap_end--, is_later);
    Flow& flow = **heap_end;
    const WaitingSend& send = flow.sends.front();
    if (flow.delay_cause == Cause::kWorkerQueue && postpones_large_send(send.cost)) {
      ++heap_end;
      break;
    }
    if (const Cause cause = consumer_.try_start_send(flow.id.shard, send.message); cause != Cause::kNone) {
      flow.delay_cause = cause;
      continue;
    }
    consumer_.record_wait(flow.id.shard, send.message, send.arrival);
    remaining_cost_ -= send.cost;
    groups_[flow.id.is_taken_over].cost_growth -= send.cost;
    virtual_time_ = std::max(virtual_time_, flow.virtual_deadline);
    release_send(flow, send);
    flow.sends.pop_front();
    if (flow.sends.empty()) continue;
    // It has left the cache while it waited.
    const std::string& next_message = flow.sends.front().message;
    prefetch_bytes(next_message.data(), std::min(next_message.size(), kMaxPrefetchedMessageBytes));
    schedule_first_send(flow);
    std::push_heap(heap_begin, ++heap_end, is_later);
  }
  std::for_each(heap_begin, heap_end, [](Flow* flow) { flow->delay_cause = Cause::kWorkerQueue; });
  remove_empty_flows();
}

bool FairQueue::postpones_large_send(uint32_t cost) {
  if (cost <= limits_.cost_per_iteration) return false;
  // The next iteration does not postpone it again, or a steady flow of small sends would starve it.
  has_postponed_send_ = !has_postponed_send_ && remaining_cost_ < limits_.cost_per_iteration;
  if (has_postponed_send_) remaining_cost_ = 0;
  return has_postponed_send_;
}

Time FairQueue::finish_iteration(Time now) {
  const bool is_budget_spent = std::exchange(remaining_cost_, limits_.cost_per_iteration) <= 0;
  last_iteration_ = now;
  // What arrives between two ticks may exceed one budget.
  const bool is_saturated = std::exchange(was_budget_spent_, is_budget_spent) && is_budget_spent;
  auto& [home, taken_over] = groups_;
  // The time that the other shards get is spare for the home shards.
  record_spare_time(home, !is_saturated || (home.client_counts.empty() && !taken_over.client_counts.empty()),
                    now);
  record_spare_time(taken_over, !is_saturated, now);
  update_trends(now);
  if (now >= next_cleanup_) {
    next_cleanup_ = now + kCleanupInterval;
    absl::erase_if(flows_, [&](const auto& entry) {
      return entry.second.sends.empty() && !is_overloaded(entry.second, now);
    });
  }
  for (Flow* flow : waiting_flows_) {
    for (; !flow->sends.empty() && now - flow->sends.front().arrival >= limits_.timeout;
         flow->sends.pop_front()) {
      consumer_.record_wait(flow->id.shard, flow->sends.front().message, flow->sends.front().arrival);
      consumer_.refuse_send(flow->sends.front().message, flow->delay_cause);
      release_send(*flow, flow->sends.front());
    }
  }
  remove_empty_flows();
  if (waiting_flows_.empty()) return Time::max();
  return is_budget_spent ? now : now + kPollInterval;
}

void FairQueue::cancel_sends(NodeId gateway, absl::FunctionRef<bool(std::string_view message)> is_cancelled) {
  for (Flow* flow : waiting_flows_) {
    if (flow->id.gateway != gateway) continue;
    // One rotation keeps the order of the remaining sends.
    for (size_t count = flow->sends.size(); count > 0; --count) {
      WaitingSend send = std::move(flow->sends.front());
      flow->sends.pop_front();
      if (is_cancelled(send.message)) {
        consumer_.refuse_send(send.message, Cause::kCancelled);
        release_send(*flow, send);
      } else {
        flow->sends.push_back(std::move(send));
      }
    }
  }
  remove_empty_flows();
}

void FairQueue::record_spare_time(FlowGroup& group, bool has_spare_time, Time now) const {
  group.spare_time_start = has_spare_time ? std::min(group.spare_time_start, now) : Time::max();
  // Otherwise each short pause of a worker with spare time would cause refusals, and so renew the overload.
  if (has_spare_time && now - group.spare_time_start >= limits_.overload_delay) group.last_recovery = now;
}

void FairQueue::update_trends(Time now) {
  if (now < trend_window_end_) return;
  trend_window_end_ = now + kTrendWindow;
  for (FlowGroup& group : groups_)
    group.is_draining = -std::exchange(group.cost_growth, 0) > limits_.cost_per_iteration;
}

void FairQueue::schedule_first_send(Flow& flow) {
  // The flow's share of the worker is inversely proportional to `divisor`.
  const FlowId& id = flow.id;
  const FlowGroup& group = groups_[id.is_taken_over];
  const uint64_t divisor = (id.is_taken_over ? limits_.home_weight : 1) * group.client_counts.size() *
                           group.client_counts.at(id.gateway) * group.flow_counts.at({id.gateway, id.client});
  flow.virtual_deadline = virtual_time_ + divisor * flow.sends.front().cost;
}

void FairQueue::release_send(Flow& flow, const WaitingSend& send) {
  flow.byte_count -= send.get_memory_bytes();
  byte_count_ -= send.get_memory_bytes();
  groups_[flow.id.is_taken_over].queued_cost -= send.cost;
  --send_count_;
}

void FairQueue::add_waiting_flow(Flow& flow) {
  waiting_flows_.push_back(&flow);
  FlowGroup& group = groups_[flow.id.is_taken_over];
  if (++group.flow_counts[{flow.id.gateway, flow.id.client}] == 1) ++group.client_counts[flow.id.gateway];
  flow.delay_cause = Cause::kWorkerQueue;
  schedule_first_send(flow);
}

void FairQueue::remove_empty_flows() {
  std::erase_if(waiting_flows_, [&](const Flow* flow) {
    if (!flow->sends.empty()) return false;
    FlowGroup& group = groups_[flow->id.is_taken_over];
    const auto flow_count = group.flow_counts.find({flow->id.gateway, flow->id.client});
    if (--flow_count->second == 0) {
      group.flow_counts.erase(flow_count);
      if (--group.client_counts[flow->id.gateway] == 0) group.client_counts.erase(flow->id.gateway);
    }
    return true;
  });
}

}  // namespace tideline
