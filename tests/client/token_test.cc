// The tokens that writes carry, and the other fields that depend on the node's api_version.
#include "client/test_support.h"

namespace tideline::client {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::UnorderedElementsAre;

Answers make_commit_with_token(const std::string& token) {
  v1::Answer answer = make_answer(v1::COMMITTED);
  answer.set_token(token);
  return {answer};
}

TEST(TokenTest, WriteCarriesBytewiseGreatestTokenOfEarlierResults) {
  FakeNode node({make_commit_with_token("a"), make_commit_with_token("\x80"), make_commit_with_token("b")});
  Client client(make_options({node.get_address()}));
  ASSERT_TRUE(client.execute(make_write()).is_committed());
  ASSERT_TRUE(client.execute(Transaction().check_exists("alice", "balance")).is_committed());
  ASSERT_TRUE(client.execute(make_write()).is_committed());
  ASSERT_TRUE(client.execute(make_write()).is_committed());
  const std::vector<v1::Transaction> sends = node.get_sends();
  EXPECT_THAT(sends.at(0).tokens(), IsEmpty());
  EXPECT_THAT(sends.at(1).tokens(), IsEmpty());
  EXPECT_THAT(sends.at(3).tokens(), ElementsAre("\x80"));
}

TEST(TokenTest, TokenOfCallerAppliesOnlyToItsRequest) {
  FakeNode node({make_commit_with_token("a")});
  Client client(make_options({node.get_address()}));
  ASSERT_TRUE(client.execute(make_write(), {.token = "z"}).is_committed());
  ASSERT_TRUE(
      client
          .transact([](InteractiveTransaction& transaction) { transaction.add("p", "i", 1); }, {.token = "y"})
          .is_committed());
  EXPECT_THAT(node.get_sends().at(0).tokens(), ElementsAre("z"));
  EXPECT_FALSE(node.get_sends().at(0).has_read_options());
  EXPECT_THAT(node.get_sends().at(1).tokens(), UnorderedElementsAre("a", "y"));
}

TEST(TokenTest, IdScopeIsSentOnlyToANodeThatAcceptsIt) {
  const RequestOptions options{.request_id = "7", .id_partition = "alice", .id_scope = IdScope::kPartition};
  for (const uint32_t api_version : {0, 1}) {
    FakeNode node;
    node.set_api_version(api_version);
    Client client(make_options({node.get_address()}));
    ASSERT_TRUE(client.execute(make_write(), options).is_committed());
    ASSERT_TRUE(client.transact([](InteractiveTransaction&) {}, options).is_committed());
    for (const size_t index : {0, 1})
      EXPECT_EQ(node.get_sends().at(index).id_scope(),
                api_version == 0 ? v1::ID_SCOPE_GLOBAL : v1::ID_SCOPE_PARTITION);
  }
}

TEST(TokenTest, NodeOfEarlierReleaseGetsNoNewField) {
  FakeNode node({make_commit_with_token("a")});
  node.set_api_version(0);
  Client client(make_options({node.get_address()}));
  ASSERT_TRUE(client.execute(make_write()).is_committed());
  ASSERT_TRUE(client.execute(make_write()).is_committed());
  EXPECT_THAT(node.get_sends().at(1).tokens(), IsEmpty());
  EXPECT_EQ(node.get_sends().at(1).resend_timeout_ms(), 0);
}

}  // namespace
}  // namespace tideline::client
