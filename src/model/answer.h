// What a client is told about one send of a transaction. These structs do not own their bytes.
#pragma once

#include <absl/functional/function_ref.h>

#include <array>
#include <bit>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "base/codec.h"
#include "model/cause.h"
#include "model/ids.h"
#include "model/limits.h"
#include "model/value.h"

namespace tideline {

enum class Outcome : uint8_t {
  kCommitted,
  kRejected,
  // This send certainly had no effect. Another send of the same request id may have committed.
  kAborted,
  // The gateway cannot learn the outcome. A resend with the same request id is safe.
  kUnknown,
  // A look-up found no outcome, which means unknown.
  kNotFound,
  // The request id is stored with different operations. This send had no effect.
  kIdConflict,
  // A snapshot read has its results. One whose check fails is kRejected.
  kSnapshot,
  // The request is older than the retention of ids, or has no time. This send had no effect, but an earlier
  // one may have committed.
  kExpired,
  kLast = kExpired,
};

enum class RejectReason : uint8_t {
  kNone,
  kCheckFailed,
  kBelowMin,
  kAboveMax,
  kOverflow,
  // An add with must_exist found no value.
  kMissingKey,
  // An add found bytes, or an append found an integer.
  kWrongType,
  kValueTooLarge,
  kResultTooLarge,
  kDivisionByZero,
  // A plain write names an item that would expire as history.
  kReservedItem,
  kLast = kReservedItem,
};

// Identifies a commit, and orders the rows of stamped puts.
struct Stamp {
  // A hybrid logical clock, in microseconds since the Unix epoch. It is 0 if the transaction wrote nothing.
  uint64_t clock = 0;
  ShardId decider = 0;
  Term term = 0;

  bool operator==(const Stamp&) const = default;
  TIDELINE_FIELDS(clock, decider, term)
};

// Returns what a stamped put adds to its item: the fields of `stamp` and `operation_index`, all big-endian.
inline std::array<char, kStampSuffixBytes> make_stamp_suffix(const Stamp& stamp, uint16_t operation_index) {
  const uint64_t low_word = uint64_t{stamp.decider} << 48 | uint64_t{stamp.term} << 16 | operation_index;
  return std::bit_cast<std::array<char, kStampSuffixBytes>>(
      std::array{__builtin_bswap64(stamp.clock), __builtin_bswap64(low_word)});
}
void append_stamp_suffix(std::string& output, const Stamp& stamp, uint16_t operation_index);
// Appends the 14 bytes of the suffix that are `stamp`.
void append_stamp(std::string& output, const Stamp& stamp);

// The data that one get or scan returned. A get has one entry with an empty item, whose value may be absent.
struct OperationResult {
  uint16_t operation_index = 0;
  bool is_scan = false;
  std::string_view entries;

  TIDELINE_FIELDS(operation_index, is_scan, entries)
};

// Since cluster version 6, the results of a library's `transact` also name the partitions that they come
// from, so that a caller with a narrow grant may see them again. Each name is a scan with this index, which
// no operation has.
constexpr uint16_t kResultSourceIndex = UINT16_MAX - 1;
static_assert(kResultSourceIndex >= kMaxOperationCount);

// Stands for the results of a stored commit after their retention. No OperationResult has a single byte.
constexpr std::string_view kExpiredResults = "\x7F";

// The part of an answer that is stored under the request id.
struct Verdict {
  Outcome outcome = Outcome::kUnknown;
  // kRejected: the operation that failed, and why.
  RejectReason reject_reason = RejectReason::kNone;
  uint16_t failed_operation = 0;
  // kAborted.
  AbortReason abort_reason = AbortReason::kNone;
  // kAborted and kUnknown.
  Cause cause = Cause::kNone;
  // kCommitted, and kRejected if it is stored. Only a final answer has a stamp.
  Stamp stamp;
  // kCommitted and kSnapshot: concatenated OperationResults, in any order, or the PageAnswer of a PageQuery.
  // kCommitted may instead have kExpiredResults. kIdConflict: see get_stored_verdict.
  std::string_view results;

