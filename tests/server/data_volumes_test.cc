#include "server/monitoring/data_volumes.h"

#include <absl/cleanup/cleanup.h>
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

// data/ is on the smaller of two volumes, and all that it contains on the other.
TEST(DataVolumesTest, VolumeOfNewReplicasLimitsTheSpareBytes) {
  const TemporaryDirectory directory;
  fs::path small_directory = fs::path("/dev/shm") / directory.get_path().filename();
  fs::create_directory(small_directory);
  const absl::Cleanup cleanup = [path = small_directory] { fs::remove_all(path); };
  fs::path large_directory = directory.get_path();
  const auto measure_bytes = [](const fs::path& path) { return fs::space(path).available; };
  if (measure_bytes(small_directory) > measure_bytes(large_directory))
    std::swap(small_directory, large_directory);
  fs::create_directory(small_directory / "data");
  for (const char* name : {"log", "shard-0"})
    fs::create_directory_symlink(large_directory, small_directory / "data" / name);
  DataVolumes volumes(small_directory);
  volumes.measure_volumes(/*working_bytes=*/0);
  // The reserve, which is subtracted, exceeds what other processes free meanwhile.
  EXPECT_LE(volumes.get_spare_bytes(), measure_bytes(small_directory));
}

}  // namespace
}  // namespace tideline
