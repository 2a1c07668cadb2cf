#include "base/affinity.h"

#include <sched.h>
#include <unistd.h>

namespace tideline {

std::vector<int> get_allowed_cores(pid_t thread_id) {
  cpu_set_t set;
  CPU_ZERO(&set);
  sched_getaffinity(thread_id, sizeof set, &set);
  std::vector<int> cores;
  for (int core = 0; core < CPU_SETSIZE; ++core) {
    if (CPU_ISSET(core, &set)) cores.push_back(core);
  }
  return cores;
}

void set_allowed_cores(const std::vector<int>& cores) {
  if (cores.empty()) return;
  cpu_set_t set;
  CPU_ZERO(&set);
  for (const int core : cores) CPU_SET(core, &set);
  sched_setaffinity(0, sizeof set, &set);
}

void reset_allowed_cores() { set_allowed_cores(get_allowed_cores(getpid())); }

std::vector<int> select_core_subset(const std::vector<int>& cores, size_t index, size_t subset_count) {
  if (cores.size() < subset_count) return {};
  std::vector<int> subset;
  for (; index < cores.size(); index += subset_count) subset.push_back(cores[index]);
  return subset;
}

}  // namespace tideline
