// Operations on the stored keys that ports/key_encoding.h defines.
#pragma once

#include <algorithm>
#include <cstring>
#include <string>
#include <string_view>

#include "base/codec.h"
#include "base/hash.h"
#include "model/partition_set.h"
#include "ports/key_encoding.h"
#include "ports/shard_store.h"

namespace tideline {

// Returns the bytes of `stored_key` up to the end of the string at `offset`, or all if there is none.
inline std::string_view get_key_head(std::string_view stored_key, size_t offset) {
  if (offset < stored_key.size() && static_cast<uint8_t>(stored_key[offset]) < 0x80) [[likely]]
    return {stored_key.data(), std::min(offset + 1 + stored_key[offset], stored_key.size())};
  Decoder decoder(stored_key.substr(std::min(offset, stored_key.size())));
  std::string_view name;
  return decoder.read(name) ? stored_key.substr(0, stored_key.size() - decoder.get_remainder().size())
                            : stored_key;
}

// Returns the bytes of an item's stored key that precede the item.
inline std::string_view get_partition_prefix(std::string_view stored_key) {
  return get_key_head(stored_key, sizeof(PartitionTag));
}

// Encodes stored keys into reused memory.
class KeyEncoder {
 public:
  // The result is valid until the next call.
  std::string_view encode_key(const RowKey& key) {
    const size_t max_size = kMaxKeyOverheadBytes + key.partition.size() + key.item.size();
    if (max_size > buffer_.size()) buffer_.resize(max_size);
    return {buffer_.data(), write_stored_key(key, buffer_.data())};
  }

 private:
  std::string buffer_;
};

// Returns the first eight bytes of `key`, padded with zeros, as an integer that orders like them.
inline uint64_t load_key_prefix(std::string_view key) {
  uint64_t prefix = 0;
  if (key.size() >= sizeof(prefix)) {
    std::memcpy(&prefix, key.data(), sizeof(prefix));
  } else {
    std::copy(key.begin(), key.end(), reinterpret_cast<char*>(&prefix));
  }
  return __builtin_bswap64(prefix);
}

inline size_t get_common_prefix_size(std::string_view left, std::string_view right) {
  const size_t max_size = std::min(left.size(), right.size());
  size_t size = 0;
  for (; size + sizeof(uint64_t) <= max_size; size += sizeof(uint64_t)) {
    uint64_t left_word = 0;
    uint64_t right_word = 0;
    std::memcpy(&left_word, left.data() + size, sizeof(left_word));
    std::memcpy(&right_word, right.data() + size, sizeof(right_word));
    if (left_word != right_word) return size + __builtin_ctzll(left_word ^ right_word) / 8;
  }
  while (size < max_size && left[size] == right[size]) ++size;
  return size;
}

// Equals left < right, and is faster when the keys differ early, as stored keys do.
inline bool is_key_less(std::string_view left, std::string_view right) {
  const size_t size = get_common_prefix_size(left, right);
  if (size == right.size()) return false;
  return size == left.size() || static_cast<uint8_t>(left[size]) < static_cast<uint8_t>(right[size]);
}

// The stored keys in [begin, end), in one direction. An empty `end` means no upper bound.
struct KeyRange {
  std::string begin;
  std::string end;
  bool is_reverse = false;

  bool is_before_end(std::string_view key) const { return end.empty() || is_key_less(key, end); }
  bool contains_key(std::string_view key) const { return !is_key_less(key, begin) && is_before_end(key); }
};

inline const KeyRange kAllKeys;

}  // namespace tideline
