// What executing a piece does to its shard: the locks that it holds until the decision, and the rows that it
// writes afterwards. Leaders and followers derive both from the same logged bytes.
#pragma once

#include <string_view>

#include "base/codec.h"
#include "base/hash.h"
#include "model/answer.h"
#include "ports/shard_store.h"
#include "protocol/records/shard_buffer.h"
#include "protocol/request_id/stored_row.h"

namespace tideline {

enum class EffectKind : uint8_t {
  // Locks only: on one item, on the stamped puts with the prefix `item`, and on [item, end_item).
  kRead,
  kReadPrefix,
  kReadRange,
  // Writes `value`, or deletes if it is absent.
  kPut,
  kStampedPut,
  kAdd,
  // Stores the verdict under the request id `item`.
  kRequest,
  // A lock only, on the row of the request id `item`.
  kReadRequest,
  // Like kRequest, for a RowKind::kShadowRequest row. Only the migration from release 0.2.0 creates it.
  kShadowRequest,
  // Stores `value`, an encoded RequestRowValue, under the request id `item`, whatever the record's verdict
  // is.
  kCopiedRequest,
  kLast = kCopiedRequest,
};

struct Effect {
  bool stores_request_row() const {
    return kind == EffectKind::kRequest || kind == EffectKind::kShadowRequest;
  }

  EffectKind kind = EffectKind::kRead;
  std::string_view partition;
  std::string_view item;
  Value value;
  std::string_view end_item;
  // kAdd: the piece passed on the condition that the value before `amount` is in [min_before, max_before].
  int64_t amount = 0;
  int64_t min_before = INT64_MIN;
  int64_t max_before = INT64_MAX;
  uint16_t operation_index = 0;
  // If stores_request_row().
  RequestRowHeader request_header;

  // RowExpander and RowEncoder also read this encoding.
  void visit_fields(auto& visit) {
    visit(kind, partition, item);
    if (kind == EffectKind::kReadRange) visit(end_item);
    if (kind == EffectKind::kPut || kind == EffectKind::kCopiedRequest) visit(value);
    if (kind == EffectKind::kAdd) {
      bool has_min = min_before != INT64_MIN;
      bool has_max = max_before != INT64_MAX;
      visit(amount, has_min, has_max);
      if (has_min) visit(min_before);
      if (has_max) visit(max_before);
    }
    if (kind == EffectKind::kStampedPut) visit(value, operation_index);
    if (stores_request_row()) visit(request_header);
  }
};

// Concatenated Effects. An empty partition repeats that of the previous effect.
struct EffectList {
  uint32_t count = 0;
  std::string_view bytes;

  TIDELINE_FIELDS(count, bytes)
};

class EffectWriter {
 public:
  void clear() {
    clear_shard_buffer(bytes_);
    count_ = 0;
    partition_ = {};
  }

  // The bytes of effect.partition must stay valid until the next call. Only the same address repeats it.
  void append_effect(Effect effect) {
    if (effect.partition.data() == partition_.data() && effect.partition.size() == partition_.size()) {
      effect.partition = {};
    } else {
      partition_ = effect.partition;
    }
    append_encoded(bytes_, effect);
    ++count_;
  }

  // Returns that of the last effect.
  std::string_view get_partition() const { return partition_; }
  EffectList get_list() const { return {count_, bytes_.get_view()}; }

 private:
  ByteBuffer bytes_;
  uint32_t count_ = 0;
  std::string_view partition_;
};

// Calls `visit` with each effect and the hash of its partition. Returns false if `effects` is malformed.
[[nodiscard]] bool visit_effects(const EffectList& effects, const auto& visit) {
  Decoder decoder(effects.bytes);
  std::string_view partition;
  uint64_t partition_hash = 0;
  for (uint32_t index = 0; index < effects.count; ++index) {
    Effect effect;
    if (!decoder.read(effect)) return false;
    if (effect.partition.empty()) {
      effect.partition = partition;
    } else {
      partition = effect.partition;
      partition_hash = hash_bytes(partition);
    }
    visit(effect, partition_hash);
  }
  return decoder.is_empty();
}

}  // namespace tideline
