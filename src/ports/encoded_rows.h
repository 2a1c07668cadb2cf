// The layout of one write in a store's write buffer. A replica passes its rows to the store in this layout,
// so the store only copies them.
#pragma once

#include <cstring>
#include <new>

#include "base/check.h"
#include "ports/key_encoding.h"
#include "ports/versioned_reader.h"

namespace tideline {

// Followed by the stored key, the encoded Value and the version. A request has no version. That of an item is
// eight bytes of its clock and, for a delta, the encoded amount.
struct __attribute__((packed)) BufferedRow {
  static constexpr uint32_t kStampedBit = 1 << 5;
  static constexpr int kValueSizeShift = 6;
  static constexpr size_t kMaxValueSize = UINT32_MAX >> kValueSizeShift;
  // What follows the header exceeds the partition, the item and the bytes of the value by at most this.
  static constexpr size_t kMaxOverheadBytes =
      kMaxKeyOverheadBytes + 1 + 2 * kMaxVarintBytes + sizeof(RowVersion::clock);

  // The previous row of the same chain. It is set when the row is indexed.
  const BufferedRow* previous;
  // From the lowest bit: the size of the version, whether the row is a RowKind::kStampedItem, and the size of
  // the value. GCC would load packed bit-fields byte by byte.
  uint32_t sizes;
  uint16_t key_size;

  // `key_size` counts the partition and the item, and `value_size` the bytes of the value.
  static bool can_hold(size_t key_size, size_t value_size) {
    return key_size <= UINT16_MAX - kMaxOverheadBytes && value_size <= kMaxValueSize - kMaxOverheadBytes;
  }
  // Completes the row at `position`, whose key, value and version have been written.
  static BufferedRow& write_header(char* position, RowKind kind, const char* key_end, const char* value_end,
                                   const char* end) {
    const size_t sizes = (value_end - key_end) << kValueSizeShift |
                         (kind == RowKind::kStampedItem ? kStampedBit : 0) | (end - value_end);
    return *new (position) BufferedRow{nullptr, static_cast<uint32_t>(sizes),
                                       static_cast<uint16_t>(key_end - position - sizeof(BufferedRow))};
  }

  std::string_view get_key() const { return {reinterpret_cast<const char*>(this + 1), key_size}; }
  std::string_view get_value() const { return {get_key().end(), sizes >> kValueSizeShift}; }
  const char* get_end() const { return get_value().end() + sizes % kStampedBit; }
  bool is_tombstone() const { return get_value().size() == sizeof(ValueKind); }

  // These are for items.
  std::string_view get_partition() const {
    std::string_view partition;
    TIDELINE_CHECK(Decoder(get_key().substr(sizeof(PartitionTag))).read(partition));
    return partition;
  }
  std::string_view get_item() const { return {get_partition().end(), get_key().end()}; }
  uint64_t get_clock() const {
    uint64_t clock = 0;
    std::memcpy(&clock, get_value().end(), sizeof(clock));
    return clock;
  }
  bool is_stamped() const { return (sizes & kStampedBit) != 0; }
  bool is_delta() const { return sizes % kStampedBit > sizeof(uint64_t); }
  int64_t get_delta_amount() const {
    int64_t amount = 0;
    TIDELINE_CHECK(decode(std::string_view(get_value().end() + sizeof(uint64_t), get_end()), amount));
    return amount;
  }
};

// Calls `visit` with the RowKey, the Value and the RowVersion of each of the contiguous BufferedRows `rows`.
void decode_buffered_rows(Tree tree, std::string_view rows, const auto& visit) {
  for (const char* position = rows.data(); position != rows.end();) {
    const auto& row = *reinterpret_cast<const BufferedRow*>(position);
    position = row.get_end();
    Value value;
    TIDELINE_CHECK(decode(row.get_value(), value));
    if (tree == kRequestTree) {
      const std::optional<RowKey> key = parse_request_key(row.get_key());
      TIDELINE_CHECK(key.has_value());
      visit(key.value_or(RowKey()), value, RowVersion());
      continue;
    }
    const std::string_view partition = row.get_partition();
    const RowKey key{row.is_stamped() ? RowKind::kStampedItem : RowKind::kItem, partition, row.get_item(),
                     hash_bytes(partition)};
    RowVersion version{row.get_clock()};
    if (row.is_delta()) version.delta_amount = row.get_delta_amount();
    visit(key, value, version);
  }
}

}  // namespace tideline
