#include "storage/store/row_cache.h"

#include <random>

#include "base/hash.h"
#include "storage/test_node.h"

namespace tideline {
namespace {

class RowCacheTest : public ::testing::Test {
 protected:
  void put_row(const std::string& key, std::string_view value) {
    cache_.put_row(hash_bytes(key), key, value);
  }
  std::optional<std::string_view> find_value(const std::string& key) {
    return cache_.find_value(hash_bytes(key), key);
  }

  BlockPool pool_{0};
  RowCache cache_{pool_};
};

TEST_F(RowCacheTest, KeepsAlmostAllRowsWhileItCanGrow) {
  constexpr int kRowCount = 200'000;
  cache_.set_capacity(size_t{1} << 30);
  for (int index = 0; index < kRowCount; ++index) put_row(std::to_string(index), "value");
  int hit_count = 0;
  for (int index = 0; index < kRowCount; ++index) hit_count += find_value(std::to_string(index)) ? 1 : 0;
  EXPECT_GT(hit_count, kRowCount * 0.98);
  EXPECT_LT(cache_.get_memory_bytes(), kRowCount * 200U);
}

TEST_F(RowCacheTest, KeepsARowThatIsReadOften) {
  cache_.set_capacity(1 << 20);
  put_row("hot", "value");
  for (int index = 0; index < 200'000; ++index) {
    ASSERT_EQ(find_value("hot"), "value");
    put_row(std::to_string(index), "cold");
  }
}

TEST_F(RowCacheTest, NeverReturnsAStaleValueWhileItsCapacityChanges) {
  std::mt19937_64 random(1);
  std::map<std::string, std::string> model;
  int hit_count = 0;
  for (const size_t capacity : {8 << 20, 1 << 20, 4 << 20, 200 << 10}) {
    for (int step = 0; step < 100'000; ++step) {
      cache_.set_capacity(capacity);
      const std::string key = std::to_string(random() % 30'000);
      if (const auto value = find_value(key)) {
        ASSERT_EQ(*value, model.at(key));
        ++hit_count;
      }
      if (random() % 8 == 0) {
        cache_.erase_row(hash_bytes(key), key);
        model.erase(key);
      } else {
        put_row(key, model[key] = make_random_bytes(random() % 4 == 0 ? random() % 400 : 9, random()));
      }
    }
    EXPECT_LE(cache_.get_memory_bytes(), capacity);
  }
  EXPECT_GT(hit_count, 100'000);
}

}  // namespace
}  // namespace tideline
