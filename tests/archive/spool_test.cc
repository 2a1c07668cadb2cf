#include "archive/backup/spool.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "support/temporary_directory.h"

namespace tideline::archive {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

class SpoolTest : public testing::Test {
 protected:
  Spool& open_spool(const ArchiveLocation& archive, const std::string& cluster_id = "cluster") {
    spool.reset();
    return spool.emplace(directory.get_path(), UINT64_MAX, archive, cluster_id, Topology{.shards = {{}}});
  }

  TemporaryDirectory directory;
  std::optional<Spool> spool;
};

TEST_F(SpoolTest, KeepsTheLogOfAShardThatTheTopologyLacks) {
  open_spool({"/archive"}).push_log({.name = {5, 2, 9, 100}});
  EXPECT_EQ(open_spool({"/archive"}).find_oldest_log(5).value().name.last_index, 9);
}

TEST_F(SpoolTest, WithoutLogItServesAnotherKeyOrCluster) {
  open_spool({"/archive"}).get_objects().write_split({1, 0, 100});
  EXPECT_THAT(open_spool({"/other", EncryptionKey{1}}).get_objects().list_splits(), testing::IsEmpty());
  EXPECT_EQ(open_spool({"/other", EncryptionKey{1}}, "restored").get_objects().get_cluster_id(), "restored");
}

TEST_F(SpoolTest, WithLogItRefusesAnotherKeyOrClusterAndNamesItself) {
  open_spool({"/archive"}).push_log({.name = {0, 2, 9, 100}});
  const auto names_spool =
      ThrowsMessage<std::runtime_error>(HasSubstr("the spool directory " + directory.get_path().string()));
  EXPECT_THAT([&] { open_spool({"/other", EncryptionKey{1}}); }, names_spool);
  EXPECT_THAT([&] { open_spool({"/other"}, "restored"); }, names_spool);
  EXPECT_TRUE(open_spool({"/archive"}).find_oldest_log(0));
}

TEST_F(SpoolTest, WithLogItRefusesTheArchiveOfALaterClusterWithTheSameId) {
  for (const ClusterIncarnation first_incarnation : {kLegacyIncarnation, ClusterIncarnation{7}}) {
    const std::string url = fmt::format("/archive-{}", first_incarnation);
    open_spool({url}).record_found_archive(first_incarnation);
    spool->push_log({.name = {0, 2, 9, 100}});
    for (const std::string& next_url : {url, url + "-new"}) {
      EXPECT_THAT([&] { open_spool({next_url}).record_found_archive(8); },
                  ThrowsMessage<std::runtime_error>(HasSubstr("earlier cluster")));
    }
    open_spool({url + "-moved"}).record_found_archive(first_incarnation);
    spool->remove_oldest_log(0);
  }
  open_spool({"/empty"}).record_found_archive(8);
}

TEST_F(SpoolTest, TakesNoLogBeforeItKnowsTheIncarnationAndThenRemembersIt) {
  EXPECT_THAT([&] { open_spool({"/archive"}).record_incarnation(kUnknownIncarnation); },
              ThrowsMessage<std::runtime_error>(HasSubstr("incarnation")));
  spool->record_incarnation(kLegacyIncarnation);
  spool->push_log({.name = {0, 2, 9, 100}});
  open_spool({"/archive"}).record_incarnation(kUnknownIncarnation);
  EXPECT_THAT([&] { spool->record_found_archive(8); },
              ThrowsMessage<std::runtime_error>(HasSubstr("earlier cluster")));
}

TEST_F(SpoolTest, KeepsItsLogIfTheClusterFileHasOtherRoutes) {
  open_spool({"/archive"}).push_log({.name = {0, 2, 9, 100}});
  spool.reset();
  spool.emplace(directory.get_path(), UINT64_MAX, ArchiveLocation{"/archive"}, "cluster",
                Topology{.shards = {{}}, .routes = {{"tokyo/", {0}}}});
  EXPECT_TRUE(spool->find_oldest_log(0));
}

TEST_F(SpoolTest, ASpoolOfThePreviousReleaseHasFoundItsArchive) {
  const Archive objects({directory.get_path() / "tideline-spool"}, "cluster", {.shards = {{}}});
  EXPECT_TRUE(open_spool({"/archive"}).has_found_archive());
  EXPECT_FALSE(open_spool({"/other"}).has_found_archive());
  EXPECT_FALSE(open_spool({"/other"}).has_found_archive());
}

TEST_F(SpoolTest, AnInterruptedCreationDoesNotPassForASpoolOfThePreviousRelease) {
  // The creation fails after writing the object `cluster`, which is invalid without shards.
  EXPECT_ANY_THROW(Spool(directory.get_path(), UINT64_MAX, {"/archive"}, "cluster", Topology()));
  const Path path = directory.get_path() / "tideline-spool";
  ASSERT_TRUE(remove(path / kClusterName));
  const Archive objects({path}, "cluster", {.shards = {{}}});
  EXPECT_FALSE(open_spool({"/archive"}).has_found_archive());
  EXPECT_NO_THROW(spool->record_found_archive(7));
}

TEST_F(SpoolTest, RemembersItsArchiveAndPositionsUntilTheUrlChanges) {
  EXPECT_FALSE(open_spool({"/archive"}).has_found_archive());
  spool->record_found_archive(kLegacyIncarnation);
  spool->write_position(0, LogCursor::start_new_log(/*term_id=*/7, /*clock=*/100));
  EXPECT_TRUE(open_spool({"/archive"}).has_found_archive());
  EXPECT_EQ(spool->read_position(0).value().get_logged_clock(), 100);
  EXPECT_FALSE(open_spool({"/other"}).has_found_archive());
  EXPECT_FALSE(spool->read_position(0));
}

}  // namespace
}  // namespace tideline::archive
