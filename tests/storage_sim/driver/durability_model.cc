#include "storage_sim/driver/durability_model.h"

#include <algorithm>

namespace tideline::storage_sim {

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
  cluster_.context.coverage.rebuilds += cluster_.histories.size();
  log_ = {};
  synced_sequence_ = 0;
  checkpoint_indexes_.clear();
  saved_record_number_ = 0;
}

void DurabilityModel::check_recovery(const NodeStorage& storage, const std::vector<StoredReplica>& replicas,
                                     bool has_damage) {
  check_record(storage.get_recovered_record(), has_damage);
  check_sequence(storage.get_recovered_sequence(), has_damage);
  for (const StoredReplica& replica : replicas) check_replica(replica, has_damage);
}

void DurabilityModel::check_record(const std::optional<std::string>& record, bool has_damage) {
  RunContext& context = cluster_.context;
  if (!record) {
    context.require_condition(has_damage || saved_record_number_ == 0,
                              "node {} has lost its record, although no file was damaged", node_);
    return forget_all_data();
  }
  uint64_t number = 0;
  context.require_condition(
      decode(*record, number) && number >= saved_record_number_ && number <= last_record_number_,
      "node {} recovered record {}, but had saved record {}", node_, number, saved_record_number_);
  saved_record_number_ = number;
}

// After damage to the end of the log, the lower sequence is the report: the node's witnesses compare it.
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

void DurabilityModel::check_replica(const StoredReplica& replica, bool has_damage) {
  RunContext& context = cluster_.context;
  const ShardHistory& history = cluster_.histories[replica.shard];
  const std::string name = fmt::format("node {} shard {}", node_, replica.shard);
  const EpochIndex index = replica.checkpoint.index;
  const std::vector<Epoch>& epochs = replica.log.epochs;
  context.record_event("{}: recovered a checkpoint at epoch {} and {} epochs", name, index, epochs.size());
  context.require_condition(index <= history.get_last_index() &&
                                replica.checkpoint.metadata == history.get_checkpoint_metadata(index),
                            "{}: the recovered checkpoint at epoch {} was never written", name, index);

  // Losing a checkpoint is harmless while the log has all of its epochs.
  EpochIndex& durable_index = checkpoint_indexes_[replica.shard];
  const auto first_uncommitted =
      std::ranges::find_if(epochs, [&](const Epoch& epoch) { return !history.is_committed(epoch); });
  context.require_condition(durable_index <= index + (has_damage ? first_uncommitted - epochs.begin() : 0),
                            "{}: recovered a checkpoint at epoch {}, but one at epoch {} was durable", name,
                            index, durable_index);
  durable_index = index;

  const RecoveredLog expected = log_.replay_shard(replica.shard, index);
  context.require_condition(encode(replica.log.vote_state) == encode(expected.vote_state),
                            "{}: recovered a vote state of term {}, expected term {}", name,
                            replica.log.vote_state.term, expected.vote_state.term);
  context.require_condition(std::ranges::equal(epochs, expected.epochs, is_same_epoch) &&
                                (epochs.empty() || epochs.front().index == index + 1),
                            "{}: the {} recovered epochs are not the {} expected ones after epoch {}", name,
                            epochs.size(), expected.epochs.size(), index);
}

}  // namespace tideline::storage_sim
