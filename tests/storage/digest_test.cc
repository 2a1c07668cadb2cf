#include "storage/test_node.h"

namespace tideline {
namespace {

TEST(DigestTest, CoversExactlyTheRowsBeforeItWhileFlushesArePending) {
  TestNode node;
  node.reopen();
  node.put_bytes("p", "a", "1");
  const uint64_t expected_digest = node.compute_digest();
  node.file_system.set_blocked_suffix(".sst");
  node.get_store().start_checkpoint({1, ""});
  node.get_store().start_digest(1);
  node.put_bytes("p", "a", "2");
  node.get_store().start_checkpoint({2, ""});
  node.file_system.set_blocked_suffix(std::nullopt);
  EXPECT_EQ(std::get<DigestComputed>(node.wait_for_event()).digest, expected_digest);
}

TEST(DigestTest, FindsDamageInAnyPartOfATable) {
  for (uint64_t percent = 50; percent < 100; percent += 5) {
    TestNode node;
    node.reopen();
    for (int row = 0; row < 5000; ++row) node.put_bytes("p", std::to_string(row), "");
    node.save_checkpoint(1);
    const Path table = list_files(node.get_store_directory(), ".sst").at(0);
    flip_byte(table, std::filesystem::file_size(table) * percent / 100);
    node.get_store().start_digest(1);
    EXPECT_TRUE(absl::IsDataLoss(node.wait_for_failure())) << percent;
  }
}

TEST(DigestTest, HoldsNoWriteBufferAfterACheckpoint) {
  TestNode node;
  node.reopen();
  for (int row = 0; row < 64; ++row)
    node.put_bytes("p", std::to_string(row), make_random_bytes(1 << 16, row));
  node.get_store().start_checkpoint({1, ""});
  // Together they hash 200 GB, so most are still queued when the test ends.
  constexpr size_t kDigestCount = 50'000;
  for (size_t count = 0; count < kDigestCount; ++count) node.get_store().start_digest(1);
  node.put_bytes("p", "later", "value");
  node.get_store().start_checkpoint({2, ""});
  std::vector<StoreEvent> events;
  wait_until([&] {
    node.get_store().poll_events(events);
    return node.get_statistic("store_write_buffer_bytes") == 0 &&
           node.get_statistic("store_retained_version_bytes") == 0;
  });
  EXPECT_LT(events.size(), kDigestCount);
}

}  // namespace
}  // namespace tideline
