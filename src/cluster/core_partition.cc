#include "cluster/core_partition.h"

#include "base/affinity.h"

namespace tideline {
namespace {

// With fewer, a site cannot absorb a burst.
constexpr size_t kMinCoresPerSite = 4;

}  // namespace

CorePartition::CorePartition(const std::vector<int>& cores, size_t site_count) : site_cores(site_count) {
  // The servers take about four fifths of the CPU time of a benchmark.
  const size_t cores_per_site = cores.size() * 4 / 5 / site_count;
  if (cores_per_site < kMinCoresPerSite) return;
  for (size_t index = 0; index < cores.size(); ++index) {
    const size_t site = index / cores_per_site;
    (site < site_count ? site_cores[site] : other_cores).push_back(cores[index]);
  }
}

CorePartition::CorePartition(size_t site_count) : CorePartition(get_allowed_cores(), site_count) {}

ScopedAffinity::ScopedAffinity(const std::vector<int>& cores) : previous_cores_(get_allowed_cores()) {
  set_allowed_cores(cores);
}

ScopedAffinity::~ScopedAffinity() { set_allowed_cores(previous_cores_); }

}  // namespace tideline
