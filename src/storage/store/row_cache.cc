#include "storage/store/row_cache.h"

#include <array>
#include <bit>
#include <cstring>
#include <memory>
#include <utility>

#include "base/prefetch.h"

namespace tideline {

struct RowCache::Slot {
  struct HeapRow {
    char* bytes;
    uint32_t key_size;
    uint32_t value_size;
  };
  static constexpr uint8_t kOnHeap = UINT8_MAX;

  // The low 32 bits of the hash: the home slot, then the page.
  uint32_t hash;
  // 0 in an empty slot. kOnHeap if `bytes` holds a HeapRow.
  uint8_t key_size;
  uint8_t value_size;
  bool is_referenced;
  std::array<char, 57> bytes;

  bool is_empty() const { return key_size == 0; }
  HeapRow get_row() const {
    HeapRow row{const_cast<char*>(bytes.data()), key_size, value_size};
    if (key_size == kOnHeap) std::memcpy(&row, bytes.data(), sizeof(row));
    return row;
  }
};

namespace {

constexpr size_t kSlotBytes = 64;
constexpr size_t kSlotCount = BlockPool::kBlockBytes / kSlotBytes;
constexpr size_t kMaxPageRowCount = kSlotCount * 3 / 4;
constexpr size_t kMaxPageCount = (size_t{1} << 32) / kSlotCount;
constexpr size_t kHeapOverheadBytes = 16;
// Bounds the work of one call.
constexpr size_t kMaxSweepSlotCount = 4 * kSlotCount;

size_t get_next_index(size_t index) { return (index + 1) % kSlotCount; }

}  // namespace

inline size_t RowCache::get_page_index(uint64_t hash) const {
  const size_t modulus = std::bit_ceil(pages_.size());
  const size_t index = (static_cast<uint32_t>(hash) / kSlotCount) & (modulus - 1);
  return index < pages_.size() ? index : index - modulus / 2;
}

void RowCache::prefetch_rows(std::span<const uint64_t> hashes) const {
  static_assert(sizeof(Slot) == kSlotBytes);
  constexpr size_t kTypicalProbeCount = 2;
  if (pages_.empty()) return;
  for (const uint64_t hash : hashes) {
    const Slot* slots = pages_[get_page_index(hash)].slots;
#pragma GCC unroll 2
    for (size_t distance = 0; distance < kTypicalProbeCount; ++distance) {
      prefetch_memory(&slots[(hash + distance) % kSlotCount]);
    }
  }
}

RowCache::Slot& RowCache::probe_slot(const Page& page, uint64_t hash, std::string_view key) {
  for (size_t index = hash % kSlotCount;; index = get_next_index(index)) {
    Slot& slot = page.slots[index];
    if (slot.is_empty()) return slot;
    if (slot.hash != static_cast<uint32_t>(hash)) continue;
    const Slot::HeapRow row = slot.get_row();
    if (std::string_view(row.bytes, row.key_size) == key) return slot;
  }
}

std::optional<std::string_view> RowCache::find_value(uint64_t hash, std::string_view key) {
  if (pages_.empty()) return std::nullopt;
  Slot& slot = probe_slot(pages_[get_page_index(hash)], hash, key);
  if (slot.is_empty()) return std::nullopt;
  slot.is_referenced = true;
  const Slot::HeapRow row = slot.get_row();
  return std::string_view(row.bytes + row.key_size, row.value_size);
}

void RowCache::put_row(uint64_t hash, std::string_view key, std::string_view value) {
  if (pages_.empty()) split_page();
  const size_t size = key.size() + value.size();
  const bool is_inline = size <= sizeof(Slot::bytes);
  Slot& existing = probe_slot(pages_[get_page_index(hash)], hash, key);
  if (is_inline && existing.key_size == key.size()) {
    std::memcpy(existing.bytes.data() + key.size(), value.data(), value.size());
    existing.value_size = static_cast<uint8_t>(value.size());
    return;
  }
  Slot slot{static_cast<uint32_t>(hash),
            static_cast<uint8_t>(key.size()),
            static_cast<uint8_t>(value.size()),
            !existing.is_empty(),
            {}};
  if (!existing.is_empty()) erase_row(hash, key);
  char* bytes = slot.bytes.data();
  if (!is_inline) {
    if (!reserve_heap_bytes(size + kHeapOverheadBytes)) return;
    bytes = new char[size];
    const Slot::HeapRow row{bytes, static_cast<uint32_t>(key.size()), static_cast<uint32_t>(value.size())};
    std::memcpy(slot.bytes.data(), &row, sizeof(row));
    slot.key_size = Slot::kOnHeap;
  }
  std::copy(value.begin(), value.end(), std::copy(key.begin(), key.end(), bytes));
  if (pages_[get_page_index(hash)].row_count == kMaxPageRowCount && pages_.size() < kMaxPageCount &&
      get_memory_bytes() + BlockPool::kBlockBytes <= capacity_bytes_) {
    split_page();
  }
  Page& page = pages_[get_page_index(hash)];
  if (page.row_count == kMaxPageRowCount) evict_row(page, hash % kSlotCount);
  insert_slot(page, slot);
}

void RowCache::erase_row(uint64_t hash, std::string_view key) {
  if (pages_.empty()) return;
  Page& page = pages_[get_page_index(hash)];
  const Slot& slot = probe_slot(page, hash, key);
  if (!slot.is_empty()) erase_slot(page, &slot - page.slots);
}

RowCache::~RowCache() {
  for (const Page& page : pages_) {
    for (size_t index = 0; index < kSlotCount && heap_bytes_ > 0; ++index)
      release_heap_row(page.slots[index]);
    pool_.release_block(reinterpret_cast<char*>(page.slots));
  }
}

void RowCache::set_capacity(size_t capacity_bytes) {
  capacity_bytes_ = capacity_bytes;
  if (get_memory_bytes() > capacity_bytes_ && !pages_.empty()) reserve_heap_bytes(0);
}

void RowCache::insert_slot(Page& page, const Slot& slot) {
  size_t index = slot.hash % kSlotCount;
  while (!page.slots[index].is_empty()) index = get_next_index(index);
  page.slots[index] = slot;
  ++page.row_count;
}

// Shifts later rows of the probe sequence backwards, so that no tombstone is needed.
void RowCache::erase_slot(Page& page, size_t index) {
  release_heap_row(page.slots[index]);
  for (size_t next = get_next_index(index); !page.slots[next].is_empty(); next = get_next_index(next)) {
    if ((next - page.slots[next].hash) % kSlotCount >= (next - index) % kSlotCount) {
      page.slots[index] = page.slots[next];
      index = next;
    }
  }
  page.slots[index].key_size = 0;
  --page.row_count;
}

// Second-chance eviction. It starts where a row is about to be inserted, which keeps the density uniform.
void RowCache::evict_row(Page& page, size_t start_index) {
  size_t index = start_index;
  while (page.slots[index].is_empty() || std::exchange(page.slots[index].is_referenced, false)) {
    index = get_next_index(index);
  }
  erase_slot(page, index);
}

// Evicts until `size` more bytes fit: pages while they are the larger part of the memory, else heap rows.
bool RowCache::reserve_heap_bytes(size_t size) {
  if (size > capacity_bytes_ / 4) return false;
  for (size_t work = 0; get_memory_bytes() + size > capacity_bytes_; ++work) {
    if (work >= kMaxSweepSlotCount) return false;
    if (pages_.size() > 1 && heap_bytes_ < get_memory_bytes() / 2) {
      merge_last_page();
      work += kSlotCount;
    } else if (heap_bytes_ > 0) {
      Page& page = pages_[++sweep_position_ / kSlotCount % pages_.size()];
      Slot& slot = page.slots[sweep_position_ % kSlotCount];
      if (slot.key_size == Slot::kOnHeap && !std::exchange(slot.is_referenced, false)) {
        erase_slot(page, sweep_position_ % kSlotCount);
      }
    } else {
      return false;
    }
  }
  heap_bytes_ += size;
  return true;
}

void RowCache::split_page() {
  const auto allocate_page = [this] {
    auto* slots = reinterpret_cast<Slot*>(pool_.allocate_block());
    std::uninitialized_value_construct_n(slots, kSlotCount);
    return Page{slots, 0};
  };
  const size_t source_index = pages_.size() - std::bit_floor(pages_.size());
  pages_.push_back(allocate_page());
  if (pages_.size() == 1) return;
  const Page source = std::exchange(pages_[source_index], allocate_page());
  for (size_t index = 0; index < kSlotCount; ++index) {
    const Slot& slot = source.slots[index];
    if (!slot.is_empty()) insert_slot(pages_[get_page_index(slot.hash)], slot);
  }
  pool_.release_block(reinterpret_cast<char*>(source.slots));
}

void RowCache::merge_last_page() {
  const Page source = pages_.back();
  pages_.pop_back();
  for (size_t index = 0; index < kSlotCount; ++index) {
    const Slot& slot = source.slots[index];
    if (slot.is_empty()) continue;
    Page& page = pages_[get_page_index(slot.hash)];
    if (page.row_count == kMaxPageRowCount) evict_row(page, slot.hash % kSlotCount);
    insert_slot(page, slot);
  }
  pool_.release_block(reinterpret_cast<char*>(source.slots));
}

void RowCache::release_heap_row(const Slot& slot) {
  if (slot.key_size != Slot::kOnHeap) return;
  const Slot::HeapRow row = slot.get_row();
  heap_bytes_ -= row.key_size + row.value_size + kHeapOverheadBytes;
  delete[] row.bytes;
}

}  // namespace tideline
