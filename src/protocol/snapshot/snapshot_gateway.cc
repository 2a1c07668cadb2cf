#include "protocol/snapshot/snapshot_gateway.h"

#include "base/check.h"
#include "model/result_limit.h"
#include "protocol/planted_bug.h"
#include "protocol/replication/copies.h"
#include "protocol/snapshot/copy_selector.h"
#include "protocol/snapshot/page_cursor.h"
#include "protocol/snapshot/read_server.h"

namespace tideline {
namespace {

using namespace std::chrono_literals;
using Kind = ReplicaRead::Kind;

// How long a copy has, beyond its round trip, before the next one is asked too. The first is above the normal
// wait for a token, and the second above the normal time for a page.
constexpr Duration kReadFailoverDelay = 500ms;
constexpr Duration kPageFailoverDelay = 2s;
// How long all copies have after the last one was asked.
constexpr Duration kReplyTimeout = kResolutionTimeout + 2s;
constexpr Duration kCheckInterval = 50ms;
constexpr Duration kLeasePeriod = 1s;

}  // namespace

// The work of one shard.
struct SnapshotGateway::Part {
  ShardId shard = 0;
  CopySelector copies;
  // As in ReplicaRead.
  std::string body;
  bool is_finished = false;
  // It was refused for memory, which the send's other parts may have held, and waits for them.
  bool is_postponed = false;
  // It has been asked for again, with no other part of the send running.
  bool is_alone = false;
  bool has_unreachable_copy = false;
  // If its shard is a child without a first leader, its copies may refuse or ignore the read. Until this
  // time, they are then asked again.
  Time child_deadline = Time::min();
  Cause cause = Cause::kNoReplica;
  Time last_request_time;
  Time failover_time;
};

struct SnapshotGateway::Send {
  uint64_t id = 0;
  ClientTag tag;
  ClientId client = 0;
  // As in ReplicaRead.
  Kind kind = Kind::kExact;
  uint64_t clock = 0;
  uint32_t max_staleness_ms = 0;
  absl::InlinedVector<Part, 1> parts;
  size_t pending_part_count = 0;
  // Over the replies to the probes.
  uint64_t lowest_resolved_clock = UINT64_MAX;
  uint64_t highest_oldest_clock = 0;
  // A replica may still work for a part that another has answered.
  bool has_failed_over = false;
  Verdict verdict{.outcome = Outcome::kSnapshot};
  std::string results;
  std::optional<MemoryCharge> charge;
};

SnapshotGateway::SnapshotGateway(const CommitContext& context, WorkerHost& host, MemoryPool& pool,
                                 const PinTable& pins, uint16_t worker_index, uint64_t random_bits)
    : context_(context),
      host_(host),
      pool_(pool),
      pins_(pins),
      worker_index_(worker_index),
      next_id_(random_bits >> 9),
      poller_(context, worker_index, next_id_) {}

SnapshotGateway::~SnapshotGateway() = default;

void SnapshotGateway::submit_read(ClientTag tag, ClientId client, std::string_view transaction) {
  TIDELINE_CHECK(decode(transaction, transaction_));
  const ReadOptions options = std::exchange(transaction_.read_options, {});
  Send& send = *(sends_[next_id_] = std::make_unique<Send>());
  send.id = next_id_++;
  send.tag = tag;
  send.client = client;
  ++context_.counters.sends;
  split_operations(send);
  if (options.mode == ReadMode::kLocal) return start_local_read(send, options);
  if (options.mode == ReadMode::kPinned) return start_pinned_read(send, options);
  poller_.add_request(send.id);
}

void SnapshotGateway::add_part(Send& send, ShardId shard) const {
  send.parts.push_back(
      {shard,
       {list_copies(context_.topology, context_.cluster_view, shard), context_.cluster_view, context_.node}});
  if (shard >= context_.topology.get_bucket_count() &&
      context_.cluster_view.get_leader(shard).status.term == 0)
    send.parts.back().child_deadline = context_.clock.now + kResolutionTimeout;
}

void SnapshotGateway::split_operations(Send& send) {
  part_numbers_.resize(context_.topology.shards.size());
  uint16_t index = 0;
  for (const Operation& operation : transaction_.operations) {
    const ShardId shard = context_.topology.find_shard(operation.partition);
    if (part_numbers_[shard] == 0) {
      add_part(send, shard);
      part_numbers_[shard] = send.parts.size();
    }
    append_encoded(send.parts[part_numbers_[shard] - 1].body, index++, operation);
  }
  for (const Part& part : send.parts) part_numbers_[part.shard] = 0;
}

void SnapshotGateway::start_local_read(Send& send, const ReadOptions& options) {
  send.max_staleness_ms = options.max_staleness_ms == 0 ? kDefaultMaxStalenessMs : options.max_staleness_ms;
  send.clock = is_planted(PlantedBug::ignore_token) ? 0 : options.clock;
  send.kind = send.parts.size() == 1 ? Kind::kNewest : Kind::kProbe;
  ask_all_shards(send);
}

void SnapshotGateway::start_fresh_read(Send& send, uint64_t clock) {
  if (clock == 0) return abort_send(send, Cause::kNoLeader);
  send.clock = clock;
  if (!send.parts.empty()) return ask_all_shards(send);
  if (!pins_.has_lease(clock) && !pins_.has_capacity({context_.node, send.client}))
    return abort_send(send, Cause::kSnapshotMemory);
  context_.outbox.broadcast_message(PinLease{clock, /*is_granted=*/true, send.client});
  finish_send(send, send.verdict);
}

void SnapshotGateway::start_pinned_read(Send& send, const ReadOptions& options) {
  send.clock = options.clock;
  broadcast_lease(options.clock);
  if (!options.has_page()) return finish_send(send, send.verdict);
  PageQuery page = options.page;
  if (page.shard >= context_.topology.get_bucket_count() ||
      !resolve_page_cursor(context_.topology.splits, page))
    return abort_send(send, Cause::kNoReplica);
  send.kind = Kind::kPage;
  add_part(send, page.shard);
  send.parts.back().body = encode(page);
  ask_all_shards(send);
}

void SnapshotGateway::broadcast_lease(uint64_t clock) {
  if (lease_period_end_ <= context_.clock.now) {
    lease_period_end_ = context_.clock.now + kLeasePeriod;
    leased_clocks_.clear();
  }
  // Tokens that name no pin must not displace the renewals of those that do.
  const bool is_allowed = pins_.has_lease(clock) || leased_clocks_.size() < 2 * kMaxPinCount;
  if (is_allowed && leased_clocks_.insert(clock).second) context_.outbox.broadcast_message(PinLease{clock});
}

bool SnapshotGateway::is_reachable(NodeId node) const {
  const ClusterView& cluster_view = context_.cluster_view;
  return node == context_.node || cluster_view.is_connected(node) || cluster_view.get_relay(node) != kNoNode;
}

void SnapshotGateway::ask_all_shards(Send& send) {
  send.pending_part_count = send.parts.size();
  for (Part& part : send.parts) part.is_finished = false;
  for (Part& part : send.parts) {
    if (!ask_next_copy(send, part)) return;
  }
}

bool SnapshotGateway::ask_next_copy(Send& send, Part& part) {
  const bool is_failover = part.copies.get_last_copy() != kNoNode;
  for (NodeId node = part.copies.take_next_copy(); node != kNoNode; node = part.copies.take_next_copy()) {
    if (!is_reachable(node)) {
      part.copies.record_refusal(node);
      part.has_unreachable_copy = true;
      continue;
    }
    const auto part_index = static_cast<uint16_t>(&part - send.parts.data());
    context_.outbox.send_message(node, part.shard,
                                 ReplicaRead{{context_.node, worker_index_, send.id},
                                             part_index,
                                             send.kind,
                                             send.clock,
                                             part.body,
                                             send.max_staleness_ms});
    part.last_request_time = context_.clock.now;
    part.failover_time = context_.clock.now + context_.cluster_view.get_round_trip(node) +
                         (send.kind == Kind::kPage ? kPageFailoverDelay : kReadFailoverDelay);
    send.has_failed_over |= is_failover;
    context_.counters.snapshot_failovers += is_failover ? 1 : 0;
    return true;
  }
  part.failover_time = Time::max();
  return part.copies.count_pending_copies() > 0 || context_.clock.now < part.child_deadline ||
         give_up_part(send, part);
}

bool SnapshotGateway::give_up_part(Send& send, Part& part) {
  const bool lacks_memory = part.cause == Cause::kSnapshotMemory || part.cause == Cause::kResultMemory;
  if (lacks_memory && send.kind == Kind::kExact && send.parts.size() > 1 && !part.is_alone) {
    part.is_postponed = true;
    return resume_postponed_part(send);
  }
  // A copy that could not be asked may still have the snapshot.
  const bool may_exist = part.cause == Cause::kSnapshotExpired && part.has_unreachable_copy;
  abort_send(send, may_exist ? Cause::kNoReplica : part.cause);
  return false;
}

bool SnapshotGateway::resume_postponed_part(Send& send) {
  if (std::ranges::any_of(send.parts,
                          [](const Part& part) { return !part.is_finished && !part.is_postponed; }))
    return true;
  Part& part = *std::ranges::find_if(send.parts, &Part::is_postponed);
  part.is_postponed = false;
  part.is_alone = true;
  part.copies = {list_copies(context_.topology, context_.cluster_view, part.shard), context_.cluster_view,
                 context_.node};
  return ask_next_copy(send, part);
}

bool SnapshotGateway::handle_reply(NodeId sender, const ReplicaReadReply& reply) {
  const auto entry = sends_.find(reply.send_id);
  if (entry == sends_.end()) return true;
  Send& send = *entry->second;
  if (reply.part_index >= send.parts.size()) return false;
  Part& part = send.parts[reply.part_index];
  if (reply.kind != send.kind || part.is_finished || part.is_postponed || send.pending_part_count == 0)
    return true;
  const Verdict& verdict = reply.verdict;
  if (verdict.outcome == Outcome::kSnapshot || verdict.outcome == Outcome::kRejected) {
    if (!charge_results(send, verdict.results)) {
      part.cause = Cause::kSnapshotMemory;
      give_up_part(send, part);
      return true;
    }
    part.copies.restart_selection(sender);
    finish_part(send, part, reply);
    return true;
  }
  if (verdict.outcome == Outcome::kAborted) part.copies.record_refusal(sender);
  // A client gives up on an expired snapshot, so any other cause takes precedence.
  if (verdict.cause != Cause::kSnapshotExpired || part.cause == Cause::kNoReplica) part.cause = verdict.cause;
  if (sender == part.copies.get_last_copy() || part.copies.count_pending_copies() == 0)
    ask_next_copy(send, part);
  return true;
}

void SnapshotGateway::finish_part(Send& send, Part& part, const ReplicaReadReply& reply) {
  part.is_finished = true;
  const bool is_last = --send.pending_part_count == 0;
  if (send.kind == Kind::kProbe) {
    send.lowest_resolved_clock = std::min(send.lowest_resolved_clock, reply.clock);
    send.highest_oldest_clock = std::max(send.highest_oldest_clock, reply.oldest_clock);
    if (!is_last) return;
    send.kind = Kind::kExact;
    send.clock = std::max(send.lowest_resolved_clock, send.highest_oldest_clock);
    return ask_all_shards(send);
  }
  if (send.parts.size() == 1) {
    send.clock = reply.clock;
    return finish_send(send, reply.verdict);
  }
  if (reply.verdict.outcome == Outcome::kRejected) merge_rejection(reply.verdict, send.verdict);
  add_results(send, reply.verdict.results);
  if (!is_last) {
    resume_postponed_part(send);
    return;
  }
  if (send.verdict.outcome == Outcome::kSnapshot) send.verdict.results = send.results;
  finish_send(send, send.verdict);
}

bool SnapshotGateway::charge_results(Send& send, std::string_view results) {
  const size_t byte_count = send.results.size() + results.size();
  const bool must_wait = send.verdict.outcome == Outcome::kSnapshot && send.pending_part_count > 1;
  if (!must_wait || byte_count <= kSmallOutputBytes || byte_count > kMaxResultBytes) return true;
  const size_t holder = kMaxShardCount;
  // Its own results must not refuse a read.
  send.charge.reset();
  const bool has_capacity = pool_.has_capacity(holder);
  send.charge.emplace(pool_, holder, has_capacity ? byte_count : send.results.size());
  return has_capacity;
}

void SnapshotGateway::add_results(Send& send, std::string_view results) {
  if (send.verdict.outcome != Outcome::kSnapshot) return;
  if (send.results.size() + results.size() <= kMaxResultBytes) {
    send.results += results;
    return;
  }
  send.verdict = make_result_limit_rejection(send.results.size(), results);
}

void SnapshotGateway::fail_over_late_parts(Send& send) {
  const Time now = context_.clock.now;
  for (Part& part : send.parts) {
    if (part.is_finished || part.is_postponed) continue;
    if (part.failover_time == Time::max() && now < part.child_deadline) {
      part.copies.restart_selection(kNoNode);
      if (!ask_next_copy(send, part)) return;
      continue;
    }
    const Duration timeout = send.kind == Kind::kPage ? context_.options.send_timeout : kReplyTimeout;
    if (part.last_request_time + timeout <= now)
      return abort_send(send, part.cause == Cause::kSnapshotExpired ? Cause::kNoReplica : part.cause);
    const bool is_late = part.failover_time <= now || !is_reachable(part.copies.get_last_copy());
    if (is_late && !ask_next_copy(send, part)) return;
  }
}

void SnapshotGateway::finish_send(Send& send, const Verdict& verdict) {
  context_.counters.count_answer(verdict);
  host_.send_answer(send.tag, {.is_final = true, .verdict = verdict, .clock = send.clock});
  if (send.has_failed_over) abandoned_ids_.push_back(send.id);
  sends_.erase(uint64_t{send.id});
}

void SnapshotGateway::abort_send(Send& send, Cause cause) {
  const Answer answer = make_abort_answer(cause);
  context_.counters.count_answer(answer.verdict);
  host_.send_answer(send.tag, answer);
  if (send.pending_part_count > 0) abandoned_ids_.push_back(send.id);
  sends_.erase(uint64_t{send.id});
}

void SnapshotGateway::cancel_reads(std::span<const uint64_t> requests) {
  if (sends_.empty()) return;
  const absl::flat_hash_set<uint64_t> request_set(requests.begin(), requests.end());
  std::vector<Send*> cancelled_sends;
  for (const auto& [id, send] : sends_) {
    if (request_set.contains(send->tag.request)) cancelled_sends.push_back(send.get());
  }
  for (Send* send : cancelled_sends) abort_send(*send, Cause::kCancelled);
}

Time SnapshotGateway::run_timers() {
  const Time now = context_.clock.now;
  const Time next_round = poller_.advance_rounds([&](uint64_t id, uint64_t clock) {
    if (const auto entry = sends_.find(id); entry != sends_.end()) start_fresh_read(*entry->second, clock);
  });
  if (next_check_ <= now) {
    next_check_ = now + kCheckInterval;
    std::vector<Send*> asking_sends;
    for (const auto& [id, send] : sends_) {
      if (send->pending_part_count > 0) asking_sends.push_back(send.get());
    }
    for (Send* send : asking_sends) fail_over_late_parts(*send);
    std::ranges::sort(abandoned_ids_);
    if (!abandoned_ids_.empty())
      context_.outbox.broadcast_message(CancelledSends{worker_index_, std::exchange(abandoned_ids_, {})});
  }
  return sends_.empty() && abandoned_ids_.empty() ? next_round : std::min(next_round, next_check_);
}

}  // namespace tideline
