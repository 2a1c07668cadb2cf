#include "archive/maintenance/prune.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <fstream>

#include "archive/archive_error.h"
#include "archive/clock_text.h"
#include "archive/format/base_checks.h"
#include "archive/maintenance/instant_age.h"
#include "support/temporary_directory.h"

namespace tideline::archive {
namespace {

using testing::ElementsAre;
using testing::SizeIs;
using namespace std::chrono_literals;

// An idle shard logs this many epochs in 10 hours.
constexpr EpochIndex kEpochCount = 360'000;

// One shard with bases that are 30, 20 and 10 hours old. Base N names the tables N and N + 1.
class PruneTest : public testing::Test {
 protected:
  PruneTest() {
    for (uint64_t id = 1; id <= 4; ++id) archive.write_payload(format_table_name(make_table(id)), "");
    for (int number = 1; number <= 3; ++number) {
      write_base(number);
      const EpochIndex index = kEpochCount * number;
      archive.write_log({.name = {0, index + 1, index + kEpochCount, get_clock(30h - number * 10h)}});
    }
  }

  void write_base(int number, const PurgeScope& purged_scope = {}) {
    const EpochIndex index = kEpochCount * number;
    BaseObject base{
        {0, index, get_clock(40h - number * 10h)}, "node", {.index = index, .purged_scope = purged_scope}};
    base.manifest.runs[kItemFamily] = {{make_table(number)}, {make_table(number + 1)}};
    base.manifest.samples[kItemFamily].resize(2);
    archive.write_base(base);
  }

  // Adds an object after the last one, which the store dates at `write_delay` after start_time.
  void append_log(uint64_t resolved_clock, Duration write_delay, EpochIndex epoch_count = 50) {
    const EpochIndex index = archive.list_logs(0).back().last_index;
    const LogName name{0, index + 1, index + epoch_count, resolved_clock};
    archive.write_log({.name = name});
    last_write_time(directory.get_path() / name.format_name(),
                    std::filesystem::file_time_type::clock::now() + write_delay);
  }

  // Writes a base that names only the first table.
  void write_small_base(const BaseName& name) {
    BaseObject base{name, "node", {.index = name.index}};
    base.manifest.runs[kItemFamily] = {{make_table(1)}};
    base.manifest.samples[kItemFamily].resize(1);
    archive.write_base(base);
  }

  static TableInfo make_table(uint64_t id) {
    return {.file_id = id, .first_key = "a", .last_key = "b", .table_id = id};
  }
  uint64_t get_clock(Duration age) const { return (start_time - age).count(); }
  std::filesystem::path get_table_file(uint64_t id) const {
    return directory.get_path() / format_table_name(make_table(id));
  }
  PruneResult prune_after(Duration delay, Duration keep_period) {
    return prune_archive(archive, {keep_period, start_time + delay});
  }

