#include <gmock/gmock.h>

#include "model/answer.h"
#include "model/horizons.h"
#include "model/retention_settings.h"

namespace tideline {
namespace {

constexpr uint64_t kClock = 1'800'000'000'000'000;

std::string make_item(std::string prefix) {
  append_stamp_suffix(prefix, {.clock = kClock}, 0);
  return prefix;
}

TEST(HistoryScopeTest, PlainItemConflictsOnlyWithThePrefixesThatWouldExpireIt) {
  HistoryScope scope;
  scope.add_plain_item(make_item("log/due/"));
  scope.add_plain_item(make_item(""));
  for (const char* prefix : {"l", "log/", "log/due/"}) EXPECT_NE(scope.find_conflict({prefix}), nullptr);
  for (const char* prefix : {"history/", "log/due/x", "log/e"})
    EXPECT_EQ(scope.find_conflict({prefix}), nullptr);
  EXPECT_FALSE(scope.is_history(make_item("log/due/")));
  EXPECT_FALSE(scope.is_history("a name of more than 16 bytes"));
  EXPECT_TRUE(scope.is_history(make_item("log/")));
}

TEST(HistoryScopeTest, FewPrefixesCoverAnyNumberOfItems) {
  HistoryScope scope;
  std::vector<std::string> items = {make_item(std::string(1000, 'x'))};
  for (int number = 0; number < 10'000; ++number)
    items.push_back(make_item("order/" + std::to_string(number) + "/"));
  int change_count = 0;
  for (const std::string& item : items) {
    change_count += !scope.has_plain_prefix(item);
    scope.add_plain_item(item);
    ASSERT_LE(scope.plain_prefixes.size(), HistoryScope::kMaxPlainPrefixCount);
  }
  for (const std::string& item : items) ASSERT_TRUE(scope.has_plain_prefix(item));
  EXPECT_LT(change_count, 500);
  EXPECT_EQ(scope.find_conflict({"history/"}), nullptr);
}

TEST(HistoryScopeTest, CombinedShardsExpireNoPlainItemOfAShardWithoutTheRetention) {
  std::array<Horizons, 2> shards;
  shards[0].history = {{"due/", {kClock + 1}}, {"log/", {kClock + 1}}};
  shards[0].history_scope.history_prefixes = {"due/", "log/"};
  shards[1].history = {{"log/", {kClock - 1}}};
  shards[1].history_scope.history_prefixes = {"log/"};
  shards[1].history_scope.add_plain_item(make_item("due/"));
  const Horizons combined = combine_shard_horizons(shards);
  EXPECT_FALSE(combined.has_item_expired(make_item("due/")));
  EXPECT_TRUE(combined.has_item_expired(make_item("log/")));
  EXPECT_EQ(combined.history_scope, shards[1].history_scope);
}

}  // namespace
}  // namespace tideline
