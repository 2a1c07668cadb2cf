#include "admission/disk_space.h"

#include <gtest/gtest.h>

namespace tideline {
namespace {

constexpr uint64_t kMebibyte = 1 << 20;

DiskSpace classify_mebibytes(uint64_t capacity, uint64_t available,
                             DiskSpace previous = DiskSpace::kSufficient) {
  return classify_disk_space({capacity * kMebibyte, available * kMebibyte, 1536 * kMebibyte}, previous);
}

TEST(DiskSpaceTest, ReserveCoversTheStoragesWorkAndLiftsWithHysteresis) {
  EXPECT_EQ(classify_mebibytes(100'000, 2048), DiskSpace::kSufficient);
  EXPECT_EQ(classify_mebibytes(100'000, 2047), DiskSpace::kLow);
  EXPECT_EQ(classify_mebibytes(100'000, 2303, DiskSpace::kLow), DiskSpace::kLow);
  EXPECT_EQ(classify_mebibytes(100'000, 2304, DiskSpace::kLow), DiskSpace::kSufficient);
  EXPECT_EQ(classify_mebibytes(100'000, 127), DiskSpace::kExhausted);
  EXPECT_EQ(classify_mebibytes(100'000, 16), DiskSpace::kExhausted);
  EXPECT_EQ(classify_mebibytes(100'000, 15), DiskSpace::kFull);
  EXPECT_EQ(classify_mebibytes(100'000, 128, DiskSpace::kExhausted), DiskSpace::kLow);
}

TEST(DiskSpaceTest, IdleStorageAcceptsWritesAsSoonAsTheReserveIsFree) {
  DiskUsage usage{1024 * kMebibyte, 512 * kMebibyte, 1536 * kMebibyte, /*is_storage_idle=*/true};
  EXPECT_EQ(classify_disk_space(usage, DiskSpace::kLow), DiskSpace::kSufficient);
  --usage.available_bytes;
  EXPECT_EQ(classify_disk_space(usage, DiskSpace::kLow), DiskSpace::kLow);
}

TEST(DiskSpaceTest, HalfOfASmallFileSystemIsUsable) {
  EXPECT_EQ(classify_mebibytes(1024, 512), DiskSpace::kSufficient);
  EXPECT_EQ(classify_mebibytes(1024, 511), DiskSpace::kLow);
}

TEST(DiskSpaceTest, MissedEpochsLeaveThePendingBytesAndAMargin) {
  const auto get_usable_mebibytes = [](uint64_t available, uint64_t pending) {
    return get_usable_disk_bytes({100'000 * kMebibyte, available * kMebibyte, 1536 * kMebibyte},
                                 pending * kMebibyte) /
           kMebibyte;
  };
  EXPECT_EQ(get_usable_mebibytes(1000, 0), 936U);
  EXPECT_EQ(get_usable_mebibytes(1000, 900), 36U);
  EXPECT_EQ(get_usable_mebibytes(1000, 2000), 0U);
  EXPECT_EQ(get_usable_mebibytes(100, 0), 36U);
}

}  // namespace
}  // namespace tideline
