// Request rows and effects in data directory versions 2 to 4. The records around the effects, Value and
// Verdict have not changed their encodings since.
#pragma once

#include "model/answer.h"

namespace tideline::legacy {

// In version 4, these follow the request id in the keys of shadow rows and of resend hints.
constexpr std::string_view kShadowSuffix = "\xFF\xFEshadow";
constexpr std::string_view kResendHintSuffix = "\xFF\xFEresend";

// Version 2 has the salt 0, and version 3 only odd salts.
struct RequestDigest {
  bool is_placeholder() const { return value == 0 && salt != 0; }
  bool is_conflict_marker() const { return value == 1 && salt != 0; }
  bool has_global_scope() const { return salt != 0 && salt % 2 == 0; }

  uint64_t value = 0;
  uint32_t salt = 0;
};

struct RequestRowValue {
  RequestDigest digest;
  Verdict verdict;

  void visit_fields(auto& visit) {
    visit(digest.value, verdict);
    if (visit.has_trailing_field(digest.salt != 0)) visit(digest.salt);
  }
};

enum class EffectKind : uint8_t {
  kRead,
  kReadPrefix,
  kReadRange,
  kPut,
  kUnassigned,
  kStampedPut,
  kUnsaltedRequest,
  kAdd,
  kRequest,
  kReadRequest,
  kLast = kReadRequest,
};

struct Effect {
  EffectKind kind = EffectKind::kRead;
  // Empty if it equals that of the previous effect.
  std::string_view partition;
  std::string_view item;
  Value value;
  std::string_view end_item;
  int64_t amount = 0;
  int64_t min_before = INT64_MIN;
  int64_t max_before = INT64_MAX;
  uint16_t operation_index = 0;
  RequestDigest digest;

  void visit_fields(Decoder& visit) {
    visit(kind, partition, item);
    if (kind == EffectKind::kReadRange) visit(end_item);
    if (kind == EffectKind::kPut) visit(value);
    if (kind == EffectKind::kStampedPut) visit(value, operation_index);
    if (kind == EffectKind::kUnsaltedRequest) visit(digest.value);
    if (kind == EffectKind::kRequest) visit(digest.salt, digest.value);
    if (kind != EffectKind::kAdd) return;
    bool has_min = false;
    bool has_max = false;
    visit(amount, has_min, has_max);
    if (has_min) visit(min_before);
    if (has_max) visit(max_before);
  }
};

}  // namespace tideline::legacy
