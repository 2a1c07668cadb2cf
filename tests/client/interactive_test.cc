#include <map>
#include <random>

#include "client/test_support.h"

namespace tideline::client {
namespace {

using testing::ElementsAre;

const v1::Answer kCommitted = make_answer(v1::COMMITTED);

// A provisional answer that is never confirmed, to a get of each of `integers`.
Answers make_read(std::initializer_list<int64_t> integers) {
  v1::Answer answer = make_answer(v1::COMMITTED, true);
  for (const int64_t integer : integers) answer.add_results()->set_integer_value(integer);
  return {answer};
}

void double_balance(InteractiveTransaction& transaction) {
  transaction.put_integer("alice", "balance", 2 * transaction.get("alice", "balance").integer);
}

void throw_balance(InteractiveTransaction& transaction) {
  transaction.remove("bob", "balance");
  throw Decline(std::to_string(transaction.get("alice", "balance").integer));
}

TEST(InteractiveTest, RepeatsAfterConflictWithNewId) {
  FakeNode node({make_read({1}), {make_rejection(0)}, make_read({5}), {kCommitted}});
  const Result result = Client(make_options({node.get_address()})).transact(double_balance);
  EXPECT_TRUE(result.is_committed());
  EXPECT_EQ(result.counts.attempt_count, 2);
  const auto sends = node.get_sends();
  EXPECT_NE(sends.at(1).request_id(), sends.at(3).request_id());
  EXPECT_EQ(sends.at(3).operations(0).kind(), v1::Operation::CHECK_EQUALS);
  EXPECT_EQ(sends.at(3).operations(0).integer_value(), 5);
  EXPECT_EQ(sends.at(3).operations(1).integer_value(), 10);
}

TEST(InteractiveTest, DeclineNeedsNoWriteGrantForWhatTheBodyRead) {
  FakeNode node({make_read({1}), {kCommitted}, {make_answer(v1::DENIED)}, {make_rejection(0)}});
  Client client(make_options({node.get_address()}));
  EXPECT_THROW((void)client.transact(throw_balance, {.request_id = "id", .id_partition = "order"}), Decline);
  const v1::Transaction rejection = node.get_sends().at(3);
  std::vector<std::string> operations;
  for (const v1::Operation& operation : rejection.operations())
    operations.push_back(v1::Operation::Kind_Name(operation.kind()) + " " + operation.partition());
  EXPECT_THAT(operations, ElementsAre("DELETE order", "CHECK_ABSENT alice", "DELETE bob"));
}

TEST(InteractiveTest, DeniedReadStoresNoRejection) {
  const Answers denial = {make_answer(v1::DENIED)};
  for (const Answers& validation : {Answers{kCommitted}, denial}) {
    FakeNode node({denial, validation, {make_rejection(0)}});
    const Result result = Client(make_options({node.get_address()}))
                              .transact(double_balance, {.request_id = "id", .id_partition = "order"});
    EXPECT_THAT(result.to_string(), testing::StartsWith("unknown: not authorized"));
    EXPECT_EQ(node.get_sends().size(), 2);
  }
}

TEST(InteractiveTest, ReadsPartitionsApartAndRepeatedConflictKeyAlone) {
  const Answers alice_conflict = {make_rejection(0)};
  const Answers bob_conflict = {make_rejection(1)};
  FakeNode node({make_read({1}),
                 make_read({10}),
                 alice_conflict,  // Both keys are read.
                 make_read({2}),
                 make_read({20}),
                 alice_conflict,  // Both keys are read.
                 make_read({3}),
                 bob_conflict,  // Only alice is read.
                 make_read({4}),
                 make_read({40}),
                 {kCommitted}});
  std::vector<int64_t> sums;
  const Result result =
      Client(make_options({node.get_address()})).transact([&](InteractiveTransaction& transaction) {
        transaction.prefetch("bob", "balance");
        const int64_t balance = transaction.get("alice", "balance").integer;
        sums.push_back(balance + transaction.get("bob", "balance").integer);
        transaction.put_integer("alice", "balance", sums.back());
      });
  EXPECT_TRUE(result.is_committed());
  EXPECT_THAT(sums, ElementsAre(11, 22, 23, 44));
  const v1::Operation reused_check = node.get_sends().at(7).operations(1);
  EXPECT_EQ(reused_check.kind(), v1::Operation::CHECK_EQUALS);
  EXPECT_EQ(reused_check.integer_value(), 20);
}

TEST(InteractiveTest, FailedReadOfOnePartitionPreventsCommit) {
  FakeNode node({{make_abort(v1::UNAVAILABLE)}, make_read({1})});
  const auto body = [](InteractiveTransaction& transaction) {
    transaction.prefetch("alice", "balance");
    transaction.put_integer("bob", "balance", transaction.get("bob", "balance").integer);
  };
  EXPECT_EQ(Client(make_options({node.get_address()})).transact(body, {.allow_resend = false}).outcome,
            Outcome::kAborted);
  EXPECT_EQ(node.get_sends().size(), 2);
}

TEST(InteractiveTest, NeverRepeatsBodyAfterUnknownOutcome) {
  FakeNode node({make_read({1}), {make_answer(v1::UNKNOWN)}, {make_abort(v1::OVERLOADED, 0, 3'600'000)}});
  const Result result = Client(make_options({node.get_address()})).transact(double_balance);
  EXPECT_EQ(result.outcome, Outcome::kUnknown);
  EXPECT_EQ(result.counts.attempt_count, 1);
  EXPECT_EQ(result.id_partition, "alice");
  EXPECT_EQ(node.get_sends().at(2).request_id(), node.get_sends().at(1).request_id());
}

TEST(InteractiveTest, ProvisionalRejectionDoesNotEndAttempt) {
  FakeNode node({make_read({1}),
                 {make_answer(v1::REJECTED, true), make_abort(v1::ROLLED_BACK)},
                 {make_answer(v1::COMMITTED, true), kCommitted}});
  CallbackLog log;
  Client client(make_options({node.get_address()}));
  client.transact_async(
      [](InteractiveTransaction& transaction) -> BodyTask {
        transaction.put_integer("alice", "balance",
                                (co_await transaction.get_async("alice", "balance")).integer);
      },
      log.make_callbacks());
  EXPECT_EQ(log.wait_for_result().counts.attempt_count, 1);
  EXPECT_THAT(log.events, ElementsAre("provisional committed"));
}

TEST(InteractiveTest, ExceptionLeavesOnlyAfterReadsAreConfirmed) {
  FakeNode node({make_read({1}), {make_rejection(0)}, make_read({2}), {kCommitted}});
  Client client(make_options({node.get_address()}));
  EXPECT_THAT([&] { static_cast<void>(client.transact(throw_balance)); },
              testing::ThrowsMessage<Decline>(testing::StrEq("2")));
  EXPECT_EQ(node.get_sends().at(3).operations_size(), 1);
}

TEST(InteractiveTest, ExceptionIsDroppedIfReadsCannotBeConfirmed) {
  FakeNode node({make_read({1}), {make_answer(v1::UNKNOWN)}});
  EXPECT_EQ(
      Client(make_options({node.get_address()})).transact(throw_balance, {.allow_resend = false}).outcome,
      Outcome::kAborted);
}

TEST(InteractiveTest, RejectedWriteLeavesOnlyAfterReadsAreConfirmed) {
  const Answers rejected_write = {make_rejection(1, v1::BELOW_MIN)};
  FakeNode node(
      {make_read({1}), rejected_write, {make_rejection(0)}, make_read({2}), rejected_write, {kCommitted}});
  const Result result = Client(make_options({node.get_address()})).transact(double_balance);
  EXPECT_EQ(result.to_string(), "rejected: operation 0: result below min");
  EXPECT_EQ(result.counts.attempt_count, 2);
}

TEST(InteractiveTest, FailedReadPreventsCommitEvenIfBodyCatchesIt) {
  FakeNode node({Answers{make_abort(v1::UNAVAILABLE)}});
  const auto body = [](InteractiveTransaction& transaction) {
    EXPECT_THROW(transaction.get("alice", "balance"), std::runtime_error);
    transaction.put_integer("alice", "balance", 0);
  };
  EXPECT_EQ(Client(make_options({node.get_address()})).transact(body, {.allow_resend = false}).outcome,
            Outcome::kAborted);
  EXPECT_EQ(node.get_sends().size(), 1);
}

TEST(InteractiveTest, ChecksOnlyObservedKeys) {
  FakeNode node({make_read({1, 2, 3}), {kCommitted}});
  const Result result =
      Client(make_options({node.get_address()})).transact([](InteractiveTransaction& transaction) {
        transaction.prefetch("p", "unused");
        transaction.prefetch("p", "second");
        EXPECT_EQ(transaction.get("p", "first").integer, 3);
        EXPECT_EQ(transaction.get("p", "second").integer, 2);
      });
  EXPECT_TRUE(result.is_committed());
  EXPECT_EQ(node.get_sends().at(1).operations_size(), 2);
}

TEST(InteractiveTest, EmptyBodyCommitsAndChosenIdNeedsPartition) {
  FakeNode node;
  Client client(make_options({node.get_address()}));
  EXPECT_TRUE(client.transact([](InteractiveTransaction&) {}).is_committed());
  EXPECT_THROW(static_cast<void>(client.transact(double_balance, {.request_id = "id"})),
               std::invalid_argument);
  EXPECT_THAT(node.get_sends(), testing::IsEmpty());
}

const RequestOptions kChosenId{.request_id = "id", .id_partition = "orders"};

Answers make_conflict(const v1::Answer& stored_answer) {
  v1::Answer answer = make_answer(v1::ID_CONFLICT);
  *answer.mutable_stored_answer() = stored_answer;
  return {answer};
}

TEST(InteractiveTest, AttemptsShareChosenIdAndStoreOnlyConfirmedRejection) {
  const Answers rejected_write = {make_rejection(3, v1::BELOW_MIN)};
  FakeNode node(
      {make_read({1}), {make_rejection(1)}, make_read({2}), rejected_write, {kCommitted}, rejected_write});
  const Result result = Client(make_options({node.get_address()})).transact(double_balance, kChosenId);
  EXPECT_EQ(result.to_string(), "rejected: operation 0: result below min");
  EXPECT_EQ(node.get_sends().back().reject_reason(), v1::BELOW_MIN);
  EXPECT_EQ(node.get_sends().back().failed_operation(), 3);
  std::vector<bool> discard_flags;
  for (const v1::Transaction& send : node.get_sends()) {
    if (send.request_id().empty()) continue;
    EXPECT_EQ(send.request_id(), "id");
    EXPECT_EQ(send.id_partition(), "orders");
    EXPECT_EQ(send.operations(0).partition(), "orders");
    discard_flags.push_back(send.discard_rejection());
  }
  EXPECT_THAT(discard_flags, ElementsAre(true, true, false));
}

TEST(InteractiveTest, ThirdAttemptReadsWithIntentAndCommitsWithSameAge) {
  const Answers conflict = {make_rejection(0)};
  FakeNode node({make_read({1}), conflict, make_read({2}), conflict, make_read({3}), {kCommitted}});
  EXPECT_TRUE(Client(make_options({node.get_address()})).transact(double_balance).is_committed());
  std::vector<bool> intent_flags;
  std::vector<uint64_t> ages;
  for (const v1::Transaction& send : node.get_sends()) {
    intent_flags.push_back(send.intends_to_write());
    ages.push_back(send.age());
  }
  EXPECT_THAT(intent_flags, ElementsAre(false, false, false, false, true, false));
  EXPECT_THAT(ages, ElementsAre(0, 0, 0, 0, testing::Gt(0), ages.at(4)));
}

TEST(InteractiveTest, EarlierCommitReplacesExceptionAndInvalidWrite) {
  const Answers invalid = {make_answer(v1::INVALID)};
  FakeNode node({make_read({1}),
                 {kCommitted},
                 make_conflict(kCommitted),  // throw_balance
                 make_read({1}),
                 invalid,
                 {kCommitted},
                 make_conflict(kCommitted)});
  Client client(make_options({node.get_address()}));
  for (const TransactionBody& body : {TransactionBody(throw_balance), TransactionBody(double_balance)}) {
    const Result result = client.transact(body, kChosenId);
    ASSERT_EQ(result.outcome, Outcome::kIdConflict);
    EXPECT_TRUE(result.stored_result->is_committed());
  }
}

TEST(InteractiveTest, ChosenIdIsUnknownUnlessItsOutcomeIsStored) {
  const Answers last_abort = {make_abort(v1::OVERLOADED, 0, 3'600'000)};
  // The read, the confirmation of the read, and the rejection of the id fail in turn.
  const std::vector<Answers> scripts[] = {
      {last_abort}, {make_read({1}), last_abort}, {make_read({1}), {kCommitted}, last_abort}};
  for (const std::vector<Answers>& script : scripts) {
    FakeNode node(script);
    const Result result = Client(make_options({node.get_address()})).transact(throw_balance, kChosenId);
    EXPECT_EQ(result.outcome, Outcome::kUnknown);
    EXPECT_EQ(result.request_id, "id");
    EXPECT_EQ(result.id_partition, "orders");
  }
}

TEST(InteractiveTest, StoredRejectionOfAnotherRunReplacesException) {
  FakeNode node({make_read({1}), {kCommitted}, {make_rejection(0, v1::ABOVE_MAX)}});
  const Result result = Client(make_options({node.get_address()})).transact(throw_balance, kChosenId);
  EXPECT_EQ(result.reject_reason, RejectReason::kAboveMax);
  EXPECT_TRUE(result.is_from_other_run);
}

TEST(InteractiveTest, RunsThousandsOfCoroutines) {
  FakeNode node([](const v1::Transaction& send, size_t) {
    return send.request_id().empty() && !send.final_only() ? make_read({1}) : Answers{kCommitted};
  });
  std::atomic<int> commit_count = 0;
  std::atomic<int> exception_count = 0;
  Client client(make_options({node.get_address()}));
  for (int index = 0; index < 4000; ++index) {
    client.transact_async(
        [index](InteractiveTransaction& transaction) -> BodyTask {
          const Value value = co_await transaction.get_async("p", "i");
          if (index % 2 == 0) throw std::range_error("even index");
          transaction.put_integer("p", "i", value.integer + 1);
        },
        {.on_final = [&](const Result& result) { commit_count += result.is_committed(); }}, {},
        [&](const std::exception_ptr&) { ++exception_count; });
  }
  EXPECT_TRUE(wait_until([&] { return commit_count == 2000 && exception_count == 2000; }));
}

using Model = std::map<std::string, int64_t>;

std::vector<Row> scan_model(const Model& model, const ScanRange& range) {
  std::vector<Row> rows;
  for (const auto& [item, integer] : model) {
    if (item >= range.start && (range.end.empty() || item < range.end))
      rows.push_back({item, Value::make_integer(integer)});
  }
  if (range.is_reverse) std::ranges::reverse(rows);
  if (range.limit != 0 && rows.size() > range.limit) rows.resize(range.limit);
  return rows;
}

// Answers gets and scans from `stored`, and commits everything without changing it.
FakeNode::Script make_model_script(const Model& stored) {
  return [stored](const v1::Transaction& send, size_t) {
    v1::Answer answer = kCommitted;
    for (const v1::Operation& operation : send.operations()) {
      if (operation.kind() != v1::Operation::GET && operation.kind() != v1::Operation::SCAN) continue;
      v1::Result& result = *answer.add_results();
      result.set_is_scan(operation.kind() == v1::Operation::SCAN);
      if (operation.kind() == v1::Operation::GET && stored.contains(operation.item())) {
        result.set_integer_value(stored.at(operation.item()));
      }
      if (!result.is_scan()) continue;
      for (const Row& row : scan_model(
               stored, {operation.item(), operation.end_item(), operation.limit(), operation.reverse()})) {
        v1::Entry& entry = *result.add_entries();
        entry.set_item(row.item);
        entry.set_integer_value(row.value.integer);
      }
    }
    return Answers{answer};
  };
}

void run_random_step(std::mt19937& generator, InteractiveTransaction& transaction, Model& model) {
  const auto draw_item = [&] {
    return std::string(generator() % 3, static_cast<char>('a' + generator() % 6));
  };
  const std::string item = draw_item();
  const std::string end = generator() % 2 == 0 ? "" : std::max(item, draw_item());
  const ScanRange range{item, end, static_cast<uint32_t>(generator() % 5), generator() % 2 == 0};
  switch (generator() % 5) {
    case 0:
      transaction.put_integer("p", item, model[item] = 100);
      break;
    case 1:
      transaction.remove("p", item);
      model.erase(item);
      break;
    case 2:
      transaction.add("p", item, 7);
      transaction.add("q", item, 7);
      model[item] += 7;
      break;
    case 3:
      EXPECT_EQ(transaction.get("p", item),
                model.contains(item) ? Value::make_integer(model[item]) : Value());
      break;
    default:
      EXPECT_EQ(transaction.scan("p", range), scan_model(model, range));
  }
}

TEST(InteractiveTest, ReadsSeeEarlierWrites) {
  const Model stored = {{"", 1}, {"a", 2}, {"bb", 3}, {"c", 4}, {"d", 5}, {"dd", 6}, {"e", 7}, {"ff", 8}};
  FakeNode node(make_model_script(stored));
  Client client(make_options({node.get_address()}));
  for (unsigned seed = 0; seed < 100; ++seed) {
    const Result result = client.transact([&](InteractiveTransaction& transaction) {
      std::mt19937 generator(seed);
      Model model = stored;
      for (int step = 0; step < 20; ++step) run_random_step(generator, transaction, model);
    });
    ASSERT_TRUE(result.is_committed()) << "seed " << seed;
  }
}

TEST(InteractiveTest, OnlyDeletesWidenScan) {
  FakeNode node({make_read({0}), {kCommitted}});
  const auto write_and_scan = [](InteractiveTransaction& transaction) {
    transaction.put("p", "a", "value");
    transaction.add("p", "b", 1);
    transaction.remove("p", "c");
    transaction.scan("p", {.limit = 10});
  };
  EXPECT_TRUE(Client(make_options({node.get_address()})).transact(write_and_scan).is_committed());
  EXPECT_EQ(node.get_sends().at(0).operations(0).limit(), 11);
}

TEST(InteractiveTest, PagesOfAScanDoubleWhileTheirRowsAreDeleted) {
  Model stored;
  for (int index = 0; index < 400; ++index) stored[std::to_string(100 + index)] = index;
  FakeNode node(make_model_script(stored));
  const auto delete_and_scan = [](InteractiveTransaction& transaction) {
    for (int index = 0; index < 300; ++index) transaction.remove("p", std::to_string(100 + index));
    EXPECT_EQ(transaction.scan("p", {.limit = 1}).at(0).item, "400");
  };
  ASSERT_TRUE(Client(make_options({node.get_address()})).transact(delete_and_scan).is_committed());
  std::vector<uint64_t> limits;
  for (const v1::Transaction& send : node.get_sends()) {
    if (send.operations(0).kind() == v1::Operation::SCAN) limits.push_back(send.operations(0).limit());
  }
  EXPECT_THAT(limits, ElementsAre(65, 66, 132, 38));
}

TEST(InteractiveTest, ScansBetweenDeletesCheckEachRowOnce) {
  Model stored;
  for (int index = 0; index < 40; ++index) stored[std::to_string(100 + index)] = index;
  for (const bool is_reverse : {false, true}) {
    FakeNode node(make_model_script(stored));
    const auto take_rows = [&](InteractiveTransaction& transaction) {
      for (const Row& expected : scan_model(stored, {.limit = 30, .is_reverse = is_reverse})) {
        EXPECT_THAT(transaction.scan("p", {.limit = 1, .is_reverse = is_reverse}), ElementsAre(expected));
        transaction.remove("p", expected.item);
      }
    };
    ASSERT_TRUE(Client(make_options({node.get_address()})).transact(take_rows).is_committed());
    const v1::Transaction commit = node.get_sends().back();
    int checked_row_count = 0;
    for (const v1::Operation& operation : commit.operations())
      checked_row_count += operation.expected_entries_size();
    EXPECT_EQ(checked_row_count, 30);
  }
}

TEST(InteractiveTest, WideScansBetweenSingleDeletesShareTheirPages) {
  Model stored;
  for (int index = 1000; index < 1400; ++index) stored[std::to_string(index)] = index;
  FakeNode node(make_model_script(stored));
  const auto take_rows = [](InteractiveTransaction& transaction) {
    for (int index = 1000; index < 1200; ++index) {
      const std::vector<Row> rows = transaction.scan("p", {.limit = 100});
      ASSERT_EQ(rows.at(99).item, std::to_string(index + 99));
      transaction.remove("p", rows[0].item);
    }
  };
  ASSERT_TRUE(Client(make_options({node.get_address()})).transact(take_rows).is_committed());
  EXPECT_LE(node.get_sends().size(), 12U);
}

TEST(InteractiveTest, EmptyScanHasNoValue) {
  FakeNode node(make_model_script({}));
  const Result result = Client(make_options({node.get_address()})).execute(Transaction().scan("p"));
  EXPECT_THAT(result.get_rows(0), testing::IsEmpty());
  EXPECT_THROW(static_cast<void>(result.get_value(0)), std::out_of_range);
}

TEST(InteractiveTest, CommitChecksInOrderOfReadsAndNamesIdPartition) {
  FakeNode node(make_model_script({}));
  const Result result =
      Client(make_options({node.get_address()})).transact([](InteractiveTransaction& transaction) {
        transaction.prefetch("alice", "balance");
        transaction.scan("zoe");
        transaction.get("bob", "balance");
        transaction.get("alice", "balance");
        transaction.get("bob", "balance");
        transaction.remove("carol", "balance");
      });
  const v1::Transaction commit = node.get_sends().back();
  std::vector<std::string> partitions;
  for (const v1::Operation& operation : commit.operations()) partitions.push_back(operation.partition());
  EXPECT_THAT(partitions, ElementsAre("zoe", "bob", "alice", "carol"));
  EXPECT_TRUE(result.is_committed());
  EXPECT_EQ(result.id_partition, "zoe");
}

TEST(InteractiveTest, ScanWithoutLimitReadsAndChecksWholeRange) {
  Model stored;
  for (int index = 0; index < 1500; ++index) stored[std::to_string(index)] = index;
  FakeNode node(make_model_script(stored));
  const auto body = [](InteractiveTransaction& transaction) {
    EXPECT_EQ(transaction.scan("p").size(), 1500);
  };
  EXPECT_TRUE(Client(make_options({node.get_address()})).transact(body).is_committed());
  const v1::Operation check = node.get_sends().at(1).operations(0);
  EXPECT_EQ(check.limit(), 0);
  EXPECT_EQ(check.expected_entries_size(), 1500);
}

TEST(InteractiveTest, ScanContinuesPastDeletedRowsAtMaximumLimit) {
  Model stored;
  for (int index = 100'000; index < 110'010; ++index) stored[std::to_string(index)] = index;
  FakeNode node(make_model_script(stored));
  const Result result =
      Client(make_options({node.get_address()})).transact([&](InteractiveTransaction& transaction) {
        transaction.remove("p", "105000");
        stored.erase("105000");
        for (const bool is_reverse : {false, true}) {
          const ScanRange range{.limit = 10'000, .is_reverse = is_reverse};
          EXPECT_EQ(transaction.scan("p", range), scan_model(stored, range));
        }
      });
  EXPECT_TRUE(result.is_committed());
  EXPECT_EQ(node.get_sends().back().operations(3).kind(), v1::Operation::CHECK_RANGE);
}

}  // namespace
}  // namespace tideline::client
