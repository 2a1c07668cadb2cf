#include "archive/store/object_store.h"

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <sys/stat.h>
#include <unistd.h>

#include "archive/archive_error.h"
#include "archive/tasks.h"
#include "support/temporary_directory.h"

namespace tideline::archive {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// test_s3.py runs these tests on its server too.
class ObjectStoreTest : public testing::Test {
 protected:
  ObjectStoreTest() {
    const char* url = std::getenv("TIDELINE_TEST_STORE_URL");
    store = open_object_store(fmt::format("{}/{}", url != nullptr ? url : directory.get_path().c_str(),
                                          testing::UnitTest::GetInstance()->current_test_info()->name()));
  }

  std::vector<std::string> list_names(const std::string& prefix, const std::string& start_after = "") {
    std::vector<std::string> names;
    for (const ObjectInfo& object : store->list_objects(prefix, start_after)) names.push_back(object.name);
    return names;
  }

  TemporaryDirectory directory;
  std::unique_ptr<ObjectStore> store;
};

TEST_F(ObjectStoreTest, ListsOnlyTheFirstObjects) {
  for (const char* name : {"a/c", "a/b/2", "a/b-1", "a/b/1", "a/a"}) store->write_object(name, "");
  const std::vector<ObjectInfo> objects = store->list_objects("a/", "a/a", 2);
  ASSERT_EQ(objects.size(), 2);
  EXPECT_EQ(objects[0].name, "a/b-1");
  EXPECT_EQ(objects[1].name, "a/b/1");
}

TEST_F(ObjectStoreTest, WritesReplacesAndRemovesAnObject) {
  EXPECT_EQ(store->read_object("a/name"), std::nullopt);
  store->write_object("a/name", "first");
  const std::string large_value(20 << 20, '\0');
  store->write_object("a/name", large_value);
  EXPECT_TRUE(store->read_object("a/name") == large_value);
  EXPECT_EQ(store->find_object("a/name").value().size, large_value.size());
  EXPECT_FALSE(store->find_object("a/nam"));
  EXPECT_TRUE(store->is_readable("a/name"));
  EXPECT_FALSE(store->is_readable("a/nam"));
  store->remove_object("a/name");
  store->remove_object("a/name");
  EXPECT_FALSE(store->find_object("a/name"));
}

TEST_F(ObjectStoreTest, ListsInOrderAfterAName) {
  for (const char* name : {"a/2/1", "a/1/5", "a/1/3", "a/0/9", "b/1/4"}) store->write_object(name, "x");
  EXPECT_THAT(list_names("a/"), ElementsAre("a/0/9", "a/1/3", "a/1/5", "a/2/1"));
  EXPECT_THAT(list_names("a/", "a/1/3"), ElementsAre("a/1/5", "a/2/1"));
  EXPECT_THAT(list_names("a/", "a/1/4"), ElementsAre("a/1/5", "a/2/1"));
  EXPECT_THAT(list_names("b/", "b/0/7"), ElementsAre("b/1/4"));
  EXPECT_THAT(list_names("c/"), IsEmpty());
}

TEST_F(ObjectStoreTest, ListsMoreThanOnePage) {
  std::vector<std::string> names(1100);
  run_in_parallel(names.size(), kRequestThreadCount, [&](size_t index) {
    names[index] = fmt::format("a/{}/{:04}", index / 400, index);
    store->write_object(names[index], "x");
  });
  EXPECT_EQ(list_names("a/", "a/0/0"), names);
}

TEST(DirectoryStoreTest, AnAbsentVolumeIsNotAnEmptyStore) {
  const TemporaryDirectory directory;
  const std::filesystem::path path = directory.get_path() / "store";
  const std::unique_ptr<ObjectStore> store = open_directory_store(path);
  store->write_object("marker", "x");
  store->require_object("marker");
  rename(path, directory.get_path() / "volume");
  for (const bool has_mount_point : {false, true}) {
    if (has_mount_point) create_directory(path);
    EXPECT_THROW(store->write_object("a/name", "x"), StoreOutageError);
    EXPECT_THROW(store->list_objects("a/"), StoreOutageError);
    EXPECT_THROW(store->read_object("a/name"), StoreOutageError);
    EXPECT_THROW(store->remove_object("a/name"), StoreOutageError);
    EXPECT_TRUE(has_mount_point ? is_empty(path) : !exists(path));
  }
}

TEST(DirectoryStoreTest, ObjectsAreSharedOnlyWithAGroupThatMayWriteToTheDirectory) {
  using std::filesystem::perms;
  for (const auto& [directory_mode, object_mode] : {std::pair(0755, 0600), std::pair(0775, 0660)}) {
    const TemporaryDirectory directory;
    permissions(directory.get_path(), perms(directory_mode));
    open_directory_store(directory.get_path())->write_object("a/name", "x");
    EXPECT_EQ(status(directory.get_path() / "a/name").permissions(), perms(object_mode));
  }
}

TEST(DirectoryStoreTest, WhatRootWritesBelongsToTheOwnerOfTheStore) {
  constexpr uid_t kOwner = 65534;
  const TemporaryDirectory directory;
  if (chown(directory.get_path().c_str(), kOwner, kOwner) != 0) GTEST_SKIP() << "it needs root";
  open_directory_store(directory.get_path())->write_object("a/b/name", "x");
  for (const auto& entry : std::filesystem::recursive_directory_iterator(directory.get_path())) {
    struct stat status {};
    ASSERT_EQ(stat(entry.path().c_str(), &status), 0);
    EXPECT_EQ(status.st_uid, kOwner) << entry.path();
  }
}

TEST(ObjectStoreUrlTest, RefusesMalformedUrls) {
  for (const char* url : {"", "gs://bucket", "S3://bucket", "s3://", "s3:/bucket", "s3://bucket/../other"})
    EXPECT_THROW(open_object_store(url), std::runtime_error) << url;
}

}  // namespace
}  // namespace tideline::archive
