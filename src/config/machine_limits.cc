#include "config/machine_limits.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>
#include <sched.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <string>
#include <vector>

namespace tideline {
namespace {

namespace fs = std::filesystem;
using Fields = std::vector<std::string>;

// Version 1 shows the absence of a memory limit as a number just under 2^63.
constexpr int64_t kMinUnlimitedValue = int64_t{1} << 62;

std::vector<Fields> read_table(const fs::path& file, auto delimiter) {
  std::vector<Fields> rows;
  std::ifstream stream(file);
  for (std::string line; std::getline(stream, line);) rows.push_back(absl::StrSplit(line, delimiter));
  return rows;
}

bool has_item(const std::string& comma_separated_list, const std::string& item) {
  return std::ranges::count(Fields(absl::StrSplit(comma_separated_list, ',')), item) > 0;
}

// mountinfo has octal escapes for spaces and backslashes.
fs::path unescape_path(const std::string& text) {
  std::string path;
  absl::CUnescape(text, &path);
  return path;
}

// Returns the directories of the process's cgroup and of its visible ancestors, in the version 1 hierarchy of
// `controller`, or in the version 2 hierarchy if `controller` is empty. proc(5) describes both files.
std::vector<fs::path> find_cgroup_directories(const fs::path& root_directory, const std::string& controller) {
  fs::path cgroup;
  for (const Fields& row : read_table(root_directory / "proc/self/cgroup", absl::MaxSplits(':', 2))) {
    if (row.size() == 3 && has_item(row[1], controller)) cgroup = row[2];
  }
  std::vector<fs::path> directories;
  for (const Fields& row : read_table(root_directory / "proc/self/mountinfo", ' ')) {
    if (row.size() < 10) continue;
    const std::string& type = row[row.size() - 3];
    if (controller.empty() ? type != "cgroup2" : (type != "cgroup" || !has_item(row.back(), controller)))
      continue;
    // A container mounts only its own subtree.
    const fs::path relative_path = cgroup.lexically_relative(unescape_path(row[3]));
    if (relative_path.empty() || *relative_path.begin() == "..") continue;
    directories.push_back(root_directory / unescape_path(row[4]).relative_path());
    for (const fs::path& name : relative_path) directories.push_back(directories.back() / name);
  }
  return directories;
}

// Returns none for "max" and -1, which mean no limit.
std::optional<uint64_t> read_limit(const fs::path& file) {
  int64_t value = -1;
  if (!(std::ifstream(file) >> value) || value < 0 || value >= kMinUnlimitedValue) return std::nullopt;
  return value;
}

std::optional<uint64_t> compute_core_count(std::optional<uint64_t> quota, std::optional<uint64_t> period) {
  if (!quota || period.value_or(0) == 0) return std::nullopt;
  return (*quota + *period - 1) / *period;
}

void lower_limit(std::optional<uint64_t>& limit, std::optional<uint64_t> value) {
  if (value) limit = std::min(*value, limit.value_or(*value));
}

const CgroupLimits& get_process_limits() {
  static const CgroupLimits limits = read_cgroup_limits();
  return limits;
}

}  // namespace

CgroupLimits read_cgroup_limits(const fs::path& root_directory) {
  CgroupLimits limits;
  for (const fs::path& directory : find_cgroup_directories(root_directory, "")) {
    uint64_t quota = 0;
    uint64_t period = 0;
    if (std::ifstream(directory / "cpu.max") >> quota >> period)
      lower_limit(limits.core_count, compute_core_count(quota, period));
    lower_limit(limits.memory_bytes, read_limit(directory / "memory.max"));
    // Above this one the kernel throttles the process.
    lower_limit(limits.memory_bytes, read_limit(directory / "memory.high"));
  }
  for (const fs::path& directory : find_cgroup_directories(root_directory, "cpu")) {
    lower_limit(limits.core_count, compute_core_count(read_limit(directory / "cpu.cfs_quota_us"),
                                                      read_limit(directory / "cpu.cfs_period_us")));
  }
  for (const fs::path& directory : find_cgroup_directories(root_directory, "memory")) {
    lower_limit(limits.memory_bytes, read_limit(directory / "memory.limit_in_bytes"));
  }
  return limits;
}

int count_cores() {
  cpu_set_t cores;
  // The call fails on a machine with more cores than cpu_set_t holds.
  const uint64_t core_count =
      sched_getaffinity(0, sizeof(cores), &cores) == 0 ? CPU_COUNT(&cores) : CPU_SETSIZE;
  return static_cast<int>(std::min(core_count, get_process_limits().core_count.value_or(core_count)));
}

uint64_t get_usable_memory_bytes() {
  const auto physical_bytes = static_cast<uint64_t>(sysconf(_SC_PHYS_PAGES)) * sysconf(_SC_PAGESIZE);
  return std::min(physical_bytes, get_process_limits().memory_bytes.value_or(physical_bytes));
}

}  // namespace tideline
