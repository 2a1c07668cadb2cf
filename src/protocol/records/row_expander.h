// Expands effects into the rows that they write.
#pragma once

#include "protocol/records/effects.h"

namespace tideline {

struct Row {
  RowKey key;
  // For a delta, the integer to add.
  Value value;
  bool is_delta = false;
};

// It reads the fields of an Effect straight into a Row, and copies the encoded header of a request row
// instead of encoding it again.
class RowExpander {
 public:
  // Calls `visit` with each row that `effects` write under `verdict`. A rejection writes only its request id.
  // The bytes of a row are valid only during its call. Returns false if `effects` is malformed.
  [[nodiscard]] [[gnu::flatten]] bool visit_rows(const EffectList& effects, const Verdict& verdict,
                                                 const auto& visit) {
    const bool is_committed = verdict.outcome == Outcome::kCommitted;
    Decoder decoder(effects.bytes);
    Row row;
    for (uint32_t index = 0; index < effects.count; ++index) {
      EffectKind kind{};
      std::string_view partition;
      if (!decoder.read(kind, partition, row.key.item)) return false;
      if (!partition.empty()) {
        row.key.partition = partition;
        row.key.partition_hash = hash_bytes(partition);
      }
      row.key.kind = RowKind::kItem;
      row.value = {};
      row.is_delta = kind == EffectKind::kAdd;
      switch (kind) {
        case EffectKind::kPut:
          if (!decoder.read(row.value)) return false;
          break;
        case EffectKind::kStampedPut:
          if (!read_stamped_put(decoder, verdict.stamp, row)) return false;
          break;
        case EffectKind::kAdd:
          if (!read_add(decoder, row.value)) return false;
          break;
        case EffectKind::kRequest:
        case EffectKind::kShadowRequest:
          row.key.kind = kind == EffectKind::kRequest ? RowKind::kRequest : RowKind::kShadowRequest;
          if (!read_request(decoder, verdict, row.value)) return false;
          break;
        case EffectKind::kCopiedRequest:
          row.key.kind = RowKind::kRequest;
          if (!decoder.read(row.value)) return false;
          break;
        case EffectKind::kReadRange:
          if (std::string_view end_item; !decoder.read(end_item)) return false;
          continue;
        case EffectKind::kRead:
        case EffectKind::kReadPrefix:
        case EffectKind::kReadRequest:
          continue;
      }
      if (is_committed || is_request_row(row.key.kind)) visit(std::as_const(row));
    }
    clear_shard_buffer(buffer_);
    return decoder.is_empty();
  }

 private:
  static bool read_add(Decoder& decoder, Value& amount) {
    amount.kind = ValueKind::kInteger;
    bool has_min = false;
    bool has_max = false;
    int64_t bound = 0;
    return decoder.read(amount.integer, has_min, has_max) && (!has_min || decoder.read(bound)) &&
           (!has_max || decoder.read(bound));
  }

  bool read_stamped_put(Decoder& decoder, const Stamp& stamp, Row& row) {
    uint16_t operation_index = 0;
    if (!decoder.read(row.value, operation_index)) return false;
    char* const item = buffer_.reserve_tail(row.key.item.size() + kStampSuffixBytes);
    char* const suffix = copy_bytes(item, row.key.item);
    std::memcpy(suffix, make_stamp_suffix(stamp, operation_index).data(), kStampSuffixBytes);
    row.key.kind = RowKind::kStampedItem;
    row.key.item = {item, suffix + kStampSuffixBytes};
    return true;
  }

  // Sets `value` to an encoded RequestRowValue.
  bool read_request(Decoder& decoder, const Verdict& verdict, Value& value) {
    const char* const header_start = decoder.get_remainder().data();
    if (RequestRowHeader header; !decoder.read(header)) return false;
    clear_shard_buffer(buffer_);
    buffer_.append_bytes({header_start, decoder.get_remainder().data()});
    append_encoded(buffer_, verdict);
    value.kind = ValueKind::kBytes;
    value.bytes = buffer_.get_view();
    return true;
  }

  ByteBuffer buffer_;
};

}  // namespace tideline
