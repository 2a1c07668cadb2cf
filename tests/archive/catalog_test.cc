#include "archive/format/catalog.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "archive/backup/shard_archiver.h"

namespace tideline::archive {
namespace {

using testing::ElementsAre;
using namespace std::chrono_literals;

// Shard 0 lacks the epochs 31 to 49.
Catalog make_catalog() {
  return {
      {{{{0, 10, 100}, {0, 25, 250}, {0, 55, 550}}, {{0, 11, 20, 190}, {0, 5, 30, 290}, {0, 50, 70, 690}}},
       {{{1, 3, 120}}, {{1, 4, 40, 400}, {1, 41, 80, 800}}}}};
}

TEST(CatalogTest, AClockIsRestorableIfEveryShardResolvesItAfterABase) {
  const Catalog catalog = make_catalog();
  EXPECT_THAT(catalog.list_restorable_intervals(),
              ElementsAre(ClockInterval{121, 290}, ClockInterval{551, 690}));
  for (const uint64_t clock : {120, 291, 550, 691})
    EXPECT_THROW(catalog.select_bases(clock), std::runtime_error) << clock;
  EXPECT_EQ(catalog.select_bases(250)[0].index, 10);
  EXPECT_EQ(catalog.select_bases(251)[0].index, 25);
  EXPECT_EQ(catalog.select_newest_clock(), 690);
}

TEST(CatalogTest, TheNewestClockIsNeverOneBeforeMissingObjects) {
  Catalog catalog = make_catalog();
  catalog.backup_clocks = {700};
  EXPECT_THROW(catalog.select_newest_clock(), std::runtime_error);
  catalog = make_catalog();
  catalog.shards[0].bases.pop_back();
  EXPECT_THROW(catalog.select_newest_clock(), std::runtime_error);
}

TEST(BaseDecisionTest, KeepsTheSourceUntilItsBaseIsAnIntervalOverdue) {
  EXPECT_EQ(decide_base({.base_age = 5h, .owns_source = true, .extends_log = true}, 6h), BaseDecision::kWait);
  EXPECT_EQ(decide_base({.base_age = 6h, .owns_source = true}, 6h), BaseDecision::kUseSameSource);
  EXPECT_EQ(decide_base({.base_age = 11h, .extends_log = true}, 6h), BaseDecision::kWait);
  EXPECT_EQ(decide_base({.base_age = 12h, .extends_log = true}, 6h), BaseDecision::kUseAnySource);
  EXPECT_EQ(decide_base({.base_age = 12h}, 6h), BaseDecision::kWait);
}

TEST(BaseDecisionTest, OnlyTheArchiverThatExtendsTheLogTakesAMissingBase) {
  EXPECT_EQ(decide_base({.extends_log = true}, 6h), BaseDecision::kUseAnySource);
  EXPECT_EQ(decide_base({.owns_source = true}, 6h), BaseDecision::kWait);
}

}  // namespace
}  // namespace tideline::archive