  const Duration start_time = read_wall_clock();
  TemporaryDirectory directory;
  Archive archive{{directory.get_path()}, "cluster", {.shards = {{}}}};
};

TEST_F(PruneTest, KeepsTheNewestBaseBeforeThePeriod) {
  prune_after(0h, 15h);
  EXPECT_THAT(Catalog::from_archive(archive).list_restorable_intervals(),
              ElementsAre(ClockInterval{get_clock(20h) + 1, get_clock(0h)}));
  EXPECT_THAT(archive.list_logs(0), SizeIs(2));
}

TEST_F(PruneTest, KeepsTheParentsBaseUntilTheChildHasOneBeforeThePeriod) {
  archive.write_split({1, 0, get_clock(25h)});
  archive.write_log({.name = {1, 2, 9, get_clock(12h)}});
  archive.write_log({.name = {1, 10, 19, get_clock(0h)}});
  write_small_base({1, 9, get_clock(12h)});
  prune_after(0h, 15h);
  EXPECT_THAT(Catalog::from_archive(archive).list_restorable_intervals(),
              ElementsAre(ClockInterval{get_clock(30h) + 1, get_clock(0h)}));
  prune_after(100h, 5h);
  prune_after(200h, 5h);
  EXPECT_THAT(archive.list_bases(0), SizeIs(1));
  EXPECT_THAT(archive.list_logs(1), SizeIs(1));
  EXPECT_TRUE(exists(get_table_file(1)));
  EXPECT_FALSE(exists(get_table_file(2)));
}

TEST_F(PruneTest, ChangesNothingInAnArchiveThatHasReplacedTheOpenedOne) {
  const auto replace_archive = [&](const ArchiveLocation& location, const std::string& cluster_id,
                                   const Topology& topology) {
    const Archive new_archive(location, cluster_id, topology);
    copy_file(std::filesystem::path(location.url) / kClusterName, directory.get_path() / kClusterName,
              std::filesystem::copy_options::overwrite_existing);
  };
  const auto expect_refusals = [&] {
    EXPECT_THROW(prune_after(0h, 15h), ForeignArchiveError);
    EXPECT_THROW(write_base(4), ForeignArchiveError);
    EXPECT_THAT(archive.list_bases(0), SizeIs(3));
  };
  const TemporaryDirectory others;
  replace_archive({others.get_path() / "key", EncryptionKey{1}}, "cluster", {.shards = {{}}});
  expect_refusals();
  replace_archive({others.get_path() / "id"}, "other", {.shards = {{}}});
  expect_refusals();
  replace_archive({others.get_path() / "incarnation"}, "cluster",
                  {.shards = {{}}, .version = 1, .incarnation = 7});
  expect_refusals();
  replace_archive({others.get_path() / "same"}, "cluster", {.shards = {{}}});
  prune_after(0h, 15h);
  EXPECT_THAT(archive.list_bases(0), SizeIs(2));
}

TEST_F(PruneTest, KeepsTheNewestInstantHoweverOldItIs) {
  prune_after(1000h, 1h);
  prune_after(2000h, 1h);
  EXPECT_EQ(Catalog::from_archive(archive).select_newest_clock(), get_clock(0h));
  EXPECT_THAT(archive.list_tables(), SizeIs(2));
  EXPECT_TRUE(exists(get_table_file(3)) && exists(get_table_file(4)));
}

TEST_F(PruneTest, DeletesATableOnlyAfterNoBaseHasNamedItForADay) {
  prune_after(100h, 15h);
  prune_after(123h, 1000h);
  EXPECT_TRUE(exists(get_table_file(1)));
  prune_after(124h, 1000h);
  EXPECT_FALSE(exists(get_table_file(1)));
  EXPECT_THAT(archive.list_tables(), SizeIs(3));
}

TEST_F(PruneTest, KeepsAnUnusedTableThatAnUploadHasWrittenAgain) {
  prune_after(100h, 15h);
  last_write_time(get_table_file(1), std::filesystem::file_time_type::clock::now() + 120h);
  prune_after(124h, 1000h);
  EXPECT_TRUE(exists(get_table_file(1)));
}

TEST_F(PruneTest, RestartsTheDayOfATableThatABaseHasNamedMeanwhile) {
  prune_after(100h, 15h);
  write_small_base({0, kEpochCount * 3 / 2, get_clock(25h)});
  prune_after(123h, 15h);
  prune_after(146h, 15h);
  EXPECT_TRUE(exists(get_table_file(1)));
  prune_after(147h, 15h);
  EXPECT_FALSE(exists(get_table_file(1)));
}

TEST_F(PruneTest, DeletesNoInstantBecauseOfAWrongDate) {
  prune_after(10'000h, 40h);
  EXPECT_THAT(archive.list_bases(0), SizeIs(3));
}

TEST_F(PruneTest, DeletesNoInstantAfterTheClustersClockOrAllClocksHaveJumped) {
  for (const Duration store_jump : {0h, 720h}) {
    append_log(get_clock(-720h), store_jump);
    prune_after(store_jump, 40h);
    EXPECT_THAT(archive.list_bases(0), SizeIs(3));
  }
}

TEST_F(PruneTest, InstantsAgeAtMostTwiceAsFastAfterAllClocksHaveJumped) {
  append_log(get_clock(-720h), 720h);
  append_log(get_clock(-730h), 730h, kEpochCount);
  // The second base was 20 hours old before the jump.
  prune_after(730h, 41h);
  EXPECT_THAT(archive.list_bases(0), SizeIs(3));
}

TEST_F(PruneTest, AnOutageCountsOnceTheClusterHasRunForAsLong) {
  append_log(get_clock(-10h), 10h);
  append_log(get_clock(-20h), 20h, kEpochCount);
  prune_after(20h, 39h);
  EXPECT_THAT(archive.list_bases(0), SizeIs(2));
}

// The cluster was down for 100 hours, so all bases but the last are older than the keep period. A fix
// replaces the count with 1.
TEST_F(PruneTest, ExpectedFailureIfAnOutageIsLongerThanTheKeepPeriod) {
  append_log(get_clock(-100h), 100h);
  prune_after(100h, 40h);
  EXPECT_THAT(archive.list_bases(0), SizeIs(3));
}

TEST_F(PruneTest, ATimeThatTheClustersClockHasSkippedIsRefused) {
  append_log(get_clock(-1h), 1h);
  append_log(get_clock(-24h), 1h + 5s);
  append_log(get_clock(-24h) + 100, 2h);
  append_log(get_clock(-24h) + 200, 4h);
  const std::vector<LogName> logs = archive.list_logs(0);
  EXPECT_THAT(
      [&] { check_time_not_skipped(logs, start_time + 3h); },
      testing::ThrowsMessage<std::runtime_error>(testing::HasSubstr(format_clock(get_clock(-24h) + 100))));
  for (const Duration delay : std::initializer_list<Duration>{-15h, 30min, 1h, 24h, 24h + 100us, 24h + 150us})
    EXPECT_NO_THROW(check_time_not_skipped(logs, start_time + delay));
}

TEST_F(PruneTest, NeitherAnOutageNorASlowStoreMakesATimeSkipped) {
  append_log(get_clock(-1h), -9h);
  append_log(get_clock(-5h), -5h);
  EXPECT_NO_THROW(check_time_not_skipped(archive.list_logs(0), start_time + 3h));
}

TEST_F(PruneTest, ContinuesWhileTheClustersClockWaitsForRealTime) {
  append_log(get_clock(-720h), 0h);
  append_log(get_clock(-720h) + 1, 10h, kEpochCount - 50);
  prune_after(10h, 25h);
  EXPECT_THAT(archive.list_bases(0), SizeIs(2));
}

TEST_F(PruneTest, AListOfUnusedTablesFromTheFutureDelaysNoDeletion) {
  archive.write_payload(format_clock_name(kUnusedPrefix, get_clock(-720h)),
                        encode(std::vector<std::string>()));
  prune_after(100h, 15h);
  prune_after(124h, 1000h);
  EXPECT_FALSE(exists(get_table_file(1)));
}

TEST_F(PruneTest, TheAgeOfAClockInTheFutureIsThatOfItsObject) {
  append_log(get_clock(-24h), -1h);
  const auto estimate_newest = [&] {
    const Catalog catalog = Catalog::from_archive(archive);
    return estimate_newest_time(catalog, catalog.select_newest_clock(), start_time);
  };
  EXPECT_LT(estimate_newest().value(), start_time - 30min);
  append_log(get_clock(-24h) + 1, 24h);
  EXPECT_EQ(estimate_newest(), std::nullopt);
}

TEST_F(PruneTest, DeletesOldInstantsAlthoughTheArchiveTakesNoObject) {
  archive.write_payload(format_table_name(make_table(9)), "");
  // The list of unused tables cannot be written below this name.
  std::filesystem::create_symlink("missing", directory.get_path() / "unused");
  EXPECT_THROW(prune_after(0h, 15h), std::runtime_error);
  EXPECT_THAT(archive.list_bases(0), SizeIs(2));
  EXPECT_THAT(archive.list_logs(0), SizeIs(2));
}

TEST_F(PruneTest, KeepsAnOlderBaseInPlaceOfOneThatLacksATable) {
  remove(get_table_file(3));
  prune_after(0h, 15h);
  EXPECT_THAT(archive.list_bases(0), SizeIs(3));
  Catalog catalog = Catalog::from_archive(archive);
  EXPECT_EQ(select_readable_bases(archive, catalog, get_clock(0h))[0].base.index, kEpochCount);
}

TEST_F(PruneTest, KeepsTheInstantsOfThePeriodWhoseBaseLacksATable) {
  remove(get_table_file(1));
  EXPECT_EQ(prune_after(0h, 25h).removed_object_count, 0);
}

TEST_F(PruneTest, DeletesNothingIfNoInstantOfThePeriodIsReadable) {
  for (const uint64_t id : {2, 3}) remove(get_table_file(id));
  EXPECT_EQ(prune_after(0h, 5h).removed_object_count, 0);
}

TEST_F(PruneTest, APurgeDeletesNoTableWhileAKeptBaseIsUnreadable) {
  write_base(2, {.write_clock = get_clock(22h)});
  archive.get_store().write_object(archive.list_bases(0).back().format_name(), "damaged");
  EXPECT_THROW(prune_after(0h, 15h), std::runtime_error);
  EXPECT_TRUE(exists(get_table_file(4)));
}

TEST_F(PruneTest, DeletesTheTablesFromBeforeAPurgeWithTheirLastBase) {
  write_base(3, {.write_clock = get_clock(12h)});
  EXPECT_EQ(prune_after(0h, 15h).erasure_delay, 5h);
  EXPECT_THAT(archive.list_tables(), SizeIs(4));
  prune_after(0h, 9h);
  EXPECT_THAT(archive.list_tables(), SizeIs(2));
  EXPECT_TRUE(exists(get_table_file(3)) && exists(get_table_file(4)));
}

TEST_F(PruneTest, DeletesNoTableWhileABaseIsUnreadable) {
  prune_after(100h, 15h);
  archive.get_store().write_object(archive.list_bases(0).back().format_name(), "damaged");
  EXPECT_THROW(prune_after(200h, 1000h), std::runtime_error);
  EXPECT_THAT(archive.list_tables(), SizeIs(4));
}

TEST_F(PruneTest, DeletesADamagedOldBase) {
  archive.get_store().write_object(archive.list_bases(0).front().format_name(), "damaged");
  prune_after(0h, 15h);
  EXPECT_THAT(archive.list_bases(0), SizeIs(2));
}

TEST_F(PruneTest, ADamagedListOfUnusedTablesOnlyRestartsTheirDay) {
  prune_after(100h, 15h);
  archive.get_store().write_object(
      format_clock_name(kUnusedPrefix, archive.list_clocks(kUnusedPrefix).back()), "damaged");
  prune_after(124h, 1000h);
  EXPECT_TRUE(exists(get_table_file(1)));
  prune_after(148h, 1000h);
  EXPECT_FALSE(exists(get_table_file(1)));
}

TEST_F(PruneTest, TheNewestInstantPrecedesAGapOnlyIfItsWriterKnewOfIt) {
  LogObject log{.name = {0, 5 * kEpochCount, 5 * kEpochCount, get_clock(-1h)}, .follows_gap = true};
  log.epochs.push_back({log.name.first_index, 1, std::make_shared<const std::string>()});
  archive.write_log(log);
  const NewestInstant instant = select_newest_instant(archive, Catalog::from_archive(archive));
  EXPECT_EQ(instant.clock, get_clock(0h));
  EXPECT_TRUE(instant.warning);
  log.follows_gap = false;
  archive.write_log(log);
  EXPECT_THROW(select_newest_instant(archive, Catalog::from_archive(archive)), std::runtime_error);
}

TEST_F(PruneTest, WritesASummaryAndDeletesTheObjectsThatItSkips) {
  // Replaces each of the three objects by 900. A prune reads only their names.
  for (const LogName& log : archive.list_logs(0)) {
    remove(directory.get_path() / log.format_name());
    for (int number = 0; number < 900; ++number) {
      const EpochIndex index = log.first_index + 400 * number;
      const LogName name{0, index, index + 399, log.resolved_clock - uint64_t{40'000'000} * (899 - number)};
      const std::filesystem::path path = directory.get_path() / name.format_name();
      create_directories(path.parent_path());
      std::ofstream{path};
    }
  }
  prune_after(0h, 100h);
  const Catalog catalog = Catalog::from_archive(archive, read_log_summary(archive));
  EXPECT_TRUE(catalog.shards[0].has_skipped_logs());
  EXPECT_THAT(catalog.list_restorable_intervals(),
              ElementsAre(ClockInterval{get_clock(30h) + 1, get_clock(0h)}));
  prune_after(0h, 5h);
  EXPECT_THAT(archive.list_logs(0), SizeIs(900));
  archive.get_store().write_object(kSummaryName, "damaged");
  EXPECT_THAT(read_log_summary(archive), SizeIs(0));
}

TEST_F(PruneTest, LeavesOtherFilesAlone) {
  for (const char* name : {"table/notes", "log/0000/notes"}) archive.get_store().write_object(name, "x");
  prune_after(1000h, 1h);
  prune_after(2000h, 1h);
  for (const char* name : {"table/notes", "log/0000/notes"})
    EXPECT_TRUE(archive.get_store().find_object(name));
}

}  // namespace
}  // namespace tideline::archive
