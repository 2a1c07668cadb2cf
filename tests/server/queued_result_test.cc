// The answers that wait for a front-end thread which does not run.
#include "model/transaction.h"
#include "server/runtime/node_runtime.h"
#include "server/test_client.h"
#include "server/topology/topology_changer.h"

namespace tideline {
namespace {

// Node 0 has no front end, so nothing releases the results that it queues.
class QueuedResultTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(runtime_.start_node().ok());
    for (const NodeId node : {1, 2}) cluster_.start_node(node);
    // It reads the incarnation of the cluster, without which the node does not serve.
    const TopologyChanger changer(runtime_);
    ASSERT_TRUE(wait_until([&] { return runtime_.get_state() == NodeState::kServing; }));
  }
  void TearDown() override { runtime_.drain_and_stop_workers(); }

  // Returns the cause of the final answer.
  Cause execute_get(std::string_view partition, std::string_view item) {
    const ShardId shard = runtime_.get_topology().find_shard(partition);
    SendBatch batch;
    append_encoded(batch.sends, SendHeader{.origin = shard, .needs_provisional = true});
    append_delimited(batch.sends, Transaction{.operations = {{OperationKind::kGet, partition, item}}});
    runtime_.get_worker(runtime_.get_worker_index(shard)).post_sends(std::move(batch));
    EXPECT_TRUE(wait_until([&] { return count_queued_answers(); }));
    return final_cause_;
  }

  // Returns true if one of them is final.
  bool count_queued_answers() {
    std::vector<AnswerBatch> batches;
    runtime_.get_answer_queue(0).pop_all(batches);
    Answer answer;
    for (const AnswerBatch& batch : batches) {
      for (Decoder decoder(batch.answers.get_view()); !decoder.is_empty() && decoder.read(answer);)
        queued_result_bytes_ += answer.verdict.results.size();
    }
    final_cause_ = answer.verdict.cause;
    return answer.is_final;
  }

  TestCluster cluster_;
  NodeRuntime runtime_{cluster_.get_config(), {}};
  size_t queued_result_bytes_ = 0;
  Cause final_cause_ = Cause::kNone;
};

TEST_F(QueuedResultTest, ResultsBeyondTheLimitAreDroppedAndEverySendIsAnswered) {
  constexpr size_t kValueBytes = kMaxValueBytes - 1024;
  const v1::Transaction put = make_put("b/large", std::string(kValueBytes, 'v'));
  const auto channel = cluster_.connect_to_node(1);
  ASSERT_TRUE(wait_until([&] { return try_execute(channel, make_get("b/large")).ok(); }));
  ASSERT_EQ(execute_transaction(channel, put).outcome(), v1::COMMITTED);
  const size_t limit_bytes = runtime_.get_options().limits.node_buffer_bytes;
  ASSERT_TRUE(wait_until([&] {
    const Cause cause = execute_get("b/large", put.operations(0).item());
    return queued_result_bytes_ >= (cause == Cause::kResultMemory ? limit_bytes : 2 * limit_bytes);
  }));
  EXPECT_LT(queued_result_bytes_, limit_bytes + kMaxValueBytes);
  EXPECT_TRUE(wait_until([&] { return execute_get("b/large", "absent") == Cause::kNone; }));
}

TEST(QueuedResultLimitTest, SmallestLimitAdmitsBothAnswersOfTheLargestRead) {
  QueuedResultLimit limit(0);
  const std::string results(kMaxResultBytes, 'r');
  const Answer provisional_answer{.verdict = {.results = results}};
  const Answer final_answer{.is_final = true, .verdict = {.results = results}};
  for (int round = 0; round < 2; ++round) {
    EXPECT_TRUE(limit.reserve_results(provisional_answer));
    EXPECT_FALSE(limit.reserve_results(provisional_answer));
    EXPECT_TRUE(limit.reserve_results(final_answer));
    EXPECT_FALSE(limit.reserve_results(final_answer));
    limit.release_results(provisional_answer);
    limit.release_results(final_answer);
  }
}

}  // namespace
}  // namespace tideline
