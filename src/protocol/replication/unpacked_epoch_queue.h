// The UnpackedEpochs of a leader's own epochs, from sealing each until it is applied.
#pragma once

#include <optional>

#include "base/ring_queue.h"
#include "ports/log.h"
#include "protocol/records/unpacked_epoch.h"

namespace tideline {

class UnpackedEpochQueue {
 public:
  // The index of `logged` exceeds all earlier ones. An epoch that does not fit is dropped, and later unpacked
  // from the log.
  void add_epoch(const Epoch& logged, UnpackedEpoch epoch) {
    if (memory_bytes_ + epoch.get_memory_bytes() > kMaxMemoryBytes) return;
    memory_bytes_ += epoch.get_memory_bytes();
    entries_.push_back({logged.index, logged.term, std::move(epoch)});
  }
  // Removes the epochs up to the index of `logged`, and returns that one if it was present.
  std::optional<UnpackedEpoch> take_epoch(const Epoch& logged) {
    std::optional<UnpackedEpoch> epoch;
    for (; !entries_.empty() && entries_.front().index <= logged.index; entries_.pop_front()) {
      Entry& entry = entries_.front();
      memory_bytes_ -= entry.epoch.get_memory_bytes();
      if (entry.index == logged.index && entry.term == logged.term) epoch = std::move(entry.epoch);
    }
    return epoch;
  }
  void drop_epochs() {
    entries_ = {};
    memory_bytes_ = 0;
  }

 private:
  // A round trip of the records of a hot shard.
  static constexpr size_t kMaxMemoryBytes = size_t{8} << 20;

  struct Entry {
    EpochIndex index;
    Term term;
    UnpackedEpoch epoch;
  };

  RingQueue<Entry> entries_;
  size_t memory_bytes_ = 0;
};

}  // namespace tideline
