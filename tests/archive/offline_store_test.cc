#include "archive/restore/offline_store.h"

#include <gtest/gtest.h>

#include <set>

#include "archive/tasks.h"
#include "support/temporary_directory.h"

namespace tideline::archive {
namespace {

TEST(OfflineStoreTest, KeepsTheLastWritesOfConcurrentThreadsThroughFlushesAndCompactions) {
  constexpr int kKeyCount = 5000;
  constexpr size_t kThreadCount = 4;
  const TemporaryDirectory directory;
  std::optional<OfflineStore> store(std::in_place, directory.get_path(), FileOwner(), Manifest{.index = 1},
                                    size_t{128} << 10);
  run_in_parallel(kThreadCount, kThreadCount, [&](size_t thread) {
    const std::string partition = std::to_string(thread);
    for (int number = 0; number < 3 * kKeyCount; ++number) {
      const std::string item = std::to_string(number % kKeyCount);
      store->write_row({RowKind::kItem, partition, item, hash_bytes(partition)}, Value::make_integer(number));
    }
    store->write_row({RowKind::kItem, partition, "0", hash_bytes(partition)}, Value());
    store->write_row({RowKind::kRequest, partition, "id", hash_bytes(partition)},
                     Value::make_bytes(partition));
  });
  const Manifest manifest = store->close_store();

  store.emplace(directory.get_path(), FileOwner(), manifest);
  std::array<size_t, kTreeCount> row_counts{};
  KeyEncoder key_encoder;
  store->visit_rows([&](Tree tree, std::string_view stored_key, std::string_view value) {
    const RowKey key = decode_stored_key(tree, stored_key);
    ASSERT_EQ(key_encoder.encode_key(key), stored_key);
    ASSERT_EQ(value, encode(tree == kRequestTree
                                ? Value::make_bytes(key.partition)
                                : Value::make_integer(2 * kKeyCount + std::stoi(std::string(key.item)))));
    ++row_counts[tree];
  });
  EXPECT_EQ(row_counts[kItemTree], kThreadCount * (kKeyCount - 1));
  EXPECT_EQ(row_counts[kRequestTree], kThreadCount);
}

}  // namespace
}  // namespace tideline::archive
