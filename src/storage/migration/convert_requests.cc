#include "protocol/records/records.h"
#include "storage/migration/conversions.h"
#include "storage/migration/legacy/effects.h"
#include "storage/row/stored_key.h"

namespace tideline {
namespace {

struct ConvertedRequest {
  std::string_view id;
  RequestRowHeader header;
  bool is_shadow = false;
};

// Returns none for a resend hint, which answered no send. An id of version 2 or 3 may end in either suffix,
// but its rows have a digest.
std::optional<ConvertedRequest> convert_request(std::string_view item, const legacy::RequestDigest& digest) {
  const StoredScope scope = digest.has_global_scope() ? StoredScope::kGlobal : StoredScope::kUndeclared;
  if (digest.is_conflict_marker()) return ConvertedRequest{item, {RequestRowKind::kMarker, scope}};
  if (!digest.is_placeholder())
    return ConvertedRequest{item, {RequestRowKind::kPrimary, scope, {digest.value, digest.salt}}};
  if (item.ends_with(legacy::kResendHintSuffix)) return std::nullopt;
  if (!item.ends_with(legacy::kShadowSuffix))
    return ConvertedRequest{item, {RequestRowKind::kSecondary, scope}};
  item.remove_suffix(legacy::kShadowSuffix.size());
  return ConvertedRequest{item, {RequestRowKind::kMarker, scope}, /*is_shadow=*/true};
}

// Returns false if `old` has no valid kind.
bool convert_effect(const legacy::Effect& old, EffectWriter& output) {
  Effect effect{.partition = old.partition,
                .item = old.item,
                .value = old.value,
                .end_item = old.end_item,
                .amount = old.amount,
                .min_before = old.min_before,
                .max_before = old.max_before,
                .operation_index = old.operation_index};
  const auto append_as = [&](EffectKind kind) {
    effect.kind = kind;
    output.append_effect(effect);
    return true;
  };
  switch (old.kind) {
    case legacy::EffectKind::kRead:
      return append_as(EffectKind::kRead);
    case legacy::EffectKind::kReadPrefix:
      return append_as(EffectKind::kReadPrefix);
    case legacy::EffectKind::kReadRange:
      return append_as(EffectKind::kReadRange);
    case legacy::EffectKind::kPut:
      return append_as(EffectKind::kPut);
    case legacy::EffectKind::kStampedPut:
      return append_as(EffectKind::kStampedPut);
    case legacy::EffectKind::kAdd:
      return append_as(EffectKind::kAdd);
    case legacy::EffectKind::kReadRequest:
      return append_as(EffectKind::kReadRequest);
    case legacy::EffectKind::kUnassigned:
      return false;
    case legacy::EffectKind::kUnsaltedRequest:
    case legacy::EffectKind::kRequest:
      break;
  }
  const std::optional<ConvertedRequest> request = convert_request(old.item, old.digest);
  if (!request.has_value()) return true;
  effect.item = request->id;
  effect.request_header = request->header;
  return append_as(request->is_shadow ? EffectKind::kShadowRequest : EffectKind::kRequest);
}

template <typename Record>
std::optional<std::string> convert_effects_of_record(std::string_view fields) {
  Record record;
  if (!decode(fields, record)) return std::nullopt;
  EffectWriter effects;
  Decoder decoder(record.effects.bytes);
  std::string_view partition;
  for (uint32_t index = 0; index < record.effects.count; ++index) {
    legacy::Effect effect;
    if (!decoder.read(effect)) return std::nullopt;
    if (effect.partition.empty()) effect.partition = partition;
    partition = effect.partition;
    if (!convert_effect(effect, effects)) return std::nullopt;
  }
  if (!decoder.is_empty()) return std::nullopt;
  record.effects = effects.get_list();
  return encode(Record::kKind, record);
}

}  // namespace

bool convert_request_row(std::string_view key, std::string_view value, legacy::RowVisitor emit) {
  Decoder key_decoder(key);
  std::string_view item;
  Value row;
  legacy::RequestRowValue old;
  if (!key_decoder.read(item) || !decode(value, row) || !decode(row.bytes, old)) return false;
  if (const std::optional<ConvertedRequest> request = convert_request(item, old.digest)) {
    const RowKind kind = request->is_shadow ? RowKind::kShadowRequest : RowKind::kRequest;
    emit(KeyEncoder().encode_key({kind, key_decoder.get_remainder(), request->id}),
         encode(Value::make_bytes(encode(RequestRowValue{request->header, old.verdict}))));
  }
  return true;
}

std::optional<std::string> convert_record(std::string_view record) {
  Decoder decoder(record);
  RecordKind kind{};
  if (!decoder.read(kind)) return std::nullopt;
  const std::string_view fields = decoder.get_remainder();
  if (kind == RecordKind::kPrepare) return convert_effects_of_record<PrepareRecord>(fields);
  if (kind == RecordKind::kWrites) return convert_effects_of_record<WritesRecord>(fields);
  if (kind == RecordKind::kResolvedWrites) return convert_effects_of_record<ResolvedWritesRecord>(fields);
  return std::string(record);
}

}  // namespace tideline
