// Divides this machine's cores among the sites of a local cluster, as if each site had its own machine.
// Sharing all cores instead tripled the tail latency under load (journal/decisions/performance.md).
#pragma once

#include <cstddef>
#include <vector>

#include "model/ids.h"

namespace tideline {

// An empty list means every core. A small machine is not divided.
struct CorePartition {
  // Divides `cores`.
  CorePartition(const std::vector<int>& cores, size_t site_count);
  // Divides the cores that this thread may use.
  explicit CorePartition(size_t site_count);

  // Indexed by SiteId.
  std::vector<std::vector<int>> site_cores;
  // For the link emulator and the load generators.
  std::vector<int> other_cores;
};

// While it exists, this thread and the processes that it starts run on `cores`.
class ScopedAffinity {
 public:
  explicit ScopedAffinity(const std::vector<int>& cores);
  ScopedAffinity(const ScopedAffinity&) = delete;
  ScopedAffinity& operator=(const ScopedAffinity&) = delete;
  ~ScopedAffinity();

 private:
  std::vector<int> previous_cores_;
};

}  // namespace tideline
