// The disk space of one compaction. A node can run without any compaction, but not without its log and its
// checkpoints, so a compaction leaves them their space. Methods that reserve use the disk.
#pragma once

#include <algorithm>

#include "storage/context/store_context.h"

namespace tideline {

class CompactionSpace {
 public:
  // `directory` must outlive this object. `extra_headroom_bytes` stay free too.
  CompactionSpace(StoreContext& context, const Path& directory, uint64_t extra_headroom_bytes = 0)
      : context_(context),
        directory_(directory),
        extra_headroom_bytes_(extra_headroom_bytes),
        reservation_(context.space_ledger) {}

  SpaceLedger::Result try_reserve_output(uint64_t estimated_bytes) {
    estimated_bytes_ = estimated_bytes;
    return reserve_remainder(get_margin_bytes());
  }
  // Returns false if the rest of the output no longer fits. The smaller margin keeps a compaction that only
  // just fitted from restarting at each write to the volume.
  bool renew_reservation(uint64_t written_bytes) {
    written_bytes_ = written_bytes;
    return reserve_remainder(get_margin_bytes() / 2) == SpaceLedger::Result::kGranted;
  }
  void release_reservation() { reservation_.release_bytes(); }
  bool is_reserved() const { return reservation_.is_held(); }
  bool has_exceeded_estimate() const { return written_bytes_ > estimated_bytes_; }
  uint64_t get_written_bytes() const { return written_bytes_; }

 private:
  // Compactions free space, so a small one may run on a volume that is almost full. The estimate of
  // a large one can be 0.
  uint64_t get_margin_bytes() const {
    return std::min(context_.get_log_margin_bytes(), std::max(estimated_bytes_, written_bytes_) / 2);
  }

  SpaceLedger::Result reserve_remainder(uint64_t margin_bytes) {
    const uint64_t headroom_bytes =
        margin_bytes + extra_headroom_bytes_ + context_.checkpoint_scheduler.get_memory_bytes();
    // The ledger grants 0 bytes without checking the headroom.
    const uint64_t remaining_bytes =
        estimated_bytes_ > written_bytes_ ? estimated_bytes_ - written_bytes_ : 1;
    return reservation_.try_reserve_bytes(directory_, remaining_bytes, {headroom_bytes, headroom_bytes});
  }

  StoreContext& context_;
  const Path& directory_;
  const uint64_t extra_headroom_bytes_;
  SpaceLedger::Reservation reservation_;
  uint64_t estimated_bytes_ = 0;
  uint64_t written_bytes_ = 0;
};

}  // namespace tideline
