// The cores on which a thread may run.
#pragma once

#include <sys/types.h>

#include <cstddef>
#include <vector>

namespace tideline {

// A `thread_id` of 0 means the calling thread.
std::vector<int> get_allowed_cores(pid_t thread_id = 0);
// Restricts the calling thread, and the threads and processes that it starts. An empty list changes nothing.
void set_allowed_cores(const std::vector<int>& cores);
// Replaces the affinity that the calling thread has inherited with that of the main thread.
void reset_allowed_cores();

// Returns subset `index` of `subset_count` disjoint subsets of `cores`, or nothing if there are fewer cores
// than subsets.
std::vector<int> select_core_subset(const std::vector<int>& cores, size_t index, size_t subset_count);

}  // namespace tideline