  void visit_fields(auto& visit) {
    visit(outcome);
    if (outcome == Outcome::kCommitted) visit(stamp, results);
    if (outcome == Outcome::kIdConflict || outcome == Outcome::kSnapshot) visit(results);
    if (outcome == Outcome::kRejected) visit_rejection(visit);
    if (outcome == Outcome::kAborted) visit(abort_reason);
    if (outcome == Outcome::kAborted || outcome == Outcome::kUnknown) visit_cause(visit);
  }
  // Cluster version 5 lacks Cause::kTimeUnknown, and gets the other cause that a late clock has.
  void visit_cause(auto& visit) {
    const Cause supported_cause = cause > get_last_cause(visit.get_version()) ? Cause::kTokenTimeout : cause;
    Cause field = supported_cause;
    visit(field);
    if (field != supported_cause) cause = field;
  }
  // Rejections of record format 2 have no stamp. RejectReason::kNone, which none of them has, introduces one.
  void visit_rejection(auto& visit) {
    RejectReason first_field = stamp.clock == 0 ? reject_reason : RejectReason::kNone;
    visit(first_field);
    if (first_field == RejectReason::kNone) {
      visit(stamp, reject_reason);
    } else if (first_field != reject_reason) {
      reject_reason = first_field;
    }
    visit(failed_operation);
  }
};

// Each send gets at most one provisional answer (kCommitted or kRejected), and then exactly one final answer.
struct Answer {
  bool is_final = false;
  Verdict verdict;
  // The verdict was stored by an earlier send of the request id.
  bool is_duplicate = false;
  // kAborted: the value for Transaction::age of the resend, and the minimum delay before it.
  uint64_t age = 0;
  uint32_t retry_after_ms = 0;
  // The clock of the answer's token, or 0. A snapshot at or above it contains all that the send wrote or saw.
  // It is set in every final answer but kAborted and kUnknown.
  uint64_t clock = 0;

  TIDELINE_FIELDS(is_final, verdict, is_duplicate, age, retry_after_ms, clock)
};

// `conflict` has the outcome kIdConflict. Its results are the encoded verdict (kCommitted or kRejected) of
// the request that owns the id, and then a partition, which a client's history may lack.
Verdict get_stored_verdict(const Verdict& conflict);
// Returns `verdict`, or for an id conflict the verdict of the request that owns the id.
inline Verdict find_innermost_verdict(Verdict verdict) {
  while (verdict.outcome == Outcome::kIdConflict) verdict = get_stored_verdict(verdict);
  return verdict;
}
// Returns a partition in which a look-up finds the stored verdict, or an empty string.
std::string_view get_conflict_partition(const Verdict& conflict);

// `is_stored` is true if `verdict` comes from a row of the request id, or from its absence in a look-up.
// `clock` is the decider's.
constexpr Answer make_final_answer(const Verdict& verdict, bool is_stored, uint64_t clock) {
  const bool has_outcome = verdict.outcome == Outcome::kCommitted || verdict.outcome == Outcome::kRejected;
  return {.is_final = true, .verdict = verdict, .is_duplicate = is_stored && has_outcome, .clock = clock};
}

constexpr Answer make_abort_answer(Cause cause) {
  return {.is_final = true,
          .verdict = {.outcome = Outcome::kAborted, .abort_reason = get_abort_reason(cause), .cause = cause},
          .retry_after_ms = get_retry_after_ms(cause)};
}

constexpr Answer make_unknown_answer(Cause cause) {
  return {.is_final = true, .verdict = {.outcome = Outcome::kUnknown, .cause = cause}};
}

// Returns what replaces a commit whose results a node has no memory for. Only a transaction that wrote
// nothing may be reported as aborted. The resend of another gets the stored results.
constexpr Answer make_dropped_result_answer(const Verdict& verdict) {
  return verdict.stamp.clock == 0 ? make_abort_answer(Cause::kResultMemory)
                                  : make_unknown_answer(Cause::kResultMemory);
}

// Replaces `results` with the contents of Verdict::results but their sources, sorted by operation index.
[[nodiscard]] bool decode_results(std::string_view bytes, std::vector<OperationResult>& results);
// Adds to Verdict::results that `result_count` of them come from `partition`.
void append_result_source(std::string& results, std::string_view partition, uint32_t result_count);
// True if Verdict::results name the partition of each result, and `is_accepted` is true for all of those.
bool has_only_sources(std::string_view results, absl::FunctionRef<bool(std::string_view)> is_accepted);
// Replaces `entries` with the contents of an encoded list of entries.
[[nodiscard]] bool decode_entries(std::string_view bytes, std::vector<Entry>& entries);

}  // namespace tideline
