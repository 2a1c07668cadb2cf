#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <memory>
#include <utility>
#include <vector>

#include "base/prefetch.h"

namespace tideline {

// A hash table of pointers, for entries that come and go a round trip apart. Each access then misses the
// cache, and here it misses once: an Abseil table misses twice, and keeps the capacity of its largest burst.
// `Pointer` is a raw or a unique pointer. The table never reads an object except through `is_match`.
template <typename Pointer>
class PointerTable {
 public:
  PointerTable() : slots_(kMinCapacity) {}

  size_t get_size() const { return size_; }
  void prefetch_entry(uint64_t hash) const { prefetch_memory(&slots_[get_home(hash)]); }

  // Returns the first object with `hash`, or null, without reading any object.
  auto* find_candidate(uint64_t hash) const {
    return find_object(hash, [](const auto& /*object*/) { return true; });
  }
  // Returns the first object with `hash` for which `is_match` is true, or null.
  auto* find_object(uint64_t hash, const auto& is_match) const {
    size_t index = get_home(hash);
    while (slots_[index].pointer != nullptr &&
           (slots_[index].hash != hash || !is_match(*slots_[index].pointer)))
      index = get_next(index);
    return std::to_address(slots_[index].pointer);
  }

  void insert_object(uint64_t hash, Pointer pointer) {
    if (++size_ > slots_.size() / 2) set_capacity(2 * slots_.size());
    fill_slot({hash, std::move(pointer)});
  }

  // Removes and returns `object`, which is in the table under `hash`.
  Pointer extract_object(uint64_t hash, const auto& object) {
    size_t hole = get_home(hash);
    while (std::to_address(slots_[hole].pointer) != &object) hole = get_next(hole);
    Pointer pointer = std::exchange(slots_[hole].pointer, nullptr);
    // Later entries of the run move back, unless that would put them before their home.
    const size_t mask = slots_.size() - 1;
    for (size_t index = get_next(hole); slots_[index].pointer != nullptr; index = get_next(index)) {
      if (((index - get_home(slots_[index].hash)) & mask) < ((index - hole) & mask)) continue;
      std::swap(slots_[hole], slots_[index]);
      hole = index;
    }
    if (--size_ < slots_.size() / 16 && slots_.size() > kMinCapacity) set_capacity(slots_.size() / 2);
    return pointer;
  }

 private:
  static constexpr size_t kMinCapacity = 64;

  struct Slot {
    uint64_t hash = 0;
    Pointer pointer = nullptr;
  };

  // The multiplication spreads hashes that differ only in their low or their high bits.
  size_t get_home(uint64_t hash) const {
    return (hash * 0x9E37'79B9'7F4A'7C15) >> (64 - std::countr_zero(slots_.size()));
  }
  size_t get_next(size_t index) const { return (index + 1) & (slots_.size() - 1); }

  void fill_slot(Slot slot) {
    size_t index = get_home(slot.hash);
    while (slots_[index].pointer != nullptr) index = get_next(index);
    slots_[index] = std::move(slot);
  }

  [[gnu::noinline]] void set_capacity(size_t capacity) {
    for (Slot& slot : std::exchange(slots_, std::vector<Slot>(capacity))) {
      if (slot.pointer != nullptr) fill_slot(std::move(slot));
    }
  }

  // Their number is a power of two.
  std::vector<Slot> slots_;
  size_t size_ = 0;
};

}  // namespace tideline
