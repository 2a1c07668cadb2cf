#include "config/machine_limits.h"

#include <gmock/gmock.h>

#include "config/cluster_config.h"
#include "config/files.h"
#include "support/temporary_directory.h"

namespace tideline {
namespace {

using testing::Eq;
using testing::HasSubstr;
using testing::Optional;
using testing::ThrowsMessage;

constexpr uint64_t kMebibyte = uint64_t{1} << 20;

class CgroupLimitsTest : public testing::Test {
 protected:
  void write_file(const std::string& relative_path, std::string_view text) {
    const std::filesystem::path file = root_.get_path() / relative_path;
    std::filesystem::create_directories(file.parent_path());
    replace_file(file, text);
  }
  CgroupLimits read_limits() const { return read_cgroup_limits(root_.get_path()); }

 private:
  TemporaryDirectory root_;
};

TEST_F(CgroupLimitsTest, FindsNoLimitWithoutCgroups) {
  EXPECT_THAT(read_limits().core_count, Eq(std::nullopt));
  EXPECT_THAT(read_limits().memory_bytes, Eq(std::nullopt));
}

TEST_F(CgroupLimitsTest, TakesTheLowestLimitOfAllAncestorsInVersion2) {
  write_file("proc/self/cgroup", "0::/system.slice/tideline@a:1.service\n");
  write_file("proc/self/mountinfo",
             "22 1 8:1 / / rw shared:1 - ext4 /dev/sda1 rw\n"
             "30 22 0:26 / /sys/fs/my\\040cgroup rw,nosuid shared:4 - cgroup2 cgroup2 rw,nsdelegate\n");
  const std::string slice = "sys/fs/my cgroup/system.slice/";
  const std::string service = slice + "tideline@a:1.service/";
  write_file(service + "cpu.max", "max 100000\n");
  write_file(service + "memory.max", "max\n");
  EXPECT_THAT(read_limits().core_count, Eq(std::nullopt));
  EXPECT_THAT(read_limits().memory_bytes, Eq(std::nullopt));

  write_file(slice + "cpu.max", "250000 100000\n");
  write_file(slice + "memory.max", "4000000000\n");
  write_file(service + "memory.max", "5000000000\n");
  EXPECT_THAT(read_limits().core_count, Optional(3));
  EXPECT_THAT(read_limits().memory_bytes, Optional(4'000'000'000));

  write_file(service + "cpu.max", "10000 100000\n");
  write_file(service + "memory.high", "3000000000\n");
  EXPECT_THAT(read_limits().core_count, Optional(1));
  EXPECT_THAT(read_limits().memory_bytes, Optional(3'000'000'000));
}

TEST_F(CgroupLimitsTest, ReadsTheSubtreeThatAContainerMountsInVersion1) {
  write_file("proc/self/cgroup", "5:memory:/docker/abc\n3:cpu,cpuacct:/docker/abc\n2:cpuset:/other\n0::/\n");
  write_file("proc/self/mountinfo",
             "31 30 0:27 /docker/abc /sys/fs/cgroup/cpu,cpuacct ro - cgroup cgroup rw,cpu,cpuacct\n"
             "32 30 0:28 /docker/abc /sys/fs/cgroup/memory ro - cgroup cgroup rw,memory\n"
             "33 30 0:28 /docker/xyz /sibling ro - cgroup cgroup rw,memory\n");
  write_file("sibling/memory.limit_in_bytes", "4096\n");
  write_file("sys/fs/cgroup/cpu,cpuacct/cpu.cfs_period_us", "50000\n");
  write_file("sys/fs/cgroup/cpu,cpuacct/cpu.cfs_quota_us", "-1\n");
  write_file("sys/fs/cgroup/memory/memory.limit_in_bytes", "9223372036854771712\n");
  EXPECT_THAT(read_limits().core_count, Eq(std::nullopt));
  EXPECT_THAT(read_limits().memory_bytes, Eq(std::nullopt));

  write_file("sys/fs/cgroup/cpu,cpuacct/cpu.cfs_quota_us", "100000\n");
  write_file("sys/fs/cgroup/memory/memory.limit_in_bytes", "1073741824\n");
  EXPECT_THAT(read_limits().core_count, Optional(2));
  EXPECT_THAT(read_limits().memory_bytes, Optional(1024 * kMebibyte));
}

TEST(MemoryBudgetLimitTest, DefaultFollowsTheUsableMemory) {
  EXPECT_EQ(choose_memory_budget(65'536 * kMebibyte), 8192 * kMebibyte);
  EXPECT_EQ(choose_memory_budget(2048 * kMebibyte), 1536 * kMebibyte);
  EXPECT_EQ(choose_memory_budget(kMebibyte), kMinMemoryBudgetBytes);
}

TEST(MemoryBudgetLimitTest, RefusesABudgetThatANodeCannotKeep) {
  NodeConfig node{.name = "a-1", .resources = {.memory_budget_bytes = 256 * kMebibyte}};
  EXPECT_NO_THROW(check_memory_budget(node, {}));
  node.resources.memory_budget_bytes = 128 * kMebibyte;
  EXPECT_THAT([&] { check_memory_budget(node, {}); },
              ThrowsMessage<ConfigError>(
                  HasSubstr("memory_budget of node a-1 is 128MiB, but a node needs at least 256MiB")));
}

// Neither raising nor lowering the budget would help.
TEST(MemoryBudgetLimitTest, RefusesACgroupLimitBelowTheSmallestBudget) {
  for (const uint64_t budget_mebibytes : {128, 256}) {
    const NodeConfig node{.name = "a-1", .resources = {.memory_budget_bytes = budget_mebibytes * kMebibyte}};
    EXPECT_THAT([&] { check_memory_budget(node, {.memory_bytes = 200 * kMebibyte}); },
                ThrowsMessage<ConfigError>(HasSubstr(
                    "is 200MiB, but a node needs a memory_budget of at least 256MiB; raise the limit")));
  }
}

TEST(MemoryBudgetLimitTest, RefusesABudgetOverTheCgroupLimit) {
  const NodeConfig node{.name = "a-1", .resources = {.memory_budget_bytes = 2048 * kMebibyte}};
  EXPECT_NO_THROW(check_memory_budget(node, {}));
  EXPECT_NO_THROW(check_memory_budget(node, {.memory_bytes = 2048 * kMebibyte}));
  EXPECT_THAT([&] { check_memory_budget(node, {.memory_bytes = 1024 * kMebibyte}); },
              ThrowsMessage<ConfigError>(HasSubstr(
                  "memory_budget of node a-1 is 2GiB, but the memory limit of its cgroup is 1GiB")));
}

}  // namespace
}  // namespace tideline
