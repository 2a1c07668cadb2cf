#include "server/monitoring/data_volumes.h"

#include <gtest/gtest.h>

#include "support/temporary_directory.h"

namespace tideline {
namespace {

namespace fs = std::filesystem;

// /proc stands for another volume, which has no free space.
TEST(DataVolumesTest, MeasuresTheVolumeOfEveryDirectory) {
  for (const std::string name : {"data", "data/log", "data/shard-3"}) {
    const TemporaryDirectory directory;
    const fs::path& root = directory.get_path();
    for (const char* other_name : {"data/log", "data/shard-0", "data/shard-3"})
      fs::create_directories(root / other_name);
    EXPECT_GT(DataVolumes(root).measure_volumes(/*working_bytes=*/0).available_bytes, 0);
    fs::remove_all(root / name);
    fs::create_directory_symlink("/proc/sys", root / name);
    const VolumeReport report = DataVolumes(root).measure_volumes(/*working_bytes=*/0);
    // The temporary directory has priority if it is short of space itself.
    EXPECT_TRUE(report.available_bytes == 0 || report.space != DiskSpace::kSufficient) << name;
  }
}

TEST(DataVolumesTest, TheVolumeOfTheLogDoesNotLimitTheStores) {
  for (const std::string name : {"data/log", "data/shard-0"}) {
    const TemporaryDirectory directory;
    const fs::path& root = directory.get_path();
    for (const char* other_name : {"data/log", "data/shard-0", "data/shard-3"})
      fs::create_directories(root / other_name);
    fs::remove_all(root / name);
    fs::create_directory_symlink("/proc/sys", root / name);
    const UsableDiskBytes usable_bytes =
        DataVolumes(root).measure_usable_bytes(/*working_bytes=*/0, [](uint64_t /*device*/) { return 0; });
    EXPECT_EQ(usable_bytes.on_all_volumes, 0);
    EXPECT_EQ(usable_bytes.on_store_volumes > 0, name == "data/log");
    EXPECT_LT(usable_bytes.on_store_volumes, UINT64_MAX);
  }
}

}  // namespace
}  // namespace tideline
