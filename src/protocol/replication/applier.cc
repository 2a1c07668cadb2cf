#include "protocol/replication/applier.h"

#include "base/check.h"
#include "protocol/planted_bug.h"
#include "protocol/records/row_encoder.h"
#include "protocol/split/child_checkpoint.h"

namespace tideline {
namespace {

constexpr size_t kMaxBytesPerIteration = size_t{128} << 10;
constexpr Duration kBatchPeriod = std::chrono::milliseconds(20);
// Separates the periods of consecutive shards, so that their batches fall into different iterations.
constexpr Duration kBatchPhaseStep = std::chrono::microseconds(7'639);
// After a fork that has not created the child.
constexpr Duration kForkRetryDelay = std::chrono::milliseconds(500);

}  // namespace

std::optional<TermHistory> decode_checkpoint(const Checkpoint& checkpoint, LogState& state) {
  if (checkpoint.index == 0) return TermHistory();
  CheckpointMetadata metadata;
  if (!decode(checkpoint.metadata, metadata) || metadata.format_version != kRecordFormatVersion)
    return std::nullopt;
  const std::vector<Cut>& cuts = metadata.terms.cuts;
  if (cuts.empty() || cuts.back().last_index != checkpoint.index ||
      metadata.terms.term_ids.size() != cuts.size() || !state.decode_state(metadata.log_state)) {
    return std::nullopt;
  }
  return std::move(metadata.terms);
}

Applier::Applier(const ReplicationContext& context, ShardId shard, EpochLog& log, ShardStore& store,
                 LogState state, EpochIndex applied_index)
    : context_(context),
      shard_(shard),
      log_(log),
      store_(store),
      state_(std::move(state)),
      applied_index_(applied_index),
      durable_index_(applied_index) {
  report_checkpoint_clock();
  store_.set_horizons(state_.get_retention().horizons);
  read_durable_index();
}

void Applier::read_durable_index() {
  EpochHeader header;
  const Epoch* last_epoch = log_.find_epoch(log_.get_last_index());
  if (last_epoch != nullptr && Decoder(*last_epoch->payload).read(header)) {
    durable_index_ = std::max(durable_index_, std::min(header.durable_index, last_epoch->index));
  }
}

void Applier::report_checkpoint_clock() {
  store_.get_versioned_reader().set_checkpoint_clock(
      is_planted(PlantedBug::read_below_checkpoint) ? 0 : state_.get_clock());
}

void Applier::advance_durable_index() {
  while (const Epoch* epoch = log_.find_epoch(durable_index_ + 1)) {
    if (context_.tracker.classify_position({shard_, epoch->term, epoch->index}) != Durability::kDurable)
      break;
    ++durable_index_;
  }
}

void Applier::apply_epochs() {
  advance_durable_index();
  if (store_.is_backlogged()) {
    store_stall_start_ = store_stall_start_.value_or(context_.clock.now);
  } else {
    store_stall_start_.reset();
  }
  const uint64_t max_applied_bytes = state_.get_applied_bytes() + kMaxBytesPerIteration;
  const auto write_batch = [this](Tree tree, std::string_view rows) {
    store_.write_encoded_rows(tree, rows);
  };
  while (applied_index_ < std::min(durable_index_, log_.get_synced_index()) && !store_.is_backlogged()) {
    if (state_.get_applied_bytes() > max_applied_bytes) {
      context_.clock.request_wakeup(context_.clock.now);
      break;
    }
    const Epoch& epoch = *log_.find_epoch(++applied_index_);
    bool has_digest_record = false;
    const uint64_t previous_clock = state_.get_clock();
    const bool had_pending_split = state_.get_ownership().is_last_split_pending;
    RowEncoder rows(write_batch, dominance_);
    const std::optional<UnpackedEpoch> unpacked = unpacked_epochs_.take_epoch(epoch);
    TIDELINE_CHECK(
        state_.apply_epoch(epoch, unpacked ? &*unpacked : nullptr, rows, [&] { has_digest_record = true; }));
    rows.flush_rows();
    row_count_ += rows.get_row_count();
    if (const Horizons& horizons = state_.get_retention().horizons; horizons.clock > previous_clock)
      store_.set_horizons(horizons);
    if (state_.get_ownership().is_last_split_pending != had_pending_split) apply_ownership();
    epoch_cache_.add_epoch(epoch, context_.clock.now);
    if (has_digest_record) start_digest();
  }
  if (state_.get_ownership().is_last_split_pending) fork_child();
  if (applied_index_ > 0 && store_.is_checkpoint_due()) start_checkpoint();
}

void Applier::apply_ownership() {
  const Ownership& ownership = state_.get_ownership();
  next_fork_time_ = Time::min();
  if (ownership.is_last_split_pending) return fork_child();
  store_.set_owned_partitions(ownership.compute_partitions(), state_.get_clock());
}

// The child's rows and the horizons do not change while the split is pending, so every index gives the same
// child.
void Applier::fork_child() {
  const SplitRecord& split = *state_.get_ownership().find_pending_split();
  if (context_.clock.now < next_fork_time_ || !split.membership.has_copy(context_.node) ||
      split.child >= context_.topology.shards.size() || !store_.needs_fork(split.child))
    return;
  next_fork_time_ = context_.clock.now + kForkRetryDelay;
  start_checkpoint();
  store_.fork_store(split.child, make_child_checkpoint(state_), split.partitions);
}

void Applier::start_checkpoint() {
  // These are the fields of CheckpointMetadata, whose encoding would copy the open records.
  const TermHistory terms = log_.get_term_history(applied_index_);
  absl::Cord suffix = state_.encode_state();
  std::string metadata = encode(kRecordFormatVersion, terms.cuts, terms.term_ids, terms.membership,
                                terms.common_end, suffix.size());
  store_.start_checkpoint({applied_index_, std::move(metadata), std::move(suffix)});
}

void Applier::start_digest() {
  // After a checkpoint, the digest holds none of the memory that new writes need.
  start_checkpoint();
  store_.start_digest(applied_index_);
  started_digest_index_ = applied_index_;
}

void Applier::apply_epoch_batch() {
  const Time now = context_.clock.now;
  if (now < next_batch_time_ && get_unapplied_bytes() < kMaxBytesPerIteration) {
    if (applied_index_ < log_.get_synced_index()) context_.clock.request_wakeup(next_batch_time_);
    return;
  }
  const EpochIndex previous_index = applied_index_;
  apply_epochs();
  if (applied_index_ > previous_index && applied_index_ >= std::min(durable_index_, log_.get_synced_index()))
    next_batch_time_ = now + kBatchPeriod - (now - Time() + int{shard_} * kBatchPhaseStep) % kBatchPeriod;
}

void Applier::restart_from_snapshot(const Checkpoint& checkpoint) {
  std::optional<TermHistory> terms = decode_checkpoint(checkpoint, state_);
  TIDELINE_CHECK(terms.has_value() && checkpoint.index > applied_index_);
  log_.restart_from_snapshot(std::move(terms).value_or(TermHistory()));
  report_checkpoint_clock();
  store_.set_horizons(state_.get_retention().horizons);
  applied_index_ = checkpoint.index;
  durable_index_ = std::max(durable_index_, applied_index_);
}

}  // namespace tideline
