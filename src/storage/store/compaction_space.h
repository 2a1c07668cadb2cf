// The disk space of one compaction. A node can run without any compaction, but not without its log and its
// checkpoints, so a compaction leaves them their space. Methods that reserve use the disk.
#pragma once

#include <algorithm>
#include <chrono>
#include <map>

#include "storage/context/store_context.h"
#include "storage/store/compaction_policy.h"

namespace tideline {

// What a compaction that ran out of space has shown about its output, so that it is not repeated in vain.
struct OutputBound {
  // Returns a lower bound of the output of a compaction of `byte_count` bytes. More input may contain
  // deletes, so for that the bound only limits the rate of attempts.
  uint64_t get_min_output_bytes(uint64_t byte_count, std::chrono::steady_clock::time_point now) const {
    return byte_count == input_bytes || (byte_count > input_bytes && now < expiry) ? output_bytes : 0;
  }

  uint64_t input_bytes = 0;
  uint64_t output_bytes = 0;
  std::chrono::steady_clock::time_point expiry;
};

// The OutputBounds of one family. Several of its windows can be due at once, so each keeps its own bound.
class OutputBounds {
 public:
  void set_bound(const RunWindow& window, const OutputBound& bound) {
    bounds_by_window_[{window.first_index, window.run_count}] = bound;
  }
  // A new run shifts the indexes of the others, so this considers the bounds of all windows.
  uint64_t get_min_output_bytes(uint64_t byte_count, std::chrono::steady_clock::time_point now) const {
    uint64_t output_bytes = 0;
    for (const auto& [window, bound] : bounds_by_window_)
      output_bytes = std::max(output_bytes, bound.get_min_output_bytes(byte_count, now));
    return output_bytes;
  }

 private:
  std::map<std::pair<size_t, size_t>, OutputBound> bounds_by_window_;
};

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
