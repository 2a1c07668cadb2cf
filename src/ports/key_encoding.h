// The keys of stored rows. They are ordered as byte strings, within two separate trees.
//
// An item's key is four bytes of its partition's hash, the length-prefixed partition, and the item. The hash
// makes keys differ in their first bytes, which makes sorting and merging cheap. A request's key is the
// length-prefixed request id and the partition, so that time-ordered ids give almost disjoint tables.
// A shadow row has kShadowKeyTag before that, and so precedes all requests.
#pragma once

#include <cstring>
#include <optional>
#include <string_view>

#include "base/codec.h"
#include "base/hash.h"
#include "model/partition_set.h"
#include "ports/row_access.h"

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

// Writes get_stored_key_size(key) bytes to `output`, and returns their end. `copy` works like copy_bytes.
char* write_stored_key(const RowKey& key, char* output, const auto& copy) {
  const bool is_request = is_request_row(key.kind);
  if (key.kind == RowKind::kShadowRequest) *output++ = kShadowKeyTag;
  if (!is_request) {
    const PartitionTag tag = make_partition_tag(key.partition_hash);
    std::memcpy(output, &tag, sizeof(tag));
    output += sizeof(tag);
  }
  const std::string_view head = is_request ? key.item : key.partition;
  output = copy(write_varint(output, head.size()), head);
  return copy(output, is_request ? key.partition : key.item);
}

[[gnu::flatten]] inline char* write_stored_key(const RowKey& key, char* output) {
  return write_stored_key(key, output,
                          [](char* target, std::string_view bytes) { return copy_bytes(target, bytes); });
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

}  // namespace tideline
