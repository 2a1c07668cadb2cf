// What executing a piece does to its shard: the locks that it holds until the decision, and the rows that it
// writes afterwards. Leaders and followers derive both from the same logged bytes.
#pragma once

#include <absl/functional/function_ref.h>

#include <string>
#include <string_view>

#include "base/codec.h"
#include "model/answer.h"
#include "ports/shard_store.h"

namespace tideline {

enum class EffectKind : uint8_t {
  // Locks only: on one item, on the stamped puts with the prefix `item`, and on [item, end_item).
  kRead,
  kReadPrefix,
  kReadRange,
  // Writes `value`, or deletes if it is absent.
  kPut,
  kAdd,
  kStampedPut,
  // Stores the verdict under the request id `item`.
  kRequest,
  kLast = kRequest,
};

struct Effect {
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
  // kRequest: the hash of the transaction's operations.
  uint64_t digest = 0;

  void visit_fields(auto& visit) {
    visit(kind, partition, item);
    if (kind == EffectKind::kReadRange) visit(end_item);
    if (kind == EffectKind::kPut) visit(value);
    if (kind == EffectKind::kAdd) visit(amount, min_before, max_before);
    if (kind == EffectKind::kStampedPut) visit(value, operation_index);
    if (kind == EffectKind::kRequest) visit(digest);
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
  void clear();
  // The bytes of effect.partition must stay valid until the next call.
  void append(Effect effect);
  EffectList get_list() const { return {count_, bytes_}; }

 private:
  std::string bytes_;
  uint32_t count_ = 0;
  std::string_view partition_;
};

// Calls `visit` with each effect and the hash of its partition. Returns false if `effects` is malformed.
[[nodiscard]] bool visit_effects(const EffectList& effects,
                                 absl::FunctionRef<void(const Effect&, uint64_t partition_hash)> visit);

struct Row {
  RowKey key;
  // For a delta, the integer to add.
  Value value;
  bool is_delta = false;
};

// The value of a RowKind::kRequest row.
struct StoredOutcome {
  uint64_t digest = 0;
  Verdict verdict;

  TIDELINE_FIELDS(digest, verdict)
};

// Expands effects into rows, with reused buffers.
class RowExpander {
 public:
  // Calls `visit` with each row that `effects` write under `verdict`. A rejection writes only its request id.
  // A value points into `effects`, except that of a request row, which is valid only during its call.
  [[nodiscard]] bool visit_rows(const EffectList& effects, const Verdict& verdict,
                                absl::FunctionRef<void(const Row&)> visit);

 private:
  std::string buffer_;
};

}  // namespace tideline
