#include "protocol/execution/executor.h"

namespace tideline {

Answer Executor::commit_evaluation(Evaluation& evaluation, bool is_write, bool stores_outcome,
                                   uint64_t touched_shards) {
  // Even a transaction without a record takes a position, which proves that this was still the leader.
  if (is_write || !is_planted(PlantedBug::read_without_epoch))
    evaluation.dependencies.add_position(builder.take_position());
  if (is_write && evaluation.status == Evaluation::Status::kExecuted) {
    if (evaluation.verdict.outcome == Outcome::kCommitted)
      evaluation.verdict.stamp = builder.create_stamp(context.wall_clock);
    WritesRecord record{.dependencies = evaluation.dependencies,
                        .verdict = evaluation.verdict,
                        .effects = evaluation.effects};
    if (!stores_outcome) record.verdict.results = {};
    write_sets.install_writes(record, evaluation.sole_use.has_value() ? &*evaluation.sole_use : nullptr,
                              touched_shards);
  }
  return {.is_final = true, .verdict = evaluation.verdict, .is_duplicate = evaluation.is_duplicate};
}

void Executor::finish_read(ReadCompleted& read) {
  if (const KeyRef key = overlay.finish_load(read); key.get() != nullptr) {
    write_sets.on_key_loaded(*key);
  } else {
    scan_loader.finish_load(read);
  }
}

}  // namespace tideline
