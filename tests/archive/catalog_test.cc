#include "archive/format/catalog.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "archive/backup/base_scheduler.h"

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
  EXPECT_EQ(catalog.select_bases(250)[0].base.index, 10);
  EXPECT_EQ(catalog.select_bases(251)[0].base.index, 25);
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

TEST(CatalogTest, AnOfflineLogObjectIsAGap) {
  Catalog catalog = make_catalog();
  catalog.shards[1] = {{{1, 3, 120}},
                       {{1, 4, 40, 400}, {1, 41, 80, 800, Duration(0), /*is_unreadable=*/true}}};
  EXPECT_THAT(catalog.list_restorable_intervals(), ElementsAre(ClockInterval{121, 290}));
}

// Shard 1 leaves shard 0 at clock 200, and shard 2 leaves shard 1 at 300. Only shard 0 has bases.
Catalog make_split_catalog() {
  Catalog catalog{
      {{{{0, 10, 100}, {0, 25, 250}}, {{0, 11, 90, 900}}}, {{}, {{1, 2, 40, 800}}}, {{}, {{2, 2, 9, 700}}}}};
  catalog.shards[1].origin = {1, 0, 200};
  catalog.shards[2].origin = {2, 1, 300};
  return catalog;
}

TEST(CatalogTest, AChildWithoutABaseStartsFromOneBeforeItsSplit) {
  const Catalog catalog = make_split_catalog();
  EXPECT_THAT(catalog.list_restorable_intervals(), ElementsAre(ClockInterval{101, 700}));
  EXPECT_EQ(catalog.select_newest_clock(), 700);
  EXPECT_EQ(catalog.select_bases(200).size(), 1);
  EXPECT_EQ(catalog.select_bases(201).size(), 2);
  std::vector<EpochIndex> base_indexes;
  for (const RestoreSource& source : catalog.select_bases(301)) base_indexes.push_back(source.base.index);
  EXPECT_THAT(base_indexes, ElementsAre(25, 10, 10));
}

TEST(CatalogTest, AChildWithoutItsFirstEpochsIsRestorableFromItsOwnBase) {
  Catalog catalog = make_split_catalog();
  const std::optional<SplitName> origin = catalog.shards[2].origin;
  catalog.shards[2] = {};
  catalog.shards[2].origin = origin;
  EXPECT_EQ(catalog.select_newest_clock(), 300);
  catalog.shards[2] = {{{2, 5, 500}}, {{2, 3, 9, 700}}};
  catalog.shards[2].origin = origin;
  EXPECT_THAT(catalog.list_restorable_intervals(),
              ElementsAre(ClockInterval{101, 300}, ClockInterval{501, 700}));
  EXPECT_THROW(catalog.select_bases(301), std::runtime_error);
}

TEST(CatalogTest, ASplitThatOnlyTheLogHasIsAnError) {
  const Ownership ownership{.splits = {{.child = 2, .clock = 200}}};
  EXPECT_NO_THROW(make_catalog().check_splits(ownership, 200));
  EXPECT_THROW(make_catalog().check_splits(ownership, 201), std::runtime_error);
}

TEST(BaseDecisionTest, KeepsTheSourceUntilItsBaseIsAnIntervalOverdue) {
  EXPECT_EQ(decide_base({.base_age = 5h, .owns_source = true, .extends_log = true}, 6h), BaseDecision::kWait);
  EXPECT_EQ(decide_base({.base_age = 6h, .owns_source = true}, 6h), BaseDecision::kUseSameSource);
  EXPECT_EQ(decide_base({.base_age = 11h, .extends_log = true}, 6h), BaseDecision::kWait);
  EXPECT_EQ(decide_base({.base_age = 12h, .extends_log = true}, 6h), BaseDecision::kUseAnySource);
  EXPECT_EQ(decide_base({.base_age = 12h}, 6h), BaseDecision::kWait);
}

TEST(BaseDecisionTest, APurgeMakesABaseDue) {
  EXPECT_EQ(decide_base({.base_age = 1h, .owns_source = true, .precedes_purge = true}, 6h),
            BaseDecision::kUseSameSource);
}

TEST(BaseDecisionTest, OnlyTheArchiverThatExtendsTheLogTakesAMissingBase) {
  EXPECT_EQ(decide_base({.extends_log = true}, 6h), BaseDecision::kUseAnySource);
  EXPECT_EQ(decide_base({.owns_source = true}, 6h), BaseDecision::kWait);
}

}  // namespace
}  // namespace tideline::archive
