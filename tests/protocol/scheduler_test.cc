#include "model/expression.h"
#include "model/limits.h"
#include "protocol/test_executor.h"

namespace tideline {
namespace {

using std::chrono::milliseconds;

class SchedulerTest : public testing::Test, protected TestExecutor {
 protected:
  PieceState& prepare_piece(const Operations& operations, uint64_t start_timestamp) {
    return run_piece(operations, {.takes_locks = true, .start_timestamp = start_timestamp});
  }
};

TEST_F(SchedulerTest, PieceWithLocksElsewhereWaitsOnlyForYoungerHolders) {
  PieceState& holder = prepare_piece({make_put("a", 1)}, 50);
  const PieceState& younger =
      run_piece({make_get("a")}, {.holds_locks_elsewhere = true, .start_timestamp = 51});
  const PieceState& older =
      run_piece({make_get("a")}, {.holds_locks_elsewhere = true, .start_timestamp = 49});
  const PieceState& lockless = run_piece({make_get("a")}, {.start_timestamp = 52});
  EXPECT_EQ(younger.abort_cause, Cause::kLockConflict);
  commit_piece(holder);
  EXPECT_EQ(older.summary, "passed 0:1");
  EXPECT_EQ(lockless.summary, "passed 0:1");
}

TEST_F(SchedulerTest, BlockedReaderKeepsYoungerHoldersOffAllItsKeys) {
  PieceState& holder = prepare_piece({make_add("a", 1)}, 10);
  const PieceState& reader = run_piece({make_get("a"), make_get("b")}, {.start_timestamp = 20});
  worker.advance_time(milliseconds(1));
  const PieceState& younger = prepare_piece({make_add("b", 1)}, 30);
  EXPECT_EQ(younger.summary, "waiting");
  EXPECT_EQ(prepare_piece({make_add("c", 1)}, 31).summary, "passed");
  // A piece that takes no lock delays nobody.
  EXPECT_EQ(run_piece({make_add("b", 10)}, {.start_timestamp = 32}).summary, "passed");
  commit_piece(holder);
  EXPECT_EQ(reader.summary, "passed 0:1 1:10");
  EXPECT_EQ(younger.summary, "passed");
}

TEST_F(SchedulerTest, ReaderWithoutLocksPrecedesAnOlderPieceThatArrivesLater) {
  PieceState& holder = prepare_piece({make_add("a", 1)}, 10);
  const PieceState& reader = run_piece({make_get("a")}, {.start_timestamp = 30});
  worker.advance_time(milliseconds(1));
  const PieceState& older = prepare_piece({make_add("a", 1)}, 20);
  EXPECT_EQ(older.summary, "waiting");
  commit_piece(holder);
  EXPECT_EQ(reader.summary, "passed 0:1");
  EXPECT_EQ(older.summary, "passed");
}

TEST_F(SchedulerTest, ReaderOfManyKeysRunsWithinOneLockDurationUnderAStreamOfHolders) {
  const std::array<std::string_view, 4> items{"a", "b", "c", "d"};
  // Each piece, and when it took its locks.
  std::list<std::pair<PieceState*, Time>> writers;
  const PieceState* reader = nullptr;
  for (uint64_t step = 0; step <= 170; ++step) {
    worker.advance_time(milliseconds(1));
    for (auto& [writer, lock_time] : writers) {
      if (!writer->locks.has_value()) lock_time = services.clock.now;
      if (services.clock.now - lock_time >= TestWorker::kRoundTrip) commit_piece(*writer);
    }
    writers.emplace_back(&prepare_piece({make_add(items[step % 4], 1)}, step), services.clock.now);
    if (step != 100) continue;
    reader =
        &run_piece({make_get("a"), make_get("b"), make_get("c"), make_get("d")}, {.start_timestamp = step});
  }
  EXPECT_EQ(reader->summary, "passed 0:26 1:25 2:25 3:25");
}

TEST_F(SchedulerTest, PieceThatWaitsForAnOverdueHolderReleasesItsFollowersAndTimesOut) {
  prepare_piece({make_add("a", 1)}, 10);
  const PieceState& reader = run_piece({make_get("a"), make_get("b")}, {.start_timestamp = 20});
  worker.advance_time(milliseconds(1));
  const PieceState& follower = prepare_piece({make_add("b", 1)}, 30);
  worker.advance_time(milliseconds(400));
  run_until_idle();
  EXPECT_EQ(follower.summary, "passed");
  EXPECT_EQ(reader.summary, "waiting");
  worker.advance_time(services.options.lock_timeout);
  run_until_idle();
  EXPECT_EQ(reader.abort_cause, Cause::kLockTimeout);
  EXPECT_EQ(executor.get_piece_count(), 0);
}

TEST_F(SchedulerTest, DebitThatTurnsOnUndecidedDeltasRunsOnceEnoughAreDecided) {
  store_integer("a", 0);
  PieceState& first_credit = prepare_piece({make_add("a", 10)}, 1);
  prepare_piece({make_add("a", 10)}, 2);
  const PieceState& small_debit = run_piece({make_debit("a", 10)});
  const PieceState& large_debit = run_piece({make_debit("a", 15)});
  EXPECT_EQ(small_debit.summary, "waiting");
  commit_piece(first_credit);
  EXPECT_EQ(small_debit.summary, "passed");
  EXPECT_EQ(large_debit.summary, "rejected at 0");
}

// The pool of loaded values is full, so a large value needs the overdraft permit.
class OverdraftTest : public SchedulerTest {
 protected:
  static constexpr ShardId kOtherShard = 1;

