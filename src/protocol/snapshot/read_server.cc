#include "protocol/snapshot/read_server.h"

#include "protocol/planted_bug.h"
#include "protocol/snapshot/idle_schedule.h"
#include "protocol/snapshot/page_cursor.h"

namespace tideline {
namespace {

using Kind = ReplicaRead::Kind;

// In operations. A longer read takes turns with the others.
constexpr ptrdiff_t kCostPerIteration = 512;
constexpr size_t kCostPerTurn = 64;
constexpr size_t kPageBytes = size_t{1} << 20;
// A replica whose log is further than this behind a read's clock is probably catching up.
constexpr uint64_t kMaxNormalLagUs = 700'000;
// No leader's clock is this far ahead of what a worker has heard.
constexpr uint64_t kMaxPinLeadUs = 3'000'000;
// Below the time for which a store keeps replaced versions.
constexpr Duration kMaxNormalAge = std::chrono::milliseconds(400);
// No lease has this clock.
constexpr PinId kRetentionPinId = UINT64_MAX;

PageContent get_page_content(PageKind kind) {
  if (kind == PageKind::kSum) return PageContent::kSum;
  return kind == PageKind::kPartitions ? PageContent::kPartitions : PageContent::kRows;
}

}  // namespace

struct ReadServer::Shard : ReplicaSource {
  using Progress = std::tuple<uint64_t, uint64_t, Duration>;

  Shard(ShardId shard, const LogState& state, const AgeTracker& ages, VersionedReader& reader,
        const bool& is_history_known)
      : ReplicaSource(shard, state, reader), ages(ages), is_history_known(is_history_known) {}

  // Changes whenever the resolved clock or the age may have.
  Progress get_progress() const {
    return {state.get_clock(), state.get_applied_bytes(), ages.get_newest_time()};
  }

  const AgeTracker& ages;
  const bool& is_history_known;
  std::vector<uint64_t> waiting_ids;
  // get_progress when the waiting reads were last examined.
  Progress examined_progress;
  bool is_polled = false;
  Time next_demand;
  // The logged clock at the last heartbeat.
  uint64_t heartbeat_clock = 0;
  bool is_stalled = false;
  // The clock of the retention pin, from the start of a stall of any shard until its end.
  std::optional<uint64_t> retained_clock;
};

struct ReadServer::Read {
  Read(uint64_t id, Shard& shard, const ReplicaRead& request, const WorkerClock& clock)
      : id(id),
        shard(shard),
        body(request.body),
        request(request),
        deadline(clock.now + kResolutionTimeout),
        min_time(clock.elapsed_time - std::chrono::milliseconds(request.max_staleness_ms)),
        evaluation(shard.reader, get_first_store_id()) {
    this->request.body = body;
  }
  bool is_local() const { return request.kind == Kind::kProbe || request.kind == Kind::kNewest; }
  ReadId get_first_store_id() const { return id * SnapshotEvaluation::kReadIdCount; }
  size_t get_byte_count() const {
    const bool has_entries = page.kind == PageKind::kRows || page.kind == PageKind::kPartitions;
    return sizeof(Read) + body.size() + evaluation.get_byte_count() + (has_entries ? kPageBytes : 0);
  }

