// The outcome of requests on one node.
#include "client/test_support.h"

namespace tideline::client {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

const v1::Answer kCommitted = make_answer(v1::COMMITTED);
const v1::Answer kProvisional = make_answer(v1::COMMITTED, true);
const v1::Answer kUnknown = make_answer(v1::UNKNOWN);

TEST(RetryTest, ReturnsReadsAndStamp) {
  v1::Answer answer = kCommitted;
  answer.set_stamp("stamp");
  answer.add_results()->set_integer_value(-5);
  v1::Result& scan = *answer.add_results();
  scan.set_operation_index(2);
  scan.set_is_scan(true);
  scan.add_entries()->set_bytes_value("");
  FakeNode node({Answers{answer}});
  const Result result = Client(make_options({node.get_address()})).execute(make_write());
  EXPECT_EQ(result.get_value(0), Value::make_integer(-5));
  EXPECT_THAT(result.get_rows(2), ElementsAre(Row{"", Value::make_bytes("")}));
  EXPECT_THROW(result.get_value(1), std::out_of_range);
  EXPECT_EQ(result.stamp, "stamp");
  EXPECT_EQ(result.request_id, node.get_sends().at(0).request_id());
}

TEST(RetryTest, IdConflictHasStoredResultAndIsNoFailure) {
  v1::Answer conflict = make_answer(v1::ID_CONFLICT);
  *conflict.mutable_stored_answer() = kCommitted;
  conflict.mutable_stored_answer()->set_stamp("stamp");
  conflict.mutable_stored_answer()->add_results()->set_integer_value(5);
  FakeNode node({Answers{conflict}, Answers{kUnknown}, Answers{make_rejection(0)}});
  Client client(make_options({node.get_address()}));
  const Result result = client.execute(make_write(), {.request_id = "id"});
  EXPECT_EQ(result.outcome, Outcome::kIdConflict);
  EXPECT_FALSE(result.is_committed() || result.is_failed());
  ASSERT_NE(result.stored_result, nullptr);
  EXPECT_EQ(result.stored_result->stamp, "stamp");
  EXPECT_EQ(result.stored_result->get_value(0).integer, 5);
  const Result unknown = client.execute(make_write(), {.allow_resend = false});
  EXPECT_FALSE(unknown.is_committed() || unknown.is_failed());
  EXPECT_EQ(unknown.stored_result, nullptr);
  EXPECT_TRUE(client.execute(make_write()).is_failed());
}

TEST(RetryTest, SendsIdPartitionOnlyIfSet) {
  FakeNode node;
  Client client(make_options({node.get_address()}));
  EXPECT_EQ(client.execute(make_write()).id_partition, "alice");
  // The operations are inline, copied from the heap, and shared with gRPC.
  for (const size_t value_size : {1, 1000, 100'000}) {
    const std::string value(value_size, 'v');
    EXPECT_EQ(client.execute(Transaction().put("p", "i", value), {.id_partition = "orders"}).id_partition,
              "orders");
    EXPECT_EQ(node.get_sends().back().id_partition(), "orders");
    EXPECT_TRUE(node.get_sends().back().operations(0).bytes_value() == value);
  }
  EXPECT_EQ(node.get_sends().front().id_partition(), "");
  EXPECT_EQ(client.execute(make_write(), {.id_partition = std::string(1025, 'p')}).to_string(),
            "invalid: id_partition has 1025 bytes; the limit is 1024");
}

TEST(RetryTest, ReportsTheAttemptsThatTheNodeRepeats) {
  v1::Answer revocation = make_abort(v1::ROLLED_BACK);
  revocation.set_provisional(true);
  FakeNode node({Answers{kProvisional, revocation, revocation, kProvisional, kCommitted}});
  CallbackLog log;
  Client client(make_options({node.get_address()}));
  client.submit(make_write(), log.make_callbacks());
  const RequestCounts counts = log.wait_for_result().counts;
  EXPECT_THAT(log.events, ElementsAre("provisional committed", "rollback", "provisional committed"));
  EXPECT_EQ(std::tuple(counts.send_count, counts.abort_count, counts.rollback_count), std::tuple(3U, 2U, 1U));
  ASSERT_EQ(node.get_sends().size(), 1);
  EXPECT_THAT(node.get_sends()[0].resend_timeout_ms(), testing::AllOf(testing::Gt(0), testing::Le(45'000)));
  EXPECT_TRUE(client.execute(make_write(), {.allow_resend = false}).is_committed());
  EXPECT_EQ(node.get_sends().at(1).resend_timeout_ms(), 0);
}

TEST(RetryTest, TimeoutDuringAnAttemptOfTheNodeIsUnknown) {
  FakeNode node({Answers{kCommitted}, Answers{make_answer(v1::ABORTED, true)}});
  Client client(make_options({node.get_address()}));
  ASSERT_TRUE(client.execute(make_write()).is_committed());
  EXPECT_EQ(client.execute(make_write(), {.timeout = 1s}).outcome, Outcome::kUnknown);
}

TEST(RetryTest, ResendsSameIdWithAgeAfterRetryHint) {
  FakeNode node({{make_abort(v1::OVERLOADED, 77, 200)}, {kUnknown}, {kCommitted}});
  Client client(make_options({node.get_address()}));
  const auto start_time = std::chrono::steady_clock::now();
  const Result result = client.execute(make_write());
  EXPECT_GE(std::chrono::steady_clock::now() - start_time, 200ms);
  EXPECT_TRUE(result.is_committed());
  EXPECT_EQ(result.counts.send_count, 3);
  EXPECT_EQ(result.counts.abort_count, 1);
  EXPECT_EQ(result.counts.refusal_count, 1);
  const auto sends = node.get_sends();
  EXPECT_EQ(sends.at(0).age(), 0);
  EXPECT_EQ(sends.at(2).age(), 77);
  EXPECT_EQ(sends.at(2).request_id(), sends.at(0).request_id());
}

TEST(RetryTest, ReportsTheReasonOfEveryAbortedSend) {
  FakeNode node({{make_abort(v1::OVERLOADED)}, {kUnknown}, {make_abort(v1::UNAVAILABLE)}, {kCommitted}});
  std::vector<AbortReason> reasons;
  ClientOptions options = make_options({node.get_address()});
  options.on_abort = [&](AbortReason reason) { reasons.push_back(reason); };
  EXPECT_TRUE(Client(options).execute(make_write()).is_committed());
  EXPECT_THAT(reasons, ElementsAre(AbortReason::kOverloaded, AbortReason::kUnavailable));
}

TEST(RetryTest, ReportsTheCauseOfEveryFailedSend) {
  v1::Answer timeout = kUnknown;
  timeout.set_cause(v1::CAUSE_SEND_TIMEOUT);
  v1::Answer refusal = make_abort(v1::OVERLOADED, 0, 3'600'000);
  refusal.set_cause(v1::CAUSE_DISK_FULL);
  FakeNode node({Answers{timeout}, Answers{refusal}});
  std::vector<Cause> causes;
  ClientOptions options = make_options({node.get_address()});
  options.on_failed_send = [&](Cause cause) { causes.push_back(cause); };
  const Result result = Client(options).execute(make_write());
  EXPECT_THAT(causes, ElementsAre(Cause::kSendTimeout, Cause::kDiskFull));
  EXPECT_EQ(result.cause, Cause::kDiskFull);
  EXPECT_THAT(result.to_string(), testing::HasSubstr("cause: disk_full"));
}

TEST(RetryTest, ReportsAbortedOnlyForGeneratedIdWhoseSendsAllAborted) {
  // The retry hint exceeds the timeout, so the request ends with this answer.
  const v1::Answer last_abort = make_abort(v1::OVERLOADED, 0, 3'600'000);
  const auto execute_write = [&](const v1::Answer& first_answer, std::string_view request_id) {
    FakeNode node({Answers{first_answer}, Answers{last_abort}});
    return Client(make_options({node.get_address()})).execute(make_write(), {.request_id = request_id});
  };
  EXPECT_EQ(execute_write(make_abort(v1::CONFLICT), "").outcome, Outcome::kAborted);
  EXPECT_EQ(execute_write(make_abort(v1::CONFLICT), "chosen").outcome, Outcome::kUnknown);
  const Result result = execute_write(kUnknown, "");
  EXPECT_EQ(result.outcome, Outcome::kUnknown);
  EXPECT_EQ(result.id_partition, "alice");
}

TEST(RetryTest, HandsRefusalsToCallerBeyondResendBudget) {
  constexpr int kRequestCount = 1000;
  constexpr int kResendBudget = 100;
  // The long hint keeps the resent requests unfinished.
  const FakeNode node({{make_abort(v1::OVERLOADED, 0, 30'000)}});
  std::atomic<int> refused_count = 0;
  ClientOptions options = make_options({node.get_address()});
  options.resend_budget = kResendBudget;
  Client client(options);
  const auto count_refusal = [&](const Result& result) {
    EXPECT_EQ(result.outcome, Outcome::kAborted);
    EXPECT_EQ(result.abort_reason, AbortReason::kOverloaded);
    EXPECT_EQ(result.retry_after, 30s);
    refused_count += result.message.find("resend_budget") != std::string::npos;
  };
  // A task submits them all before the first answer.
  client.schedule_task({}, [&] {
    for (int count = 0; count < kRequestCount; ++count)
      client.submit(make_write(), {.on_final = count_refusal});
  });
  // The last 256 unfinished requests are exempt.
  ASSERT_TRUE(wait_until([&] { return refused_count >= kRequestCount - 256; }));
  EXPECT_EQ(client.look_up("alice", "id", {.allow_resend = false}).counts.refusal_count, 1);
  EXPECT_EQ(refused_count, kRequestCount - 256);
}

TEST(RetryTest, OverloadEndsRequestsThatWaitForSlowStream) {
  // The buffers of the connection hold less than half of these requests.
  constexpr int kPendingCount = 12'000;
  const Transaction write = Transaction().put("alice", "note", std::string(2000, 'x'));
  v1::Answer refusal = make_abort(v1::OVERLOADED, 0, 7);
  refusal.set_cause(v1::CAUSE_WORKER_QUEUE);
  int send_count = 0;
  FakeNode node(
      [&](const v1::Transaction&, size_t) { return Answers{++send_count % 100 == 0 ? refusal : kCommitted}; },
      /*records_sends=*/false);
  node.set_transfer_delay(200ms);
  std::atomic<bool> is_finished = false;
  Result unsent_result;
  std::function<void(const Result&)> submit_next;
  ClientOptions options = make_options({node.get_address()});
  options.resend_budget = 4000;
  options.failover_timeout = 60s;
  Client client(options);
  submit_next = [&](const Result& result) {
    if (is_finished) return;
    if (result.counts.send_count > 0) return client.submit(write, {.on_final = submit_next});
    unsent_result = result;
    is_finished = true;
  };
  for (int count = 0; count < kPendingCount; ++count) client.submit(write, {.on_final = submit_next});
  ASSERT_TRUE(wait_until([&] { return is_finished.load(); }));
  EXPECT_EQ(unsent_result.outcome, Outcome::kAborted);
  EXPECT_EQ(unsent_result.abort_reason, AbortReason::kOverloaded);
  EXPECT_EQ(unsent_result.cause, Cause::kWorkerQueue);
  EXPECT_EQ(unsent_result.retry_after, 7ms);
}

TEST(RetryTest, RequestsWaitInTheClientWhileRefusingNodeLagsBehindItsStream) {
  // The long hint keeps the requests unfinished.
  FakeNode node({{make_abort(v1::OVERLOADED, 0, 300'000)}});
  Client client({.endpoints = {node.get_address()}, .timeout = 600s, .failover_timeout = 600s});
  for (int count = 0; count < 300; ++count) client.submit(make_write(), {});
  ASSERT_TRUE(wait_until([&] { return node.get_sends().size() == 300; }));
  // The node reads half as fast as single requests arrive. Only those that wait in the client share a batch.
  node.set_transfer_delay(100ms);
  const auto count_batched_sends = [&] {
    const auto send_count = std::ssize(node.get_sends());
    return send_count - static_cast<ptrdiff_t>(node.get_batch_count());
  };
  const ptrdiff_t initial_count = count_batched_sends();
  EXPECT_TRUE(wait_until([&] {
    client.submit(make_write(), {});
    std::this_thread::sleep_for(50ms);
    return count_batched_sends() >= initial_count + 10;
  }));
}

TEST(RetryTest, AbortedLookUpIsUnknown) {
  FakeNode node({Answers{make_abort(v1::UNAVAILABLE)}, Answers{make_answer(v1::NOT_FOUND)}});
  Client client(make_options({node.get_address()}));
  EXPECT_EQ(client.look_up("alice", "id", {.allow_resend = false}).outcome, Outcome::kUnknown);
  EXPECT_THAT(client.look_up("alice", "id").to_string(), HasSubstr("unknown: no outcome is stored"));
}

TEST(RetryTest, DoesNotResendSettledRequests) {
  v1::Answer invalid = make_answer(v1::INVALID);
  invalid.set_error_message("partition is empty");
  FakeNode node({{make_rejection(3, v1::BELOW_MIN)}, {make_answer(v1::ID_CONFLICT)}, {invalid}});
  Client client(make_options({node.get_address()}));
  EXPECT_EQ(client.execute(make_write()).to_string(), "rejected: operation 3: result below min");
  EXPECT_EQ(client.execute(make_write()).outcome, Outcome::kIdConflict);
  EXPECT_EQ(client.execute(make_write()).to_string(), "invalid: partition is empty");
  EXPECT_EQ(node.get_sends().size(), 3);
}

TEST(RetryTest, ReportsEveryWithdrawnProvisionalAnswer) {
  FakeNode node({{kProvisional, make_abort(v1::ROLLED_BACK)},
                 {kProvisional, kUnknown},
                 {kProvisional, make_rejection(0)}});
  CallbackLog log;
  Client client(make_options({node.get_address()}));
  client.submit(make_write(), log.make_callbacks());
  const Result result = log.wait_for_result();
  EXPECT_EQ(result.outcome, Outcome::kRejected);
  EXPECT_EQ(result.counts.rollback_count, 3);
  EXPECT_THAT(log.events, ElementsAre("provisional committed", "rollback", "provisional committed",
                                      "rollback", "provisional committed", "rollback"));
}

TEST(RetryTest, ConfirmedProvisionalAnswerIsNotWithdrawn) {
  FakeNode node({Answers{kProvisional, kCommitted}});
  CallbackLog log;
  Client client(make_options({node.get_address()}));
  client.submit(make_write(), log.make_callbacks());
  EXPECT_TRUE(log.wait_for_result().is_committed());
  EXPECT_THAT(log.events, ElementsAre("provisional committed"));
}

TEST(RetryTest, TimeoutAfterProvisionalAnswerIsUnknown) {
  FakeNode node({Answers{kCommitted}, Answers{kProvisional}});
  CallbackLog log;
  Client client(make_options({node.get_address()}));
  ASSERT_TRUE(client.execute(make_write()).is_committed());
  client.submit(make_write(), log.make_callbacks(), {.timeout = 2s});
  EXPECT_EQ(log.wait_for_result().outcome, Outcome::kUnknown);
  EXPECT_THAT(log.events, ElementsAre("provisional committed", "rollback"));
}

TEST(RetryTest, DisabledResendsSendOnce) {
  FakeNode node;
  node.set_mode(FakeNode::Mode::kBreakingStreams);
  const Result result =
      Client(make_options({node.get_address()})).execute(make_write(), {.allow_resend = false});
  EXPECT_EQ(result.outcome, Outcome::kUnknown);
  EXPECT_EQ(node.get_sends().size(), 1);
}

TEST(RetryTest, DeniedCallIsInvalid) {
  FakeNode node;
  node.set_mode(FakeNode::Mode::kDenying);
  EXPECT_EQ(Client(make_options({node.get_address()})).execute(make_write()).to_string(),
            "invalid: not authorized: the certificate lacks the role client");
}

TEST(RetryTest, DeniedCallWithTheCallersIdIsUnknown) {
  for (const bool is_connected : {false, true}) {
    FakeNode node;
    if (!is_connected) node.set_mode(FakeNode::Mode::kDenying);
    Client client(make_options({node.get_address()}));
    if (is_connected) {
      ASSERT_TRUE(client.execute(make_write(), {.request_id = "id"}).is_committed());
    }
    node.set_mode(FakeNode::Mode::kDenying);
    EXPECT_EQ(client.execute(make_write(), {.request_id = "id"}).to_string(),
              "unknown: not authorized: the certificate lacks the role client");
    EXPECT_EQ(client.look_up("p", "id").outcome, Outcome::kUnknown);
    const auto body = [](InteractiveTransaction& transaction) { transaction.put("p", "i", "v"); };
    EXPECT_EQ(client.transact(body, {.request_id = "id", .id_partition = "p"}).outcome, Outcome::kUnknown);
  }
}

TEST(RetryTest, OversizedRequestIsInvalidWithoutSend) {
  FakeNode node;
  Client client(make_options({node.get_address()}));
  EXPECT_EQ(client.execute(Transaction().put("p", "i", std::string(17 << 20, 'x'))).outcome,
            Outcome::kInvalid);
  EXPECT_EQ(client.execute(make_write(), {.request_id = std::string(256, 'x')}).outcome, Outcome::kInvalid);
  EXPECT_THAT(node.get_sends(), testing::IsEmpty());
}

TEST(ClientTest, BatchesRequestsOfManyThreadsWithinBounds) {
  FakeNode node;
  ClientOptions options = make_options({node.get_address()});
  options.max_pending_requests = 500;
  std::atomic<size_t> commit_count = 0;
  Client client(options);
  std::vector<std::jthread> threads;
  for (int index = 0; index < 4; ++index) {
    threads.emplace_back([&] {
      for (int count = 0; count < 5000; ++count) {
        client.submit(make_write(),
                      {.on_final = [&](const Result& result) { commit_count += result.is_committed(); }});
      }
    });
  }
  ASSERT_TRUE(wait_until([&] { return commit_count == 20'000; }));
  EXPECT_LT(node.get_batch_count(), 10'000);
}

TEST(ClientTest, SplitsBatchesAtMessageLimit) {
  FakeNode node;
  std::atomic<int> single_send_count = 0;
  Client client(make_options({node.get_address()}));
  const Transaction transaction = Transaction().put("p", "i", std::string(1 << 20, 'x'));
  for (int count = 0; count < 20; ++count) {
    client.submit(transaction, {.on_final = [&](const Result& result) {
                    single_send_count += result.counts.send_count == 1;
                  }});
  }
  EXPECT_TRUE(wait_until([&] { return single_send_count == 20; }));
}

TEST(ClientTest, SendsAndResendsValuesOfMixedSizesIntact) {
  FakeNode node([](const v1::Transaction& send, size_t) {
    return Answers{send.age() == 0 ? make_abort(v1::CONFLICT, 7) : make_answer(v1::COMMITTED)};
  });
  const std::vector<size_t> sizes = {1, 300, 100'000, 2, 8000, 8200, 9000, 3};
  const auto make_value = [](size_t size) { return std::string(size, static_cast<char>(size)); };
  std::atomic<size_t> commit_count = 0;
  Client client(make_options({node.get_address()}));
  for (const size_t size : sizes) {
    client.submit(Transaction().put("p", std::to_string(size), make_value(size)),
                  {.on_final = [&](const Result& result) { commit_count += result.is_committed(); }});
  }
  ASSERT_TRUE(wait_until([&] { return commit_count == sizes.size(); }));
  EXPECT_EQ(node.get_sends().size(), 2 * sizes.size());
  for (const v1::Transaction& send : node.get_sends()) {
    EXPECT_EQ(send.request_id().size(), 16);
    EXPECT_EQ(send.operations(0).bytes_value(), make_value(std::stoul(send.operations(0).item())));
  }
}

TEST(ClientTest, RefusesBeyondBoundAndEndsRequestsOnDestruction) {
  FakeNode node({Answers{}});
  ClientOptions options = make_options({node.get_address()});
  options.max_pending_requests = 1;
  CallbackLog log;
  {
    Client client(options);
    EXPECT_TRUE(client.try_submit(make_write(), log.make_callbacks()));
    EXPECT_FALSE(client.try_submit(make_write(), {}));
    ASSERT_TRUE(wait_until([&] { return node.get_sends().size() == 1; }));
  }
  EXPECT_EQ(log.wait_for_result().outcome, Outcome::kUnknown);
}

TEST(ClientTest, CallbackMaySubmitButNotBlock) {
  FakeNode node;
  ClientOptions options = make_options({node.get_address()});
  options.max_pending_requests = 1;
  CallbackLog log;
  Client client(options);
  client.submit(make_write(), {.on_final = [&](const Result&) {
                  EXPECT_THROW(static_cast<void>(client.execute(make_write())), std::logic_error);
                  client.submit(make_write(), log.make_callbacks());
                }});
  EXPECT_TRUE(log.wait_for_result().is_committed());
}

TEST(ClientTest, RunsTasksInOrderOfTimeAndNotEarly) {
  const FakeNode node;
  std::vector<int> order;
  std::promise<std::chrono::steady_clock::time_point> last_time;
  {
    Client client(make_options({node.get_address()}));
    const auto start = std::chrono::steady_clock::now();
    client.schedule_task(start + 1h, [&] { order.push_back(3); });
    client.schedule_task(start, [&] {
      client.schedule_task(start + 40ms, [&] {
        order.push_back(2);
        last_time.set_value(std::chrono::steady_clock::now());
      });
      client.schedule_task(start + 20ms, [&] { order.push_back(1); });
    });
    EXPECT_GE(last_time.get_future().get(), start + 40ms);
  }
  EXPECT_THAT(order, testing::ElementsAre(1, 2));
}

TEST(ClientTest, RefusesInvalidOptions) {
  EXPECT_THROW(Client({}), std::invalid_argument);
  EXPECT_THROW(Client(make_options({"127.0.0.1"})), std::invalid_argument);
  EXPECT_THROW(Client({.endpoints = {FakeNode().get_address()}, .tls = TlsOptions{}}), std::invalid_argument);
  EXPECT_THROW(Client({.endpoints = {FakeNode().get_address()},
                       .tls = TlsOptions{testing::TempDir() + "absent/ca.crt"}}),
               std::invalid_argument);
}

}  // namespace
}  // namespace tideline::client
