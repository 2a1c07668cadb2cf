#include "storage/context/space_ledger.h"

namespace tideline {
namespace {

uint64_t get_device(const Path& directory) {
  const std::optional<PathStatus> status = get_path_status(directory);
  if (!status) throw_removal(directory);
  return status->id.device;
}

}  // namespace

SpaceLedger::Result SpaceLedger::Reservation::try_reserve_bytes(const Path& directory, uint64_t byte_count,
                                                                Headroom headroom) {
  const uint64_t device = get_device(directory);
  const uint64_t available_bytes = ledger_.file_system_.get_available_bytes(directory);
  const std::lock_guard lock(ledger_.mutex_);
  set_bytes(device, 0);
  if (byte_count == 0) return Result::kGranted;
  const uint64_t other_bytes = ledger_.reserved_bytes_by_device_[device];
  const uint64_t unusable_bytes =
      other_bytes > 0 ? other_bytes + headroom.shared_bytes : headroom.exclusive_bytes;
  if (unusable_bytes > available_bytes || byte_count > available_bytes - unusable_bytes)
    return other_bytes > 0 ? Result::kWaitForOthers : Result::kNoSpace;
  set_bytes(device, byte_count);
  return Result::kGranted;
}

void SpaceLedger::Reservation::release_bytes() {
  if (!is_held()) return;
  const std::lock_guard lock(ledger_.mutex_);
  set_bytes(device_, 0);
}

void SpaceLedger::Reservation::set_bytes(uint64_t device, uint64_t byte_count) {
  ledger_.reserved_bytes_by_device_[device_] -= byte_count_;
  ledger_.reserved_bytes_by_device_[device] += byte_count;
  device_ = device;
  byte_count_ = byte_count;
}

uint64_t SpaceLedger::get_reserved_bytes(uint64_t device) const {
  const std::lock_guard lock(mutex_);
  const auto entry = reserved_bytes_by_device_.find(device);
  return entry == reserved_bytes_by_device_.end() ? 0 : entry->second;
}

}  // namespace tideline
