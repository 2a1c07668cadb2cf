// The CPU and memory that this process may use, from which the default resources of a node follow.
#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>

namespace tideline {

// The lowest limits among a process's control group and its visible ancestors, in cgroup v1 or v2.
struct CgroupLimits {
  // The CPU quota, rounded up to whole cores.
  std::optional<uint64_t> core_count;
  std::optional<uint64_t> memory_bytes;
};

// Reads proc/self and the cgroup mounts below `root_directory`. A missing file means no limit.
CgroupLimits read_cgroup_limits(const std::filesystem::path& root_directory = "/");

// Returns the number of cores that the calling thread may run on, or the CPU quota if that is lower.
int count_cores();

// Returns the physical memory, or the cgroup's memory limit if that is lower.
uint64_t get_usable_memory_bytes();

}  // namespace tideline
