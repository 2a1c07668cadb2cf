#include "cluster/core_partition.h"

#include <gmock/gmock.h>

#include <numeric>

namespace tideline {
namespace {

using ::testing::Each;
using ::testing::ElementsAre;
using ::testing::IsEmpty;

std::vector<int> make_cores(int first_core, size_t count) {
  std::vector<int> cores(count);
  std::iota(cores.begin(), cores.end(), first_core);
  return cores;
}

TEST(CorePartition, GivesEachSiteItsOwnAllowedCores) {
  const CorePartition partition(make_cores(8, 32), 5);
  EXPECT_THAT(partition.site_cores[0], ElementsAre(8, 9, 10, 11, 12));
  EXPECT_THAT(partition.site_cores[4], ElementsAre(28, 29, 30, 31, 32));
  EXPECT_EQ(partition.other_cores, make_cores(33, 7));
}

TEST(CorePartition, DoesNotDivideASmallMachine) {
  const CorePartition partition(make_cores(0, 16), 5);
  EXPECT_THAT(partition.site_cores, Each(IsEmpty()));
  EXPECT_THAT(partition.other_cores, IsEmpty());
}

}  // namespace
}  // namespace tideline
