// The choice among endpoints.
#include "client/test_support.h"

namespace tideline::client {
namespace {

class FailoverTest : public testing::Test {
 protected:
  void SetUp() override { ASSERT_TRUE(wait_for_return()); }

  void expect_commit_on_second_node() {
    const Result result = client_.execute(make_write());
    EXPECT_TRUE(result.is_committed()) << result.to_string();
    ASSERT_THAT(second_node_.get_sends(), testing::Not(testing::IsEmpty()));
    EXPECT_EQ(second_node_.get_sends().back().request_id(), result.request_id);
  }

  bool wait_for_return() {
    return wait_until([&] {
      const Result result = client_.execute(make_write());
      const auto sends = first_node_.get_sends();
      return result.counts.send_count == 1 && !sends.empty() &&
             sends.back().request_id() == result.request_id;
    });
  }

  FakeNode first_node_;
  FakeNode second_node_;
  Client client_{make_options({first_node_.get_address(), second_node_.get_address()})};
};

TEST_F(FailoverTest, LeavesStoppedNodeAndReturns) {
  first_node_.stop_server();
  expect_commit_on_second_node();
  first_node_.start_server();
  EXPECT_TRUE(wait_for_return());
}

class FailoverModeTest : public FailoverTest, public testing::WithParamInterface<FakeNode::Mode> {};

TEST_P(FailoverModeTest, ResendsElsewhereAndReturns) {
  first_node_.set_mode(GetParam());
  expect_commit_on_second_node();
  EXPECT_EQ(first_node_.get_sends().back().request_id(), second_node_.get_sends().back().request_id());
  first_node_.set_mode(FakeNode::Mode::kServing);
  EXPECT_TRUE(wait_for_return());
}

INSTANTIATE_TEST_SUITE_P(Faults, FailoverModeTest,
                         testing::Values(FakeNode::Mode::kSilent, FakeNode::Mode::kCutOff,
                                         FakeNode::Mode::kBreakingStreams));

TEST(EndpointTest, ResendsGoBeforeNewerRequests) {
  constexpr auto kRetryAfter = 300ms;
  FakeNode node({{make_abort(v1::CONFLICT, 0, kRetryAfter.count())}, {make_answer(v1::COMMITTED)}});
  std::atomic<bool> is_aborted = false;
  ClientOptions options = make_options({node.get_address()});
  options.on_abort = [&](AbortReason) { is_aborted = true; };
  CallbackLog older;
  CallbackLog newer;
  Client client(options);
  client.submit(make_write(), older.make_callbacks());
  ASSERT_TRUE(wait_until([&] { return is_aborted.load(); }));
  node.stop_server();
  client.submit(make_write(), newer.make_callbacks());
  std::this_thread::sleep_for(2 * kRetryAfter);
  node.start_server();
  const Result result = older.wait_for_result();
  ASSERT_TRUE(newer.wait_for_result().is_committed());
  EXPECT_EQ(node.get_sends().at(1).request_id(), result.request_id);
}

TEST(EndpointTest, UnconfirmedRequestCausesNoFailoverWhileProbesConfirm) {
  FakeNode first_node({Answers{}});
  FakeNode second_node;
  ClientOptions options = make_options({first_node.get_address(), second_node.get_address()});
  options.failover_timeout = 3s;
  EXPECT_EQ(Client(options).execute(make_write(), {.timeout = 5s}).outcome, Outcome::kUnknown);
  EXPECT_THAT(second_node.get_sends(), testing::IsEmpty());
}

TEST(EndpointTest, ReturnToPreferredEndpointDoesNotResendUnconfirmedRequest) {
  FakeNode first_node;
  FakeNode second_node({Answers{}});
  first_node.stop_server();
  ClientOptions options = make_options({first_node.get_address(), second_node.get_address()});
  options.failover_timeout = 3s;
  const std::jthread starter([&] {
    EXPECT_TRUE(wait_until([&] { return !second_node.get_sends().empty(); }));
    first_node.start_server();
  });
  EXPECT_EQ(Client(options).execute(make_write(), {.timeout = 5s}).outcome, Outcome::kUnknown);
  EXPECT_THAT(first_node.get_sends(), testing::IsEmpty());
}

TEST(EndpointTest, RequestThatOneNodeCannotServeMovesToAnother) {
  FakeNode first_node({Answers{make_abort(v1::UNAVAILABLE)}});
  FakeNode second_node;
  Client client(make_options({first_node.get_address(), second_node.get_address()}));
  EXPECT_TRUE(client.execute(make_write()).is_committed());
}

TEST(EndpointTest, RejectedLocalReadsDoNotKeepAClientOnACutOffNode) {
  FakeNode first_node({Answers{make_rejection(0)}});
  FakeNode second_node({Answers{make_rejection(0)}});
  first_node.set_mode(FakeNode::Mode::kCutOff);
  Client client(make_options({first_node.get_address(), second_node.get_address()}));
  const Transaction read = Transaction().check_exists("alice", "balance");
  EXPECT_TRUE(wait_until([&] {
    return client.execute(read, {.read_mode = ReadMode::kLocal}).outcome == Outcome::kRejected &&
           !second_node.get_sends().empty();
  }));
}

TEST(EndpointTest, BacklogOfTheClientDoesNotMakeItsNodeSlow) {
  FakeNode first_node;
  FakeNode second_node;
  first_node.set_transfer_delay(200ms);
  ClientOptions options = make_options({first_node.get_address(), second_node.get_address()});
  options.failover_timeout = 2s;
  Client client(options);
  // The backlog, and with it the latency of probes on the first connection, grows by a second each second.
  for (int count = 0; count < 70; ++count) {
    client.submit(make_write(), {});
    std::this_thread::sleep_for(100ms);
  }
  EXPECT_TRUE(wait_until([&] { return first_node.get_stream_count() == 2; }));
  EXPECT_THAT(second_node.get_sends(), testing::IsEmpty());
  first_node.set_transfer_delay({});
}

TEST(EndpointTest, UnreachableEndpointIsNamedInResult) {
  FakeNode node;
  node.stop_server();
  const Result result = Client(make_options({node.get_address()})).execute(make_write(), {.timeout = 300ms});
  EXPECT_EQ(result.outcome, Outcome::kAborted);
  EXPECT_THAT(result.message, testing::HasSubstr(node.get_address()));
}

}  // namespace
}  // namespace tideline::client
