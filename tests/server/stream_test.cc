// ExecuteStream, admission control and the bounds on slow clients.
#include <thread>

#include "model/limits.h"
#include "protocol/messaging/leader_router.h"
#include "protocol/timeouts.h"
#include "server/answer_token.h"
#include "server/test_client.h"

namespace tideline {
namespace {

using testing::HasSubstr;

v1::ExecuteBatch make_put_batch(int count) {
  return make_batch(count, [](uint64_t tag) { return make_put(std::to_string(tag), "value", tag); });
}

int count_outcomes(const TestStream& stream, v1::Outcome outcome) {
  return static_cast<int>(std::ranges::count(
      stream.answers, outcome, [](const auto& entry) { return entry.second.back().outcome(); }));
}

uint64_t get_counter(const TestCluster& cluster, const std::string& name) {
  return cluster.get_status(0).counters().at(name);
}

// gRPC then buffers little on behalf of a client that does not read.
std::shared_ptr<grpc::Channel> connect_with_small_window(const TestCluster& cluster) {
  grpc::ChannelArguments arguments;
  arguments.SetInt(GRPC_ARG_HTTP2_BDP_PROBE, 0);
  return cluster.connect_to_node(0, CertificateRole::kClient, arguments);
}

TEST(StreamTest, GivesEachSendOneFinalAnswerAfterItsProvisionalOne) {
  TestCluster cluster;
  cluster.start_all_nodes();
  constexpr int kCount = 3000;
  TestStream stream(cluster.connect_to_node(0));
  v1::ExecuteBatch batch = make_put_batch(kCount);
  for (v1::Transaction& transaction : *batch.mutable_transactions())
    transaction.set_final_only(transaction.tag() % 2 == 1);
  ASSERT_TRUE(stream.write_batch({}) && stream.write_batch(batch));
  ASSERT_TRUE(stream.finish_call().ok());

  ASSERT_EQ(stream.answers.size(), kCount);
  int provisional_count = 0;
  for (const auto& [tag, answers] : stream.answers) {
    ASSERT_LE(answers.size(), tag % 2 == 1 ? 1 : 2);
    EXPECT_FALSE(answers.back().provisional());
    if (answers.size() == 1) continue;
    ++provisional_count;
    EXPECT_THAT(answers.front(),
                EqualsText("outcome: COMMITTED provisional: true tag: " + std::to_string(tag)));
  }
  EXPECT_GT(provisional_count, 0);
}

TEST(StreamTest, MalformedTransactionDoesNotAffectTheOthers) {
  TestCluster cluster;
  cluster.start_all_nodes();
  execute_transaction(cluster.connect_to_node(0), make_put("b/1", "value"));
  TestStream stream(cluster.connect_to_node(0));
  stream.write_batch(parse_text<v1::ExecuteBatch>(R"(
      transactions { tag: 1 operations { kind: DELETE partition: "b/1" } }
      transactions { tag: 2 operations { kind: GET partition: "b/1" item: "item" } })"));
  stream.write_batch(parse_text<v1::ExecuteBatch>(R"(
      transactions { tag: 3 operations { kind: LOOK_UP partition: "b/1" item: "put-0" } })"));
  ASSERT_TRUE(stream.finish_call().ok());
  EXPECT_THAT(stream.answers[1],
              testing::ElementsAre(EqualsText(
                  R"(tag: 1 outcome: INVALID error_message: "operation 0: a write requires a request_id")")));
  EXPECT_THAT(strip_token(stream.answers.at(2).back()),
              EqualsText(R"(tag: 2 outcome: COMMITTED results { bytes_value: "value" })"));
  EXPECT_EQ(stream.answers.at(3).back().outcome(), v1::COMMITTED);
  EXPECT_EQ(get_counter(cluster, "invalid_requests"), 1);
}

TEST(StreamTest, OversizedBatchEndsTheStreamAfterEarlierAnswers) {
  TestCluster cluster;
  cluster.start_all_nodes();
  TestStream stream(cluster.connect_to_node(0));
  stream.write_batch(make_put_batch(10));
  stream.write_batch(make_batch(kMaxBatchTransactionCount + 1, [](uint64_t) { return v1::Transaction(); }));
  const grpc::Status status = stream.read_until_end();
  EXPECT_EQ(status.error_code(), grpc::StatusCode::INVALID_ARGUMENT);
  EXPECT_THAT(status.error_message(), HasSubstr("more than 65536 transactions"));
  EXPECT_EQ(stream.answers.size(), 10);
  EXPECT_EQ(count_outcomes(stream, v1::INVALID), 0);
}

TEST(StreamTest, StreamLimitDelaysSendsWithoutRefusingThem) {
  // The node's limit would refuse a fifth concurrent send.
  TestCluster cluster(
      {.limits = {.stream_in_flight = {4, 1 << 20}, .node_in_flight = {4, 1 << 20}}, .frontend_threads = 1});
  cluster.start_all_nodes();
  TestStream stream(cluster.connect_to_node(0));
  stream.write_batch(make_put_batch(100));
  ASSERT_TRUE(stream.finish_call().ok());
  EXPECT_EQ(stream.answers.size(), 100);
  EXPECT_EQ(get_counter(cluster, "admission_refusals"), 0);
}

TEST(StreamTest, NodeLimitRefusesTheExcessWithARetryHint) {
  TestCluster cluster({.limits = {.node_in_flight = {8, 1 << 20}}, .frontend_threads = 1});
  cluster.start_all_nodes();
  const auto channel = cluster.connect_to_node(0);
  v1::ExecuteBatch batch = make_put_batch(100);
  batch.mutable_transactions(99)->set_age(123);
  TestStream stream(channel);
  stream.write_batch(batch);
  ASSERT_TRUE(stream.finish_call().ok());
  EXPECT_EQ(get_counter(cluster, "admission_refusals"), 92);
  EXPECT_THAT(stream.answers[99],
              testing::ElementsAre(
                  EqualsText("tag: 99 outcome: ABORTED abort_reason: OVERLOADED age: 123 retry_after_ms: 50 "
                             "cause: CAUSE_REQUEST_MEMORY")));
  EXPECT_EQ(fetch_metric(cluster, 0, R"(aborted_sends_total{cause="request_memory"})"), 92);
  EXPECT_THAT(strip_token(execute_transaction(channel, make_get("99"))),
              EqualsText("outcome: COMMITTED results {}"));
}

TEST(StreamTest, SendsThatALeaderlessShardNoLongerHoldsGetTheHoldAsTheirRetryHint) {
  TestCluster cluster({.election_timeout = ProtocolOptions().election_timeout});
  for (NodeId node = 0; node < TestCluster::kNodeCount; ++node) cluster.start_node(node);
  ASSERT_TRUE(wait_until([&] { return cluster.get_status(0).state() == v1::NodeStatus::SERVING; }));
  for (const NodeId node : {1, 2}) cluster.stop_node(node);
  ASSERT_TRUE(
      wait_until([&] { return cluster.get_status(0).outage() == v1::NodeStatus::NO_SHARD_AVAILABLE; }));
  const auto get_max_retry_hint = [&](int send_count) {
    TestStream stream(cluster.connect_to_node(0));
    stream.write_batch(make_batch(send_count, [](uint64_t tag) {
      v1::Transaction transaction = make_put("a/1", "value", tag);
      // With this, the node draws a backoff of its own.
      transaction.set_resend_timeout_ms(1);
      return transaction;
    }));
    EXPECT_TRUE(stream.finish_call().ok());
    uint32_t max_retry_after_ms = 0;
    for (const auto& [tag, answers] : stream.answers)
      max_retry_after_ms = std::max(max_retry_after_ms, answers.back().retry_after_ms());
    return std::chrono::milliseconds(max_retry_after_ms);
  };
  const Duration hold_timeout = Timeouts(cluster.get_config().protocol).message_hold;
  EXPECT_LT(get_max_retry_hint(1), hold_timeout);
  EXPECT_GE(get_max_retry_hint(2 * LeaderRouter::kMaxHeldCountAfterTimeout), hold_timeout);
}

TEST(StreamTest, LargeRequestsForOneShardDoNotBlockOtherRequests) {
  constexpr size_t kValueBytes = 64 << 10;
  TestCluster cluster({.limits = {.large_request_bytes = kValueBytes}});
  cluster.start_all_nodes();
  TestStream stream(cluster.connect_to_node(0));
  stream.write_batch(make_batch(4, [&](uint64_t tag) {
    return make_put(tag == 2 ? "b/1" : "a/1", std::string(tag == 3 ? 1 : kValueBytes, 'v'), tag);
  }));
  ASSERT_TRUE(stream.finish_call().ok());
  EXPECT_EQ(stream.answers.at(1).back().abort_reason(), v1::OVERLOADED);
  EXPECT_EQ(get_counter(cluster, "admission_refusals"), 1);
}

TEST(StreamTest, EndOfACallCancelsItsReadsButNotItsWrites) {
  TestCluster cluster({.limits = {.drain_timeout = Duration(0)}});
  // The first start needs a send of its own.
  cluster.start_all_nodes();
  cluster.stop_all_nodes();
  // No send starts, and none times out.
  cluster.get_config().protocol.queue_limits = {
      .cost_per_iteration = 0, .burst_delay = kTestTimeout, .timeout = kTestTimeout};
  cluster.get_config().protocol.send_timeout = kTestTimeout;
  cluster.start_all_nodes();
  const auto channel = cluster.connect_to_node(0);
  const auto count_cancellations = [&] {
    return fetch_metric(cluster, 0, R"(aborted_sends_total{cause="cancelled"})");
  };
  TestStream stream(channel);
  stream.write_batch(make_batch(
      20, [](uint64_t tag) { return tag % 2 == 0 ? make_get("a/1", tag) : make_put("a/1", "value", tag); }));
  ASSERT_TRUE(wait_until([&] { return get_counter(cluster, "sends") == 20; }));
  stream.cancel_call();
  ASSERT_TRUE(wait_until([&] { return count_cancellations() >= 10; }));

  grpc::ClientContext context;
  context.set_deadline(std::chrono::system_clock::now() + std::chrono::seconds(1));
  v1::Answer answer;
  EXPECT_EQ(v1::Tideline::NewStub(channel)->Execute(&context, make_get("a/1"), &answer).error_code(),
            grpc::StatusCode::DEADLINE_EXCEEDED);
  ASSERT_TRUE(wait_until([&] { return count_cancellations() >= 11; }));
  EXPECT_EQ(count_cancellations(), 11);
  EXPECT_EQ(cluster.get_status(0).pending_send_count(), 10);
}

TEST(StreamTest, RefusesStreamsPastTheLimit) {
  TestCluster cluster({.limits = {.max_stream_count = 1}});
  cluster.start_all_nodes();
  const auto channel = cluster.connect_to_node(0);
  TestStream first(channel);
  first.wait_until_accepted();
  EXPECT_EQ(fetch_metric(cluster, 0, "client_streams"), 1);
  EXPECT_EQ(fetch_metric(cluster, 0, "client_stream_limit"), 1);
  EXPECT_EQ(TestStream(channel).finish_call().error_code(), grpc::StatusCode::RESOURCE_EXHAUSTED);
  first.write_batch(make_put_batch(1000));
  first.cancel_call();
  EXPECT_TRUE(wait_until([&] { return TestStream(channel).finish_call().ok(); }));
}

TEST(StreamTest, ClientThatDoesNotReadIsPausedAndThenCancelled) {
  // With a real clock, a late first answer would mark the reads as stalled, and those are not paced.
  std::atomic<Time> now;
  const ServerLimits limits{.stream_in_flight = {1000, 4 << 20},
                            .read_timeout_clock = [&] { return now.load(); }};
  TestCluster cluster({.limits = limits});
  cluster.start_all_nodes();
  execute_transaction(cluster.connect_to_node(0), make_put("a/large", std::string(kMaxValueBytes, 'v')));
  TestStream stream(connect_with_small_window(cluster));
  // The results of this batch would take 10 GiB.
  stream.write_batch(make_batch(10'000, [](uint64_t tag) { return make_get("a/large", tag); }));
  ASSERT_TRUE(wait_until(
      [&] { return fetch_metric(cluster, 0, "client_buffer_bytes") >= limits.stream_pause_bytes; }));
  EXPECT_EQ(get_counter(cluster, "write_timeouts"), 0);
  ASSERT_TRUE(wait_until([&] {
    now = now.load() + limits.write_timeout;
    return get_counter(cluster, "write_timeouts") == 1;
  }));
  EXPECT_LT(get_counter(cluster, "sends"), 100);
  EXPECT_EQ(stream.read_until_end().error_code(), grpc::StatusCode::CANCELLED);
  EXPECT_EQ(execute_transaction(cluster.connect_to_node(0), make_get("a/large")).outcome(), v1::COMMITTED);
}

TEST(StreamTest, StreamIsPausedWhileItsUnconfirmedResultsFillThePool) {
  // This window admits 16 reads before the first answer. The clock keeps them from counting as stalled.
  TestCluster cluster(
      {.limits = {.stream_in_flight = {1000, 4 << 20}, .read_timeout_clock = [] { return Time(); }}});
  cluster.start_all_nodes();
  execute_transaction(cluster.connect_to_node(0), make_put("a/large", std::string(kMaxValueBytes, 'v')));
  TestStream stream(cluster.connect_to_node(0));
  stream.wait_until_accepted();
  // Without followers, the leader executes reads but confirms none.
  cluster.stop_node(1);
  cluster.stop_node(2);
  stream.write_batch(make_batch(10'000, [](uint64_t tag) { return make_get("a/large", tag); }));
  const std::jthread reader([&] { stream.read_until_end(); });
  const auto count_refusals = [&] {
    return fetch_metric(cluster, 0, R"(aborted_sends_total{cause="result_memory"})");
  };
  EXPECT_TRUE(wait_until([&] { return count_refusals() > 0; }));
  std::this_thread::sleep_for(std::chrono::milliseconds(500));
  EXPECT_LT(count_refusals(), 100);
  stream.cancel_call();
}

TEST(StreamTest, ResultsPastTheBufferLimitAreReplacedByARequestToResend) {
  // With this budget, no other limit applies.
  TestCluster cluster({.limits = {.stream_buffer_bytes = 2 << 20}, .memory_budget_bytes = uint64_t{8} << 30});
  cluster.start_all_nodes();
  const auto channel = cluster.connect_to_node(0);
  execute_transaction(channel, make_put("a/large", std::string(kMaxValueBytes, 'v')));
  // Odd tags also write, so they must never be reported as aborted.
  const v1::ExecuteBatch batch = make_batch(16, [](uint64_t tag) {
    v1::Transaction transaction = tag % 2 == 1 ? make_put("a/large", "", tag) : make_get("a/large", tag);
    transaction.mutable_operations(0)->set_item("other");
    *transaction.add_operations() = make_get("a/large").operations(0);
    return transaction;
  });
  TestStream stream(connect_with_small_window(cluster));
  stream.write_batch(batch);
  ASSERT_TRUE(wait_until([&] { return get_counter(cluster, "commits") >= 17; }));
  ASSERT_TRUE(stream.finish_call().ok());

  EXPECT_GT(count_outcomes(stream, v1::ABORTED), 0);
  EXPECT_GT(count_outcomes(stream, v1::UNKNOWN), 0);
  for (const auto& [tag, answers] : stream.answers) {
    EXPECT_NE(answers.back().outcome(), tag % 2 == 1 ? v1::ABORTED : v1::UNKNOWN);
    if (answers.back().outcome() != v1::UNKNOWN) continue;
    const v1::Answer resend = execute_transaction(channel, batch.transactions(static_cast<int>(tag)));
    EXPECT_TRUE(resend.duplicate());
    EXPECT_EQ(resend.results(0).bytes_value().size(), kMaxValueBytes);
  }
}

TEST(StreamTest, ConcurrentClientsOfAllNodesLoseNoUpdate) {
  TestCluster cluster;
  cluster.start_all_nodes();
  constexpr int kClientCount = 6;
  constexpr int kAddCount = 500;
  std::vector<std::jthread> clients;
  for (int client = 0; client < kClientCount; ++client) {
    clients.emplace_back([&cluster, client] {
      const v1::ExecuteBatch batch = make_batch(kAddCount, [client](uint64_t tag) {
        auto transaction = parse_text<v1::Transaction>(R"(
            operations { kind: ADD partition: "a/payer" item: "item" amount: -1 }
            operations { kind: ADD partition: "c/payee" item: "item" amount: 1 })");
        transaction.set_tag(tag);
        transaction.set_request_id(std::to_string(client) + "-" + std::to_string(tag));
        return transaction;
      });
      const auto channel = cluster.connect_to_node(client % TestCluster::kNodeCount);
      TestStream stream(channel);
      stream.write_batch(batch);
      EXPECT_TRUE(stream.finish_call().ok());
      for (const v1::Transaction& transaction : batch.transactions()) {
        if (stream.answers.at(transaction.tag()).back().outcome() != v1::COMMITTED)
          execute_transaction(channel, transaction);
      }
    });
  }
  clients.clear();
  const auto channel = cluster.connect_to_node(1);
  EXPECT_EQ(execute_transaction(channel, make_get("a/payer")).results(0).integer_value(),
            -kClientCount * kAddCount);
  EXPECT_EQ(execute_transaction(channel, make_get("c/payee")).results(0).integer_value(),
            kClientCount * kAddCount);
}

}  // namespace
}  // namespace tideline