  const uint64_t id;
  Shard& shard;
  const std::string body;
  // Once it has started, request.clock is the snapshot's clock.
  ReplicaRead request;
  PageQuery page;
  const Time deadline;
  // A local read needs the transactions that were confirmed before this WorkerClock::elapsed_time.
  const Duration min_time;
  SnapshotEvaluation evaluation;
  // The leading operations whose partitions have resolved `required_bound`.
  size_t resolved_count = 0;
  AgeBound required_bound;
  bool is_queued = false;
  bool has_started = false;
  size_t charged_bytes = 0;
};

ReadServer::ReadServer(const CommitContext& context, NodeMemory& memory)
    : context_(context),
      pool_(memory.snapshot_reads),
      stalled_replica_count_(memory.stalled_replica_count),
      shards_(context.topology.shards.size()) {}

ReadServer::~ReadServer() {
  for (const auto& [id, read] : reads_) pool_.remove_bytes(read->shard.shard, read->charged_bytes);
}

void ReadServer::set_shard_count(size_t shard_count) { shards_.resize(shard_count); }

void ReadServer::add_replica(ShardId shard, const LogState& state, const AgeTracker& ages,
                             VersionedReader& reader, const bool& is_history_known) {
  shards_[shard] = std::make_unique<Shard>(shard, state, ages, reader, is_history_known);
  pins_.add_source(*shards_[shard]);
}

void ReadServer::remove_replica(ShardId shard_id) {
  const std::unique_ptr<Shard> shard = std::move(shards_[shard_id]);
  std::vector<Read*> refused_reads;
  for (const auto& [id, read] : reads_) {
    if (&read->shard == shard.get()) refused_reads.push_back(read.get());
  }
  for (Read* read : refused_reads) refuse_read(*read, Cause::kNoReplica);
  pins_.remove_source(*shard);
  set_stalled(*shard, false);
  waiting_shards_.erase(shard_id);
  std::erase(polled_shards_, shard.get());
}

ReadServer::Read* ReadServer::find_read(uint64_t id) {
  const auto entry = reads_.find(id);
  return entry == reads_.end() ? nullptr : entry->second.get();
}

bool ReadServer::handle_request(ShardId shard_id, const ReplicaRead& request) {
  if (request.send.node >= context_.topology.nodes.size()) return false;
  if (shards_[shard_id] == nullptr) {
    context_.outbox.send_message(
        request.send.node, request.send.worker,
        ReplicaReadReply{request.send.id, request.part_index, request.kind,
                         make_abort_answer(Cause::kNoReplica).verdict, request.clock});
    return true;
  }
  Shard& shard = *shards_[shard_id];
  auto new_read = std::make_unique<Read>(++last_id_, shard, request, context_.clock);
  Read& read = *new_read;
  if (request.kind == Kind::kPage ? !decode(read.body, read.page) || read.page.kind == PageKind::kNone
                                  : !read.evaluation.decode_operations(read.body)) {
    return false;
  }
  reads_.emplace(read.id, std::move(new_read));
  if (!pool_.has_capacity(shard_id)) {
    refuse_read(read, Cause::kSnapshotMemory);
    return true;
  }
  update_charge(read);
  demand_clock(shard);
  // The request may have overtaken the lease.
  if (request.kind == Kind::kPage) handle_lease(request.send.node, {request.clock});
  if (is_resolved(read)) {
    queue_read(read);
    return true;
  }
  shard.waiting_ids.push_back(read.id);
  waiting_shards_.insert(shard_id);
  if (is_far_behind(read)) send_reply(read, make_unknown_answer(get_lag_cause(read)).verdict);
  return true;
}

void ReadServer::demand_clock(Shard& shard) {
  const Time now = context_.clock.now;
  if (now < shard.next_demand || !context_.cluster_view.is_available(shard.shard, now)) return;
  shard.next_demand = now + kClockDemandInterval;
  context_.router.send_to_leader(shard.shard, ClockDemand());
}

void ReadServer::handle_lease(NodeId gateway, const PinLease& lease) {
  // The pin of a clock that never comes would retain every write. A granted clock is that of a leader, whose
  // jump this node may not have heard of yet.
  if (!lease.is_granted && lease.clock > context_.get_cluster_clock() + kMaxPinLeadUs) return;
  pins_.renew_lease(lease.clock, context_.clock.now,
                    lease.is_granted ? std::optional(PinTable::Holder(gateway, lease.client)) : std::nullopt);
}

void ReadServer::set_stalled(Shard& shard, bool is_stalled) {
  stalled_replica_count_ += int{is_stalled} - int{std::exchange(shard.is_stalled, is_stalled)};
}

// A read of several shards needs one clock that all of them can read. That is at most the last one of a
// stalled shard, which may be below the last write of that shard and of the others, and whose copies may be
// elsewhere.
void ReadServer::update_retention() {
  bool has_stalled_shard = false;
  for (ShardId shard_id = 0; shard_id < shards_.size(); ++shard_id) {
    has_stalled_shard |= !context_.cluster_view.is_available(shard_id, context_.clock.now);
    Shard* shard = shards_[shard_id].get();
    if (shard == nullptr) continue;
    const uint64_t clock = shard->state.get_clock();
    set_stalled(*shard, std::exchange(shard->heartbeat_clock, clock) == clock &&
                            shard->ages.get_newest_time() < context_.clock.elapsed_time - kMaxNormalAge);
  }
  has_stalled_shard |= stalled_replica_count_ > 0;
  for (const std::unique_ptr<Shard>& shard : shards_) {
    if (shard == nullptr) continue;
    const uint64_t oldest_clock = shard->reader.get_oldest_clock();
    if (!shard->retained_clock) {
      if (has_stalled_shard && shard->reader.create_pin(kRetentionPinId, oldest_clock))
        shard->retained_clock = oldest_clock;
    } else if (!has_stalled_shard || oldest_clock > shard->retained_clock) {
      // A pin that has lost its versions to the memory budget would only keep that budget exhausted.
      shard->reader.release_pin(kRetentionPinId);
      if (!has_stalled_shard || shard->is_stalled) shard->retained_clock.reset();
    }
  }
}

std::optional<AgeBound> ReadServer::find_required_bound(const Read& read) {
  if (!read.is_local()) return AgeBound{.clock = read.request.clock};
  const AgeBound* bound = read.shard.ages.find_bound(read.min_time);
  if (bound == nullptr) return std::nullopt;
  // A shard with a full disk may never log the shared clock.
  const uint64_t clock = read.request.kind == Kind::kNewest ? bound->clock : bound->shared_clock;
  return AgeBound{bound->time, std::max({clock, read.request.clock, read.shard.reader.get_oldest_clock()}),
                  bound->next_record_id};
}

bool ReadServer::is_far_behind(const Read& read) {
  if (!read.shard.is_history_known) return true;
  if (read.is_local() && read.shard.ages.get_newest_time() < read.min_time - Duration(kMaxNormalLagUs))
    return true;
  const uint64_t min_clock = find_required_bound(read).value_or(AgeBound{.clock = read.request.clock}).clock;
  const uint64_t logged_clock = read.shard.state.get_clock();
  return min_clock > logged_clock && min_clock - logged_clock > kMaxNormalLagUs;
}

Cause ReadServer::get_lag_cause(const Read& read) {
  if (!read.is_local()) return Cause::kTooStale;
  const AgeBound* bound = read.shard.ages.find_bound(read.min_time);
  const uint64_t recent_clock = bound == nullptr ? read.shard.state.get_clock() : bound->shared_clock;
  return read.request.clock > recent_clock ? Cause::kTokenTimeout : Cause::kTooStale;
}

uint64_t ReadServer::compute_partition_clock(Shard& shard, uint64_t partition_hash) const {
  const uint64_t clock = shard.resolved_clock.compute_partition_clock(partition_hash);
  if (is_planted(PlantedBug::resolve_from_heartbeat) && clock == shard.state.get_clock())
    return std::max(clock, context_.cluster_view.get_leader(shard.shard).status.clock);
  return clock;
}

bool ReadServer::is_resolved(Read& read) {
  // The log of another history can have any clock.
  if (!read.shard.is_history_known) return false;
  if (read.request.kind == Kind::kPage)
    return pins_.get_state(read.request.clock, read.shard.shard) != PinTable::State::kUnresolved;
  const std::optional<AgeBound> bound = find_required_bound(read);
  if (!bound.has_value()) return false;
  if (bound->clock != read.required_bound.clock || bound->time != read.required_bound.time)
    read.resolved_count = 0;
  read.required_bound = *bound;
  const SnapshotEvaluation::Operations& operations = read.evaluation.get_operations();
  for (; read.resolved_count < operations.size(); ++read.resolved_count) {
    const uint64_t hash = operations[read.resolved_count].partition_hash;
    const bool has_resolved =
        is_planted(PlantedBug::resolve_from_heartbeat)
            ? compute_partition_clock(read.shard, hash) >= bound->clock
            : read.shard.resolved_clock.has_resolved(hash, bound->clock, bound->next_record_id);
    if (!has_resolved) return false;
  }
  return true;
}

void ReadServer::queue_read(Read& read) {
  if (!std::exchange(read.is_queued, true)) ready_ids_.push_back(read.id);
}

void ReadServer::begin_iteration() { remaining_cost_ = kCostPerIteration; }

void ReadServer::wake_reads() {
  absl::erase_if(waiting_shards_, [&](ShardId shard_id) {
    Shard& shard = *shards_[shard_id];
    if (std::exchange(shard.examined_progress, shard.get_progress()) == shard.get_progress()) return false;
    std::erase_if(shard.waiting_ids, [&](uint64_t id) {
      Read* read = find_read(id);
      if (read != nullptr && !is_resolved(*read)) return false;
      if (read != nullptr) queue_read(*read);
      return true;
    });
    return shard.waiting_ids.empty();
  });
}

void ReadServer::run_reads() {
  for (; has_work(); ready_ids_.pop_front()) {
    Read* read = find_read(ready_ids_.front());
    if (read == nullptr) continue;
    read->is_queued = false;
    --remaining_cost_;
    advance_read(*read);
  }
  for (Shard* shard : polled_shards_) {
    shard->reader.poll_results(results_);
    for (const VersionedResult& result : results_) finish_store_read(result);
    results_.clear();
  }
}

void ReadServer::choose_clock(Read& read) {
  uint64_t clock = UINT64_MAX;
  for (const SnapshotEvaluation::IndexedOperation& operation : read.evaluation.get_operations())
    clock = std::min(clock, compute_partition_clock(read.shard, operation.partition_hash));
  read.request.clock = std::max(read.required_bound.clock, clock);
}

bool ReadServer::is_misrouted(const Read& read) {
  const Ownership& ownership = read.shard.state.get_ownership();
  if (ownership.splits.empty() || is_planted(PlantedBug::read_parent_after_split)) return false;
  // The age of this replica says nothing about the writes of a child.
  const uint64_t clock = read.is_local() ? UINT64_MAX : read.request.clock;
  return std::ranges::any_of(read.evaluation.get_operations(), [&](const auto& entry) {
    return ownership.is_given_away(entry.partition, entry.partition_hash, clock);
  });
}

void ReadServer::advance_read(Read& read) {
  Shard& shard = read.shard;
  const Kind kind = read.request.kind;
  if (!std::exchange(read.has_started, true)) {
    if (is_misrouted(read)) return refuse_read(read, Cause::kNoReplica);
    if (read.is_local()) choose_clock(read);
    if (kind == Kind::kProbe) return finish_read(read, {.outcome = Outcome::kSnapshot});
  }
  if (!std::exchange(shard.is_polled, true)) polled_shards_.push_back(&shard);
  if (kind == Kind::kPage) return start_page(read);
  SnapshotEvaluation& evaluation = read.evaluation;
  remaining_cost_ -= static_cast<ptrdiff_t>(evaluation.start_operations(read.request.clock, kCostPerTurn));
  continue_evaluation(read);
}

void ReadServer::continue_evaluation(Read& read) {
  const SnapshotEvaluation& evaluation = read.evaluation;
  if (!evaluation.can_start_operation() && !evaluation.has_pending_reads())
    return finish_read(read, evaluation.get_verdict());
  if (read.get_byte_count() > read.charged_bytes && !may_grow(read))
    return refuse_read(read, Cause::kSnapshotMemory);
  update_charge(read);
  if (evaluation.can_start_operation()) queue_read(read);
}

bool ReadServer::may_grow(const Read& read) {
  const ShardId shard = read.shard.shard;
  if (pool_.has_capacity(shard)) return true;
  pool_.remove_bytes(shard, read.charged_bytes);
  const bool has_capacity = pool_.has_capacity(shard);
  pool_.add_bytes(shard, read.charged_bytes);
  return has_capacity;
}

void ReadServer::update_charge(Read& read) {
  const size_t added_bytes = read.get_byte_count() - read.charged_bytes;
  if (added_bytes > 0) pool_.add_bytes(read.shard.shard, added_bytes);
  read.charged_bytes += added_bytes;
}

void ReadServer::start_page(Read& read) {
  const uint64_t clock = read.request.clock;
  if (pins_.get_state(clock, read.shard.shard) != PinTable::State::kSealed) {
    // The grant may still be on its way.
    const bool awaits_entry =
        pins_.is_full() && !pins_.has_lease(clock) && clock >= read.shard.reader.get_oldest_clock();
    return refuse_read(read, awaits_entry ? Cause::kSnapshotMemory : Cause::kSnapshotExpired);
  }
  const PageQuery& page = read.page;
  const PartitionSet partitions = read.shard.state.get_ownership().compute_partitions(clock);
  read.shard.reader.start_page(read.get_first_store_id(), read.request.clock,
                               {.content = get_page_content(page.kind),
                                .cursor = page.cursor,
                                .partition_prefix = page.partition_prefix,
                                .item = page.has_item ? std::optional(page.item) : std::nullopt,
                                .max_bytes = kPageBytes,
                                .partitions = partitions.is_everything() ? nullptr : &partitions});
}

void ReadServer::finish_store_read(const VersionedResult& result) {
  Read* read = find_read(result.id / SnapshotEvaluation::kReadIdCount);
  if (read == nullptr) return;
  if (read->request.kind == Kind::kPage) return finish_page(*read, result);
  read->evaluation.finish_read(result);
  continue_evaluation(*read);
}

void ReadServer::finish_page(Read& read, const VersionedResult& result) {
  if (result.is_too_old) return refuse_read(read, Cause::kSnapshotExpired);
  const Page& page = result.page;
  const std::string cursor =
      make_page_cursor(context_.topology.splits, read.shard.shard, read.shard.state.get_ownership(),
                       read.request.clock, page.next_cursor);
  PageAnswer answer{.next_cursor = cursor,
                    .entries = page.entries,
                    .integer_count = page.integer_count,
                    .bytes_count = page.non_integer_count,
                    .history_scope = read.shard.state.get_retention().horizons.history_scope};
  answer.set_sum(page.sum);
  const std::string results = encode(answer);
  finish_read(read, {.outcome = Outcome::kSnapshot, .results = results});
}

void ReadServer::send_reply(const Read& read, const Verdict& verdict) {
  const ReplicaRead& request = read.request;
  // Large results must not delay transactions.
  const Lane lane = verdict.results.size() > kSmallOutputBytes ? Lane::kBulk : Lane::kTransaction;
  const bool fits = lane == Lane::kTransaction || context_.outbox.has_capacity(request.send.node, lane);
  context_.outbox.send_message(
      request.send.node, request.send.worker,
      ReplicaReadReply{
          .send_id = request.send.id,
          .part_index = request.part_index,
          .kind = request.kind,
          .verdict = fits ? verdict : make_abort_answer(Cause::kResultMemory).verdict,
          .clock = request.clock,
          .oldest_clock = request.kind == Kind::kProbe
                              ? std::max(read.shard.reader.get_oldest_clock(), read.required_bound.clock)
                              : 0},
      fits ? lane : Lane::kTransaction);
}

void ReadServer::finish_read(Read& read, const Verdict& verdict) {
  send_reply(read, verdict);
  destroy_read(read);
}

void ReadServer::destroy_read(Read& read) {
  if (read.has_started) {
    read.evaluation.cancel_reads();
    if (read.request.kind == Kind::kPage) read.shard.reader.cancel_read(read.get_first_store_id());
  }
  pool_.remove_bytes(read.shard.shard, read.charged_bytes);
  reads_.erase(uint64_t{read.id});
}

void ReadServer::cancel_reads(NodeId gateway, const CancelledSends& cancelled) {
  std::vector<Read*> cancelled_reads;
  for (const auto& [id, read] : reads_) {
    if (cancelled.contains_send(gateway, read->request.send)) cancelled_reads.push_back(read.get());
  }
  for (Read* read : cancelled_reads) destroy_read(*read);
}

void ReadServer::on_heartbeat() {
  const Time now = context_.clock.now;
  pins_.run_timers(now);
  update_retention();
  std::vector<Read*> expired_reads;
  for (const auto& [id, read] : reads_) {
    if (read->deadline > now) break;
    // Its gateway has given up by then, but may have failed before it could cancel the read.
    if (!read->has_started || read->deadline + context_.options.send_timeout <= now)
      expired_reads.push_back(read.get());
  }
  for (Read* read : expired_reads)
    refuse_read(*read, read->has_started || read->is_queued ? Cause::kReadTimeout : get_lag_cause(*read));
  for (const ShardId shard_id : waiting_shards_) {
    Shard& shard = *shards_[shard_id];
    std::erase_if(shard.waiting_ids, [&](uint64_t id) { return !reads_.contains(id); });
    if (!shard.waiting_ids.empty()) demand_clock(shard);
    // A pin may have been sealed.
    shard.examined_progress = {};
  }
}

}  // namespace tideline
