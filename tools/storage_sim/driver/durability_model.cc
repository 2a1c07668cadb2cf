#include "storage_sim/driver/durability_model.h"

#include <algorithm>

namespace tideline::storage_sim {
namespace {

// True if `actual` has no epoch, and the vote state of `expected` with a bound of all that `expected` had.
bool has_kept_end(const RecoveredLog& actual, const RecoveredLog& expected) {
  LogEnd expected_end = expected.vote_state.min_log_end;
  if (!expected.epochs.empty())
    expected_end = std::max(expected_end, LogEnd{expected.epochs.back().term, expected.epochs.back().index});
  VoteState vote_state = expected.vote_state;
  vote_state.min_log_end = std::max(expected_end, actual.vote_state.min_log_end);
  return actual.epochs.empty() && vote_state.min_log_end != LogEnd() &&
         encode(actual.vote_state) == encode(vote_state);
}

}  // namespace

void DurabilityModel::add_batch(LogSequence sequence, LogModel::Batch batch) {
  cluster_.context.require_condition(sequence > log_.get_last_sequence(),
                                     "node {}: batch {} does not follow batch {}", node_, sequence,
                                     log_.get_last_sequence());
  log_.add_batch(sequence, std::move(batch));
}

std::pair<std::string, uint64_t> DurabilityModel::make_record() {
  ++last_record_number_;
  return {encode(last_record_number_), last_record_number_};
}

void DurabilityModel::forget_all_data() {
  log_ = {};
  for (ShardId shard = 0; shard < cluster_.histories.size(); ++shard) {
    log_.reset_shard(shard, {.vote_state = {.data_loss = DataLoss::kLogLost}});
    mark_sequences_[shard] = 0;
  }
  synced_sequence_ = 0;
  checkpoint_indexes_.clear();
  unreliable_indexes_.clear();
  saved_record_number_ = 0;
}

void DurabilityModel::check_recovery(const NodeStorage& storage, const std::vector<StoredReplica>& replicas,
                                     const DamageList& damage) {
  check_record(storage.get_recovered_record(), damage.count_paths("/record") > 0);
  // A lower sequence reports damage to the end of the log, because the local witness compares it.
  const bool has_lost_batches = storage.get_recovered_sequence() < synced_sequence_;
  const bool has_log_damage = damage.count_paths("/log/") > 0;
  check_sequence(storage.get_recovered_sequence(), has_log_damage);
  for (const StoredReplica& replica : replicas) {
    check_consistency(replica);
    const bool has_damage = damage.may_affect_shard(replica.shard);
    const RecoveredLog expected = log_.replay_shard(replica.shard, 0);
    const VoteState& vote_state = replica.log.vote_state;
    // A recovery's mark belongs to no batch, so further damage can remove it without lowering the sequence.
    const auto mark = mark_sequences_.find(replica.shard);
    const bool may_have_lost_mark =
        has_log_damage && mark != mark_sequences_.end() && mark->second == synced_sequence_;
    // Without these two files, a store looks like one that never had a checkpoint.
    const bool may_look_new = damage.count_paths(fmt::format("/shard-{}/manifest", replica.shard)) > 0 &&
                              damage.count_paths(fmt::format("/shard-{}/checkpointed", replica.shard)) > 0;
    // The bound of an earlier loss excuses a new one only if the store itself is damaged.
    const bool has_new_bound = vote_state.min_log_end > expected.vote_state.min_log_end;
    // A replica that is being rebuilt can lose epochs below that bound again, which then does not rise.
    const bool has_lost_rebuilt_epochs = !has_new_bound && !expected.epochs.empty();
    const bool has_bounded_loss = has_kept_end(replica.log, expected) &&
                                  (damage.count_paths(fmt::format("/shard-{}/", replica.shard)) > 0 ||
                                   (has_log_damage && (has_new_bound || has_lost_rebuilt_epochs)));
    if (has_damage && (has_lost_batches || may_have_lost_mark || may_look_new || vote_state.is_damaged() ||
                       has_bounded_loss)) {
      accept_loss(replica, has_lost_batches);
    } else {
      check_completeness(replica);
    }
    checkpoint_indexes_[replica.shard] = replica.checkpoint.index;
  }
}

void DurabilityModel::check_record(const std::optional<std::string>& record, bool has_damage) {
  RunContext& context = cluster_.context;
  if (!record) {
    context.require_condition(has_damage || saved_record_number_ == 0,
                              "node {} has lost its record, although it was not damaged", node_);
    saved_record_number_ = 0;
    return;
  }
  uint64_t number = 0;
  context.require_condition(
      decode(*record, number) && number >= saved_record_number_ && number <= last_record_number_,
      "node {} recovered record {}, but had saved record {}", node_, number, saved_record_number_);
  saved_record_number_ = number;
}

void DurabilityModel::check_sequence(LogSequence sequence, bool has_damage) {
  RunContext& context = cluster_.context;
  context.require_condition(
      sequence <= log_.get_last_sequence() && (sequence >= synced_sequence_ || has_damage),
      "node {} recovered batch {}, but had synced batch {} and submitted batch {}", node_, sequence,
      synced_sequence_, log_.get_last_sequence());
  context.coverage.lost_batches += sequence < log_.get_last_sequence();
  context.coverage.kept_unsynced_batches += sequence > synced_sequence_;
  log_.drop_batches_after(sequence);
  synced_sequence_ = sequence;
}

std::string DurabilityModel::get_name(const StoredReplica& replica) const {
  return fmt::format("node {} shard {}", node_, replica.shard);
}

void DurabilityModel::check_consistency(const StoredReplica& replica) const {
  RunContext& context = cluster_.context;
  const ShardHistory& history = cluster_.histories[replica.shard];
  EpochIndex index = replica.checkpoint.index;
  context.record_event("{}: recovered a checkpoint at epoch {} and {} epochs, is_damaged {}",
                       get_name(replica), index, replica.log.epochs.size(),
                       replica.log.vote_state.is_damaged());
  context.require_condition(index <= history.get_last_index() &&
                                replica.checkpoint.metadata == history.get_checkpoint_metadata(index),
                            "{}: the recovered checkpoint at epoch {} was never written", get_name(replica),
                            index);
  for (const Epoch& epoch : replica.log.epochs) {
    context.require_condition(epoch.index == ++index && history.is_known(epoch),
                              "{}: recovered epoch {} of term {}, which was never its epoch {}",
                              get_name(replica), epoch.index, epoch.term, index);
  }
}

void DurabilityModel::accept_loss(const StoredReplica& replica, bool has_lost_batches) {
  const VoteState& actual = replica.log.vote_state;
  const VoteState expected = log_.replay_shard(replica.shard, 0).vote_state;
  cluster_.context.require_condition(
      has_lost_batches || (actual.term == expected.term && actual.voted_for == expected.voted_for),
      "{}: the damaged replica has a vote of term {}, expected term {}", get_name(replica), actual.term,
      expected.term);
  cluster_.context.coverage.damaged_replicas += encode(actual) != encode(expected);
  mark_sequences_[replica.shard] = synced_sequence_;
  log_.reset_shard(replica.shard, replica.log);
  if (has_lost_batches) unreliable_indexes_[replica.shard] = replica.checkpoint.index;
}

void DurabilityModel::check_completeness(const StoredReplica& replica) {
  RunContext& context = cluster_.context;
  const EpochIndex index = replica.checkpoint.index;
  const std::vector<Epoch>& epochs = replica.log.epochs;
  // A replica that has yet to recover may discard its store to make room for a snapshot.
  const VoteState& vote_state = replica.log.vote_state;
  const bool may_discard_store =
      epochs.empty() &&
      (vote_state.is_damaged() || vote_state.min_log_end.index > checkpoint_indexes_[replica.shard]);
  const EpochIndex durable_index = may_discard_store ? 0 : checkpoint_indexes_[replica.shard];
  context.require_condition(durable_index <= index,
                            "{}: recovered a checkpoint at epoch {}, but one at epoch {} was durable",
                            get_name(replica), index, durable_index);

  const RecoveredLog expected = log_.replay_shard(replica.shard, index);
  context.require_condition(
      encode(replica.log.vote_state) == encode(expected.vote_state),
      "{}: recovered a vote state of term {} (is_damaged {}), expected term {} (is_damaged {})",
      get_name(replica), replica.log.vote_state.term, replica.log.vote_state.is_damaged(),
      expected.vote_state.term, expected.vote_state.is_damaged());
  context.require_condition(std::ranges::equal(epochs, expected.epochs, is_same_epoch),
                            "{}: the {} recovered epochs are not the {} expected ones after epoch {}",
                            get_name(replica), epochs.size(), expected.epochs.size(), index);
}

}  // namespace tideline::storage_sim
