#include "server/frontend/answer_builder.h"

#include <utility>

#include "base/check.h"

namespace tideline {
namespace {

constexpr size_t kLargeResultBytes = size_t{16} << 10;

// The enums of the API list their values in the order of the model's.
static_assert(v1::ID_CONFLICT == static_cast<int>(Outcome::kLast) + 1);
static_assert(v1::RESULT_TOO_LARGE == static_cast<int>(RejectReason::kLast));
static_assert(v1::UNAVAILABLE == static_cast<int>(AbortReason::kLast));

void write_value(const Value& value, auto& message) {
  if (value.kind == ValueKind::kBytes) message.mutable_bytes_value()->assign(value.bytes);
  if (value.kind == ValueKind::kInteger) message.set_integer_value(value.integer);
}

}  // namespace

const v1::Answer& AnswerBuilder::build_answer(uint64_t tag, const Answer& answer) {
  reset_message(tag);
  const Verdict& verdict = answer.verdict;
  message_.set_outcome(static_cast<v1::Outcome>(static_cast<int>(verdict.outcome) + 1));
  message_.set_provisional(!answer.is_final);
  message_.set_duplicate(answer.is_duplicate);
  if (verdict.outcome == Outcome::kCommitted) {
    if (answer.is_final && verdict.stamp.clock != 0) append_stamp(*message_.mutable_stamp(), verdict.stamp);
    if (!verdict.results.empty()) add_results(verdict.results);
  } else if (verdict.outcome == Outcome::kRejected) {
    message_.set_reject_reason(static_cast<v1::RejectReason>(verdict.reject_reason));
    message_.set_failed_operation(verdict.failed_operation);
  } else if (verdict.outcome == Outcome::kAborted) {
    message_.set_abort_reason(static_cast<v1::AbortReason>(verdict.abort_reason));
    message_.set_age(answer.age);
    message_.set_retry_after_ms(answer.retry_after_ms);
  }
  return message_;
}

const v1::Answer& AnswerBuilder::build_invalid_answer(uint64_t tag, const absl::Status& cause) {
  reset_message(tag);
  message_.set_outcome(v1::INVALID);
  message_.set_error_message(std::string(cause.message()));
  return message_;
}

void AnswerBuilder::reset_message(uint64_t tag) {
  if (std::exchange(is_message_large_, false)) v1::Answer().Swap(&message_);
  message_.Clear();
  message_.set_tag(tag);
}

void AnswerBuilder::add_results(std::string_view encoded_results) {
  is_message_large_ = encoded_results.size() > kLargeResultBytes;
  TIDELINE_CHECK(decode_results(encoded_results, results_));
  for (const OperationResult& source : results_) {
    TIDELINE_CHECK(decode_entries(source.entries, entries_));
    v1::Result& result = *message_.add_results();
    result.set_operation_index(source.operation_index);
    result.set_is_scan(source.is_scan);
    if (!source.is_scan) {
      TIDELINE_CHECK(entries_.size() == 1);
      write_value(entries_.front().value, result);
      continue;
    }
    for (const Entry& entry : entries_) {
      v1::Entry& row = *result.add_entries();
      row.mutable_item()->assign(entry.item);
      write_value(entry.value, row);
    }
  }
}

}  // namespace tideline
