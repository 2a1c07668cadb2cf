// The keys of stored rows. They are ordered as byte strings, within two separate trees.
//
// An item's key is four bytes of its partition's hash, the length-prefixed partition, and the item. The hash
// makes keys differ in their first bytes, which makes sorting and merging cheap. A request's key is the
// length-prefixed request id and the partition, so that time-ordered ids give almost disjoint tables.
// A shadow row has kShadowKeyTag before that, and so precedes all requests.
#pragma once

#include <algorithm>
#include <cstring>
#include <string>
#include <string_view>

#include "base/codec.h"
#include "base/hash.h"
#include "model/partition_set.h"
#include "ports/shard_store.h"

namespace tideline {

// Indexes arrays of kTreeCount elements.
enum Tree : uint8_t { kItemTree, kRequestTree };
constexpr size_t kTreeCount = 2;
constexpr Tree kTrees[kTreeCount] = {kItemTree, kRequestTree};

constexpr Tree get_tree(RowKind kind) { return is_request_row(kind) ? kRequestTree : kItemTree; }

// No request id has this length.
constexpr char kShadowKeyTag = 0;

// A stored key exceeds its partition and item by at most this.
constexpr size_t kMaxKeyOverheadBytes = sizeof(PartitionTag) + kMaxVarintBytes;

inline size_t get_stored_key_size(const RowKey& key) {
  return is_request_row(key.kind) ? (key.kind == RowKind::kShadowRequest ? sizeof(kShadowKeyTag) : 0) +
                                        get_encoded_size(key.item) + key.partition.size()
                                  : sizeof(PartitionTag) + get_encoded_size(key.partition) + key.item.size();
}

// Writes get_stored_key_size(key) bytes to `output`, and returns their end.
[[gnu::flatten]] inline char* write_stored_key(const RowKey& key, char* output) {
  const bool is_request = is_request_row(key.kind);
  if (key.kind == RowKind::kShadowRequest) *output++ = kShadowKeyTag;
  if (!is_request) {
    const PartitionTag tag = make_partition_tag(key.partition_hash);
    std::memcpy(output, &tag, sizeof(tag));
    output += sizeof(tag);
  }
  output = write_encoded(output, is_request ? key.item : key.partition);
  return copy_bytes(output, is_request ? key.partition : key.item);
}

// Reverses write_stored_key for a key of kRequestTree. Returns none if `stored_key` is malformed.
inline std::optional<RowKey> parse_request_key(std::string_view stored_key) {
  const bool is_shadow = stored_key.starts_with(kShadowKeyTag);
  Decoder decoder(stored_key.substr(is_shadow ? sizeof(kShadowKeyTag) : 0));
  std::string_view id;
  if (!decoder.read(id)) return std::nullopt;
  const std::string_view partition = decoder.get_remainder();
  return RowKey{is_shadow ? RowKind::kShadowRequest : RowKind::kRequest, partition, id,
                hash_bytes(partition)};
}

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
