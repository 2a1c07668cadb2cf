#include "admission/catch_up_space.h"

#include <algorithm>

#include "admission/disk_space.h"

namespace tideline {
namespace {

// An epoch takes space in the log and in a table, and a measurement does not show it at once.
constexpr uint64_t kSpacePerCreditByte = 4;

}  // namespace

// A node that is short of space may still use a quarter of it. So it gets over a downtime, and then receives
// the deletes that free its disk.
void CatchUpSpace::record_usage(uint64_t available_bytes, uint64_t reserve_bytes) {
  const uint64_t working_bytes = reserve_bytes - std::min(kDiskMarginBytes, reserve_bytes / 2);
  if (available_bytes > working_bytes) charged_bytes_ = 0;
  initial_available_bytes_ = std::clamp(initial_available_bytes_, available_bytes,
                                        available_bytes + kSpacePerCreditByte * charged_bytes_);
  const uint64_t min_bytes = std::min({available_bytes, working_bytes, initial_available_bytes_ / 4 * 3});
  credit_bytes_ = static_cast<int64_t>((available_bytes - min_bytes) / kSpacePerCreditByte);
}

}  // namespace tideline
