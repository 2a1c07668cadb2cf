// Snapshot reads and passes over a pinned snapshot, against scripted nodes.
#include <set>

#include "client/test_support.h"

namespace tideline::client {
namespace {

constexpr uint32_t kShardCount = 20;
constexpr int kRowsPerShard = 900;
constexpr int kRowsPerPartition = 9;

v1::Answer make_snapshot_answer() {
  v1::Answer answer = make_answer(v1::SNAPSHOT);
  answer.set_token("token");
  answer.mutable_page()->set_shard_count(kShardCount);
  return answer;
}

// The cursor is the index of a row.
FakeNode::Script make_paging_script(int rows_per_page) {
  return [=](const v1::Transaction& send, size_t /*send_index*/) -> Answers {
    v1::Answer answer = make_snapshot_answer();
    if (!send.read_options().has_page()) return {answer};
    const v1::PageQuery& query = send.read_options().page();
    v1::Page& page = *answer.mutable_page();
    const int start = query.cursor().empty() ? 0 : std::stoi(query.cursor());
    const int end = std::min(start + rows_per_page, kRowsPerShard);
    if (end < kRowsPerShard) page.set_next_cursor(std::to_string(end));
    if (query.kind() == v1::PageQuery::SUM) {
      // -2^64 - 1.
      page.set_sum_high(-2);
      page.set_sum_low(UINT64_MAX);
      page.set_integer_count(end - start);
      return {answer};
    }
    for (int index = start; index < end; ++index) {
      v1::Page::Row& row = *page.add_rows();
      row.set_partition(std::to_string(query.shard()) + "/" + std::to_string(index / kRowsPerPartition));
      row.set_integer_value(index);
    }
    return {answer};
  };
}

std::vector<std::pair<std::string, int64_t>> list_rows(Client& client) {
  std::vector<std::pair<std::string, int64_t>> rows;
  client.pin_snapshot().visit_rows(
      {}, [&](const RowView& row) { rows.emplace_back(row.partition, row.integer); });
  return rows;
}

TEST(SnapshotTest, LocalReadSendsItsOptionsAndIsNoCommit) {
  v1::Answer answer = make_snapshot_answer();
  answer.add_results()->set_integer_value(5);
  FakeNode node({Answers{answer}});
  Client client(make_options({node.get_address()}));
  const Result result = client.execute(
      Transaction().get("p", "i"), {.read_mode = ReadMode::kLocal, .token = "earlier", .max_staleness = 0ms});
  EXPECT_TRUE(result.is_snapshot());
  EXPECT_FALSE(result.is_committed() || result.is_failed());
  EXPECT_EQ(result.get_value(0).integer, 5);
  EXPECT_EQ(result.token, "token");
  EXPECT_EQ(node.get_sends().at(0).read_options().ShortDebugString(),
            R"(mode: LOCAL token: "earlier" max_staleness_ms: 1)");
  std::ignore = client.execute(Transaction().get("p", "i"));
  EXPECT_FALSE(node.get_sends().at(1).has_read_options());
}

TEST(SnapshotTest, OrderOfRowsIsIndependentOfPageSizesAndKeepsPartitionsWhole) {
  FakeNode small_pages(make_paging_script(37));
  FakeNode large_pages(make_paging_script(500));
  Client first_client(make_options({small_pages.get_address()}));
  Client second_client(make_options({large_pages.get_address()}));
  const auto rows = list_rows(first_client);
  EXPECT_EQ(rows, list_rows(second_client));
  ASSERT_EQ(std::set(rows.begin(), rows.end()).size(), kShardCount * kRowsPerShard);
  ASSERT_EQ(rows.size(), kShardCount * kRowsPerShard);
  for (size_t index = 0; index < rows.size(); ++index) {
    const auto offset = static_cast<int64_t>(index % kRowsPerPartition);
    ASSERT_EQ(rows[index], std::pair(rows[index - offset].first, rows[index - offset].second + offset));
  }
}

TEST(SnapshotTest, SumExceeds64Bits) {
  FakeNode node(make_paging_script(kRowsPerShard / 2));
  Client client(make_options({node.get_address()}));
  const ItemSum sum = client.pin_snapshot().sum_item("balance");
  // 40 pages of -2^64 - 1.
  EXPECT_EQ(sum.format_total(), "-737869762948382064680");
  EXPECT_EQ(sum.integer_count, kShardCount * kRowsPerShard);
  EXPECT_EQ(ItemSum().format_total(), "0");
}

TEST(SnapshotTest, PassContinuesThroughAnotherNode) {
  FakeNode first(make_paging_script(10));
  FakeNode second(make_paging_script(10));
  Client client(make_options({first.get_address(), second.get_address()}));
  size_t row_count = 0;
  const size_t rows_before_failure = 10;
  client.pin_snapshot().visit_rows({}, [&](const RowView&) {
    if (++row_count == rows_before_failure) first.stop_server();
  });
  EXPECT_EQ(row_count, kShardCount * kRowsPerShard);
}

TEST(SnapshotTest, ExpiredPinEndsThePassButAnExpiredLocalReadIsResent) {
  v1::Answer expired = make_abort(v1::UNAVAILABLE);
  expired.set_cause(v1::CAUSE_SNAPSHOT_EXPIRED);
  FakeNode node([&](const v1::Transaction& send, size_t send_index) -> Answers {
    return {send_index == 0 || send.read_options().has_page() ? expired : make_snapshot_answer()};
  });
  Client client(make_options({node.get_address()}));
  EXPECT_EQ(client.execute(Transaction().get("p", "i"), {.read_mode = ReadMode::kLocal}).counts.send_count,
            2);
  try {
    std::ignore = client.pin_snapshot().sum_item("balance");
    FAIL() << "the sum is incomplete, but was returned";
  } catch (const SnapshotError& error) {
    EXPECT_EQ(error.get_result().cause, Cause::kSnapshotExpired);
    EXPECT_EQ(error.get_result().counts.send_count, 1);
  }
}

TEST(SnapshotTest, IdleSnapshotRenewsItsLease) {
  FakeNode node(make_paging_script(1));
  Client client(make_options({node.get_address()}));
  const Snapshot snapshot = client.pin_snapshot();
  ASSERT_TRUE(wait_until([&] { return node.get_sends().size() >= 3; }));
  EXPECT_EQ(node.get_sends().back().read_options().ShortDebugString(), R"(mode: PINNED token: "token")");
}

TEST(SnapshotTest, RenewalPassesTheRequestsThatWaitForTheStream) {
  const FakeNode::Script paging_script = make_paging_script(1);
  std::atomic<bool> is_renewed = false;
  FakeNode node(
      [&](const v1::Transaction& send, size_t send_index) {
        if (send.read_options().mode() == v1::ReadOptions::PINNED) is_renewed = true;
        return send.has_read_options() ? paging_script(send, send_index) : Answers();
      },
      /*records_sends=*/false);
  ClientOptions options = make_options({node.get_address()});
  options.timeout = 1h;
  options.failover_timeout = 1h;
  Client client(options);
  const Snapshot snapshot = client.pin_snapshot();
  const Transaction write = Transaction().put("p", "i", std::string(1 << 20, 'v'));
  for (int count = 0; count < 60; ++count) client.submit(write, Callbacks());
  EXPECT_TRUE(wait_until([&] { return is_renewed.load(); }));
}

}  // namespace
}  // namespace tideline::client
