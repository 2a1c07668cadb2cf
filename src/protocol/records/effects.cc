#include "protocol/records/effects.h"

#include "base/hash.h"

namespace tideline {

void EffectWriter::clear() {
  bytes_.clear();
  count_ = 0;
  partition_ = {};
}

void EffectWriter::append(Effect effect) {
  if (effect.partition == partition_) {
    effect.partition = {};
  } else {
    partition_ = effect.partition;
  }
  append_encoded(bytes_, effect);
  ++count_;
}

bool visit_effects(const EffectList& effects, absl::FunctionRef<void(const Effect&, uint64_t)> visit) {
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

bool RowExpander::visit_rows(const EffectList& effects, const Verdict& verdict,
                             absl::FunctionRef<void(const Row&)> visit) {
  return visit_effects(effects, [&](const Effect& effect, uint64_t partition_hash) {
    if (verdict.outcome != Outcome::kCommitted && effect.kind != EffectKind::kRequest) return;
    Row row{.key = {RowKind::kItem, effect.partition, effect.item, partition_hash}, .value = effect.value};
    switch (effect.kind) {
      case EffectKind::kPut:
        break;
      case EffectKind::kAdd:
        row.value = Value::make_integer(effect.amount);
        row.is_delta = true;
        break;
      case EffectKind::kStampedPut:
        buffer_.assign(effect.item);
        append_stamp_suffix(buffer_, verdict.stamp, effect.operation_index);
        row.key.kind = RowKind::kStampedItem;
        row.key.item = buffer_;
        break;
      case EffectKind::kRequest:
        buffer_.clear();
        append_encoded(buffer_, StoredOutcome{effect.digest, verdict});
        row.key.kind = RowKind::kRequest;
        row.value = Value::make_bytes(buffer_);
        break;
      default:
        return;
    }
    visit(row);
  });
}

}  // namespace tideline
