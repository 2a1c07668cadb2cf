#include "admission/catch_up_space.h"

#include <algorithm>

#include "admission/disk_space.h"

namespace tideline {
namespace {

// An epoch takes space in the log and in a table, and a measurement does not show it at once.
constexpr uint64_t kSpacePerCreditByte = 4;
constexpr uint64_t kSpacePerAllowanceByte = 16;

}  // namespace

void CatchUpSpace::record_usage(uint64_t available_bytes, uint64_t reserve_bytes) {
  const uint64_t min_bytes =
      std::min(available_bytes, reserve_bytes - std::min(kDiskMarginBytes, reserve_bytes / 2));
  const auto credit_bytes = static_cast<int64_t>((available_bytes - min_bytes) / kSpacePerCreditByte);
  const auto allowance_bytes = static_cast<int64_t>(min_bytes / kSpacePerAllowanceByte);
  credit_bytes_ = credit_bytes;
  if (credit_bytes > 0 || allowance_bytes < allowance_bytes_) allowance_bytes_ = allowance_bytes;
}

}  // namespace tideline
