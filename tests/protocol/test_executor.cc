#include "protocol/test_executor.h"

#include <fmt/core.h>

namespace tideline {
namespace {

constexpr std::string_view kPartition = "0/p";

std::string format_value(const Value& value) {
  if (value.kind == ValueKind::kInteger) return std::to_string(value.integer);
  return value.is_present() ? fmt::format("'{}'", value.bytes) : "absent";
}

std::string summarize_evaluation(const Evaluation& evaluation) {
  const Verdict& verdict = evaluation.verdict;
  const std::string prefix = evaluation.status == Evaluation::Status::kStored ? "stored" : "";
  if (verdict.outcome == Outcome::kIdConflict) return "id conflict";
  if (verdict.outcome == Outcome::kRejected)
    return fmt::format("{}rejected at {}", prefix.empty() ? "" : "stored ", verdict.failed_operation);
  return (prefix.empty() ? "passed" : prefix) + format_results(verdict.results);
}

}  // namespace

Operation make_operation(OperationKind kind, std::string_view item, Value value) {
  return {kind, kPartition, item, value};
}

Operation make_get(std::string_view item) { return make_operation(OperationKind::kGet, item); }

Operation make_put(std::string_view item, int64_t integer) {
  return make_operation(OperationKind::kPut, item, Value::make_integer(integer));
}

Operation make_add(std::string_view item, int64_t amount) {
  return {.kind = OperationKind::kAdd, .partition = kPartition, .item = item, .amount = amount};
}

Operation make_debit(std::string_view item, int64_t amount) {
  Operation debit = make_add(item, -amount);
  debit.has_min = true;
  return debit;
}

Operation make_scan(std::string_view begin_item, std::string_view end_item, uint32_t limit, bool is_reverse) {
  return {.kind = OperationKind::kScan,
          .partition = kPartition,
          .item = begin_item,
          .end_item = end_item,
          .limit = limit,
          .is_reverse = is_reverse};
}

std::string format_results(std::string_view results) {
  std::vector<OperationResult> decoded_results;
  EXPECT_TRUE(decode_results(results, decoded_results));
  std::string text;
  for (const OperationResult& result : decoded_results) {
    std::vector<Entry> entries;
    EXPECT_TRUE(decode_entries(result.entries, entries));
    std::string rows;
    for (const Entry& entry : entries)
      rows += fmt::format("{}{}={}", rows.empty() ? "" : " ", entry.item, format_value(entry.value));
    text += fmt::format(" {}:{}", result.operation_index,
                        result.is_scan ? "[" + rows + "]" : format_value(entries.at(0).value));
  }
  return text;
}

struct TestExecutor::TestPiece final : Piece {
  TestPiece(TestExecutor& owner, PieceState& state, DependencyVector dependencies)
      : owner(owner), state(state), dependencies(std::move(dependencies)) {}

  void on_evaluated(Evaluation& evaluation) override {
    state.summary = summarize_evaluation(evaluation);
    state.reject_reason = evaluation.verdict.reject_reason;
    state.dependencies = format_positions(evaluation.dependencies);
    state.had_keys = owner.executor.get_object_bytes() > 0;
    state.effect_hash = hash_bytes(evaluation.effects.bytes);
    if (evaluation.has_passed() && lock_plan.takes_locks) {
      state.effect_bytes = evaluation.effects.bytes;
      state.effects = {evaluation.effects.count, state.effect_bytes};
      owner.executor.take_locks(state.locks, state.effects, evaluation.key_deferral,
                                {lock_plan.priority, owner.services.clock.now + lock_plan.lock_duration});
    } else if (evaluation.effects.count > 0) {
      evaluation.dependencies.merge_vector(dependencies);
      owner.executor.commit_evaluation(evaluation, /*stores_results=*/true, get_shard_bit(0));
    }
  }
  void on_aborted(const PieceAbort& abort) override {
    state.summary = "aborted";
    state.abort_cause = abort.cause;
  }
  void on_long_wait(const Wait& wait) override { state.long_waits.push_back(wait); }

  TestExecutor& owner;
  PieceState& state;
  DependencyVector dependencies;
};

PieceState& TestExecutor::start_piece(const Operations& operations, const PieceOptions& options) {
  std::string indexed_operations;
  for (size_t index = 0; index < operations.size(); ++index)
    append_encoded(indexed_operations, static_cast<uint16_t>(index), operations[index]);
  const std::string digest_input = encode(operations);
  PieceRequest request{indexed_operations};
  if (!options.request_id.empty())
    request.request_id = {
        .id = options.request_id, .first_partition = kPartition, .digest_input = digest_input};
  const std::string fields = encode(request);

  auto piece = std::make_unique<TestPiece>(*this, states_.emplace_back(), options.dependencies);
  piece->keep_message({}, fields);
  EXPECT_TRUE(decode(fields, request) && piece->decode_content(request, fields));
  piece->lock_plan = {.priority = {options.start_timestamp, {0, 1, states_.size()}},
                      .takes_locks = options.takes_locks,
                      .lock_duration = TestWorker::kRoundTrip,
                      .holds_locks_elsewhere = options.holds_locks_elsewhere};
  executor.submit_piece(std::move(piece));
  executor.run_pieces();
  return states_.back();
}

PieceState& TestExecutor::run_piece(const Operations& operations, const PieceOptions& options) {
  PieceState& state = start_piece(operations, options);
  run_until_idle();
  return state;
}

void TestExecutor::run_until_idle() {
  services.tracker.notify_waiters(services.clock.now);
  executor.run_timers();
  std::vector<ReadCompleted> reads;
  do {
    for (ReadCompleted& read : reads) executor.finish_read(read);
    executor.run_pieces();
    reads = store.take_reads();
  } while (!reads.empty() || executor.has_work());
}

void TestExecutor::commit_piece(PieceState& state, const DependencyVector& dependencies) {
  WritesRecord record{
      .dependencies = dependencies,
      .verdict = {.outcome = Outcome::kCommitted, .stamp = builder.create_stamp(services.clock.wall_clock)},
      .effects = state.effects};
  if (!state.locks.has_value()) FAIL() << "the piece is not prepared, but " << state.summary;
  executor.install_writes(record, *state.locks, get_shard_bit(0));
  abort_piece(state);
}

void TestExecutor::abort_piece(PieceState& state) {
  state.locks.reset();
  run_until_idle();
}

void TestExecutor::apply_epoch() {
  const Position position = builder.take_position();
  const Epoch epoch = builder.seal_epoch(position.index - 1);
  services.tracker.record_watermark(position);
  replica.log.append_epoch(epoch);
  replica.log.on_batch_submitted(position.index, services.clock.now);
  replica.log.on_log_synced(position.index);
  replica.applier.apply_epochs();
  ASSERT_EQ(replica.applier.get_applied_index(), position.index);
  executor.evict_writes(position.index);
}

void TestExecutor::store_integer(std::string_view item, int64_t integer) {
  store.write_row({RowKind::kItem, kPartition, item}, Value::make_integer(integer));
}

}  // namespace tideline
