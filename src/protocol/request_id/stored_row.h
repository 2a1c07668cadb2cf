// The row that one partition stores under a request id (docs/internals/formats.md).
#pragma once

#include "model/answer.h"
#include "protocol/request_id/request_digest.h"

namespace tideline {

// The secondary rows of a request have its results if those copies together have at most this size.
constexpr size_t kMaxCopiedResultBytes = size_t{1} << 20;

enum class RequestRowKind : uint8_t {
  // It has the digest of the operations, and the results. Each send that executes stores one or two.
  kPrimary,
  // It has no digest, and may lack the results.
  kSecondary,
  // Like kSecondary, but a look-up ignores it, and its id conflicts name no partition.
  kMarker,
  kLast = kMarker,
};

// The IdScope of the send that stored a row.
enum class StoredScope : uint8_t {
  kGlobal,
  kPartition,
  // A release before 0.3.0 stored the row, and its caller may have meant either scope.
  kUndeclared,
  kLast = kUndeclared,
};

// The part of a row that is known before the decision.
struct RequestRowHeader {
  // No RequestRowKind has this value.
  static constexpr uint8_t kFutureTimeMarker = 0x7F;

  RequestRowKind kind = RequestRowKind::kPrimary;
  StoredScope scope = StoredScope::kGlobal;
  RequestDigest digest;
  // The declared time of a request from a clock that is ahead (protocol/retention/row_expiry.h), or 0.
  uint64_t future_time = 0;

  void visit_fields(auto& visit) {
    if (visit.has_marker(kFutureTimeMarker, future_time != 0)) visit(future_time);
    visit(kind, scope);
    if (kind == RequestRowKind::kPrimary) visit(digest.salt, digest.value);
  }
};

// The stamp of `verdict` is the time of the row. Only rejections of data directory version 2 have none.
struct RequestRowValue {
  RequestRowHeader header;
  Verdict verdict;

  TIDELINE_FIELDS(header, verdict)
};

}  // namespace tideline