  OverdraftTest() {
    run_piece({make_operation(OperationKind::kPut, "large", Value::make_bytes(std::string(100'000, 'v')))});
    apply_epoch();
    pool_.add_bytes(0, pool_.get_limit_bytes());
  }
  bool is_charge_released() {
    pool_.remove_bytes(0, pool_.get_limit_bytes());
    return pool_.is_empty();
  }

  const Operation check_ = make_operation(OperationKind::kCheckExists, "large");
  MemoryPool& pool_ = services.memory->loaded_values;
  OverdraftQueue& queue_ = services.memory->load_overdrafts;
};

TEST_F(OverdraftTest, OnlyLargeLoadsWaitForThePermit) {
  store_integer("small", 1);
  queue_.add_request(kOtherShard);
  const PieceState& check = run_piece({check_});
  const PieceState& scan = run_piece({make_scan("large", "m")});
  EXPECT_EQ(run_piece({make_get("small")}).summary, "passed 0:1");
  EXPECT_EQ(check.summary, "waiting");
  EXPECT_EQ(scan.summary, "waiting");
  queue_.remove_request(kOtherShard);
  run_until_idle();
  EXPECT_EQ(check.summary, "passed");
  EXPECT_THAT(scan.summary, testing::StartsWith("passed 0:[large='vvv"));
  EXPECT_TRUE(is_charge_released());
}

TEST_F(OverdraftTest, ValuesThatAPieceDoesNotUseDoNotAccumulate) {
  constexpr int kDocumentCount = 160;
  const std::string document(kMaxValueBytes, 'd');
  const std::string false_guard = encode(Expression{ExpressionRole::kGuard, {{NodeKind::kConstant, 0}}});
  std::list<std::string> items;
  Operations operations;
  for (int index = 0; index < kDocumentCount; ++index) {
    operations.push_back(make_get(items.emplace_back("flag-" + std::to_string(index))));
    const std::string& item = items.emplace_back("document-" + std::to_string(index));
    store.write_row({RowKind::kItem, "0/p", item}, Value::make_bytes(document));
    // Half of the documents are hidden by a put, and the checks of the others are skipped.
    if (index % 2 == 0) operations.push_back(make_put(item, 1));
    operations.push_back(make_operation(OperationKind::kCheckExists, item));
    if (index % 2 == 1) operations.back().expressions = false_guard;
  }
  store.has_cache = false;
  const PieceState& piece = start_piece(operations);
  for (std::vector<ReadCompleted> reads; !(reads = store.take_reads()).empty() || executor.has_work();) {
    for (ReadCompleted& read : reads) executor.finish_read(read);
    ASSERT_FALSE(pool_.is_full(/*margin_bytes=*/kMaxReadBytes + 8 * kMaxValueBytes));
    executor.run_pieces();
  }
  EXPECT_THAT(piece.summary, testing::StartsWith("passed"));
  apply_epoch();
  EXPECT_TRUE(is_charge_released());
}

// In the order of arrival, a long queue would serve each send only when it is about to expire.
TEST_F(OverdraftTest, OldestTransactionGetsThePermitFirst) {
  store.has_cache = false;
  queue_.add_request(kOtherShard);
  const PieceState& young = run_piece({check_}, {.start_timestamp = 20});
  const PieceState& old = run_piece({check_}, {.start_timestamp = 10});
  queue_.remove_request(kOtherShard);
  while (young.summary == "waiting" && old.summary == "waiting") {
    for (ReadCompleted& read : store.take_reads()) executor.finish_read(read);
    executor.run_pieces();
  }
  EXPECT_EQ(old.summary, "passed");
  EXPECT_EQ(young.summary, "waiting");
}

// Each single read restarts the evaluation, which would take quadratic time.
TEST_F(SchedulerTest, KeysAreReadInBatchesUpToTheLimitOnValues) {
  constexpr int kSmallKeyCount = 1000;
  const std::string document(1'000'000, 'd');
  std::list<std::string> items;
  Operations operations = {make_scan("scanned-", "scanned.")};
  const auto store_document = [&](std::string item) -> std::string_view {
    store.write_row({RowKind::kItem, "0/p", items.emplace_back(std::move(item))},
                    Value::make_bytes(document));
    return items.back();
  };
  for (int index = 0; index < 7; ++index) store_document("scanned-" + std::to_string(index));
  for (int index = 0; index < 66; ++index)
    operations.push_back(make_operation(OperationKind::kCheckExists, store_document(std::to_string(index))));
  const Operation repeated_check = operations.back();
  for (int index = 0; index < kSmallKeyCount; ++index) {
    operations.push_back(make_get(items.emplace_back("small-" + std::to_string(index))));
    operations.push_back(repeated_check);
  }
  store.has_cache = false;
  const PieceState& piece = start_piece(operations);
  int batch_count = 0;
  for (std::vector<ReadCompleted> reads; !(reads = store.take_reads()).empty() || executor.has_work();) {
    for (ReadCompleted& read : reads) executor.finish_read(read);
    executor.run_pieces();
    batch_count += reads.empty() ? 0 : 1;
  }
  EXPECT_THAT(piece.summary.substr(0, 32), testing::StartsWith("passed"));
  EXPECT_LT(batch_count, kSmallKeyCount / 3);
}

TEST_F(OverdraftTest, TimeoutNamesTheCauseAndLeavesTheQueue) {
  queue_.add_request(kOtherShard);
  const PieceState& check = run_piece({check_});
  worker.advance_time(services.options.lock_timeout);
  run_until_idle();
  EXPECT_EQ(check.abort_cause, Cause::kResultMemory);
  queue_.remove_request(kOtherShard);
  EXPECT_FALSE(queue_.has_permit(0));
}

TEST_F(OverdraftTest, LockHoldersAndLockWaitersKeepNeitherThePermitNorTheirValues) {
  PieceState& holder = prepare_piece({check_, make_put("a", 1)}, 10);
  const PieceState& waiter = run_piece({check_, make_get("a")});
  EXPECT_EQ(holder.summary, "passed");
  EXPECT_EQ(waiter.summary, "waiting");
  EXPECT_FALSE(queue_.has_permit(0));
  EXPECT_TRUE(is_charge_released());
  commit_piece(holder);
  EXPECT_EQ(waiter.summary, "passed 1:1");
}

}  // namespace
}  // namespace tideline
