#include "protocol/execution/executor.h"

#include "base/check.h"
#include "protocol/request_id/id_partition_fill.h"
#include "protocol/session/clock_guard.h"

namespace tideline {

Executor::Executor(const ProtocolOptions& options, WorkerClock& clock, const ClusterView& cluster_view,
                   DurabilityTracker& tracker, Counters& counters, StoreReader& reader, EpochBuilder& builder,
                   NodeMemory& memory, const ClusterVersions& versions, uint32_t digest_salt)
    : options_(options),
      clock_(clock),
      builder_(builder),
      load_budget_(memory, options.memory_limits, builder.get_shard()),
      overlay_(reader, load_budget_),
      write_sets_(clock, tracker, counters, overlay_, builder),
      scan_loader_(reader, load_budget_),
      piece_loader_(overlay_, reader, scan_loader_, load_budget_),
      observer_(builder.get_shard(), options, clock, tracker, cluster_view, overlay_, write_sets_),
      evaluator_(piece_loader_, observer_, KeylessEvaluator(overlay_, reader), versions, digest_salt,
                 [this] { return read_time(); }),
      hot_partitions_(cluster_view.get_hot_partitions(builder.get_shard())),
      scheduler_(options, clock, cluster_view, counters, overlay_, evaluator_, piece_loader_, load_budget_,
                 hot_partitions_) {}

std::optional<uint64_t> Executor::read_time() {
  // The corrected clocks of two nodes differ by at most this much. A shard's clock is further ahead only
  // after the clocks of most sites were, and it cannot return.
  constexpr Duration kMaxLead = 2 * kMaxClockError;
  if (!clock_.is_wall_clock_bounded || builder_.get_clock() > clock_.wall_clock + kMaxLead.count())
    return std::nullopt;
  // The open epoch logs this clock, so no later leader returns a lower one.
  builder_.advance_clock(clock_.wall_clock);
  return builder_.get_clock();
}

void Executor::restrict_partitions(PartitionSet partitions, ShardId last_child) {
  owned_partitions_ = std::move(partitions);
  last_child_ = last_child;
  remove_pieces([&](Piece& piece) { return refuse_if_misrouted(piece); });
}

bool Executor::refuse_if_misrouted(Piece& piece) const {
  if (piece.content.is_within(owned_partitions_)) return false;
  piece.on_misrouted(last_child_);
  return true;
}

void Executor::submit_piece(std::unique_ptr<Piece> piece, Time start_time, Time deadline) {
  if (last_child_ != 0 && refuse_if_misrouted(*piece)) return;
  piece_loader_.prefetch_rows(piece->content);
  uint64_t counted_hash = 0;
  for (const PieceOperation& operation : piece->content.operations) {
    if (!operation.is_exact() || operation.partition_name.stored_hash == counted_hash) continue;
    counted_hash = operation.partition_name.stored_hash;
    hot_partitions_.record_exact_access(counted_hash, piece->lock_plan.is_cross_shard_read);
  }
  scheduler_.submit_piece(std::move(piece), start_time, deadline);
}

void Executor::order_evaluation(Evaluation& evaluation) {
  if (is_planted(PlantedBug::read_without_epoch)) return;
  // The epoch of this position becomes durable only if this replica is still the leader.
  evaluation.dependencies.add_position(builder_.take_position());
}

void Executor::commit_evaluation(Evaluation& evaluation, bool stores_results, uint64_t touched_shards) {
  TIDELINE_CHECK(evaluation.status == Evaluation::Status::kExecuted);
  evaluation.dependencies.add_position(builder_.take_position());
  evaluation.verdict.stamp = builder_.create_stamp(clock_.get_min_stamp_clock());
  clock_.record_own_stamp(evaluation.verdict.stamp.clock);
  WritesRecord record{
      .dependencies = evaluation.dependencies, .verdict = evaluation.verdict, .effects = evaluation.effects};
  if (!stores_results) record.verdict.results = {};
  write_sets_.install_writes(record,
                             evaluation.key_deferral.has_value() ? &*evaluation.key_deferral : nullptr,
                             touched_shards, evaluation.has_blocked_writes);
}

void Executor::fill_id_partition(const EffectList& effects, const Verdict& answer,
                                 DependencyVector& dependencies) {
  EffectWriter writer;
  TIDELINE_CHECK(visit_effects(effects, [&](const Effect& effect, uint64_t /*partition_hash*/) {
    if (effect.kind != EffectKind::kRequest || writer.get_list().count > 0) return;
    // The row keeps the stamp of `answer`, but must last as long as one that this send had stored itself.
    const uint64_t time = std::max(effect.request_header.future_time, get_clock() + kMaxUnstoredLeadUs);
    const std::string row = encode_fill_row(effect.request_header.scope, answer, time, get_expiry_check());
    writer.append_effect({EffectKind::kCopiedRequest, effect.partition, effect.item, Value::make_bytes(row)});
  }));
  // The record has a new stamp, so no row appears below a resolved clock. It is a rejection, so no reader of
  // the log takes it for a second commit of the request.
  Evaluation fill{.verdict = {.outcome = Outcome::kRejected, .reject_reason = RejectReason::kCheckFailed},
                  .dependencies = dependencies,
                  .effects = writer.get_list()};
  commit_evaluation(fill, /*stores_results=*/false, get_shard_bit(builder_.get_shard()));
  dependencies = fill.dependencies;
}

void Executor::finish_read(ReadCompleted& read) {
  if (const KeyRef key = overlay_.finish_load(read); key.get() != nullptr) {
    write_sets_.on_key_loaded(*key);
  } else if (Key* range_key = scan_loader_.finish_load(read)) {
    overlay_.notify_waiters(*range_key);
  }
}

}  // namespace tideline
