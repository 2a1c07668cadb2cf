// What unpacking an epoch yields: its records, and the counters that it changes. A leader keeps this from
// packing the epoch, so only its followers unpack it.
#pragma once

#include <memory>
#include <span>

#include "protocol/records/padded_reader.h"
#include "protocol/records/record_template.h"

namespace tideline {

class UnpackedEpoch {
 public:
  // `context` has packed `records`, without defining a template.
  UnpackedEpoch(uint8_t packing_number, std::string_view records, const PackingContext& context)
      : packing_number_(packing_number), records_size_(records.size()) {
    // Without the processor's instruction, counting the bits first would cost as much.
    std::array<char, kCounterCount * sizeof(CounterChange)> changes;
    for (size_t word = 0; word < context.changed_counters.size(); ++word) {
      for (uint64_t mask = context.changed_counters[word]; mask != 0; mask &= mask - 1) {
        const auto index = static_cast<uint16_t>(64 * word + std::countr_zero(mask));
        new (&changes[changes_size_]) CounterChange{context.counters[index], index};
        changes_size_ += sizeof(CounterChange);
      }
    }
    bytes_ = std::make_unique_for_overwrite<char[]>(get_memory_bytes());  // NOLINT(modernize-avoid-c-arrays)
    copy_bytes(copy_bytes(bytes_.get(), {changes.data(), changes_size_}), records);
  }

  uint8_t get_packing_number() const { return packing_number_; }
  // kRecordPaddingBytes of readable memory follow them.
  std::string_view get_records() const { return {bytes_.get() + changes_size_, records_size_}; }
  void update_counters(uint64_t* counters) const {
    for (size_t offset = 0; offset < changes_size_; offset += sizeof(CounterChange)) {
      const auto& change = *reinterpret_cast<const CounterChange*>(bytes_.get() + offset);
      counters[change.index] = change.value;
    }
  }
  void prefetch_start(size_t max_bytes) const {
    prefetch_bytes(bytes_.get(), std::min(max_bytes, changes_size_ + records_size_));
  }
  size_t get_memory_bytes() const { return changes_size_ + records_size_ + kRecordPaddingBytes; }

 private:
  struct __attribute__((packed)) CounterChange {
    uint64_t value;
    uint16_t index;
  };

  uint8_t packing_number_;
  size_t records_size_;
  size_t changes_size_ = 0;
  // The changes, the records and the padding.
  std::unique_ptr<char[]> bytes_;  // NOLINT(modernize-avoid-c-arrays)
};

}  // namespace tideline
