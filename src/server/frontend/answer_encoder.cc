#include "server/frontend/answer_encoder.h"

#include "base/check.h"
#include "rpc/field_encoder.h"
#include "tideline/v1/tideline.pb.h"

namespace tideline {
namespace {

// The enums of the API list their values in the order of the model's.
static_assert(v1::ID_CONFLICT == static_cast<int>(Outcome::kIdConflict) + 1);
static_assert(v1::DIVISION_BY_ZERO == static_cast<int>(RejectReason::kLast));
static_assert(v1::CAUSE_CANCELLED == static_cast<int>(Cause::kCancelled));
static_assert(v1::UNAVAILABLE == static_cast<int>(AbortReason::kLast));

// `Message` is v1::Result or v1::Entry.
template <typename Message>
void put_value(auto& fields, const Value& value) {
  if (value.kind == ValueKind::kBytes) fields.put_bytes(Message::kBytesValueFieldNumber, value.bytes);
  if (value.kind == ValueKind::kInteger) fields.put_signed(Message::kIntegerValueFieldNumber, value.integer);
}

void put_result(auto& fields, const OperationResult& result) {
  fields.put_nonzero(v1::Result::kOperationIndexFieldNumber, result.operation_index);
  for (Decoder decoder(result.entries); !decoder.is_empty();) {
    Entry entry;
    TIDELINE_CHECK(decoder.read(entry));
    if (!result.is_scan) return put_value<v1::Result>(fields, entry.value);
    fields.put_message(v1::Result::kEntriesFieldNumber, [&](auto& entry_fields) {
      entry_fields.put_bytes(v1::Entry::kItemFieldNumber, entry.item);
      put_value<v1::Entry>(entry_fields, entry.value);
    });
  }
  TIDELINE_CHECK(result.is_scan);
  fields.put_unsigned(v1::Result::kIsScanFieldNumber, 1);
}

void put_outcome(auto& fields, const Verdict& verdict) {
  fields.put_unsigned(v1::Answer::kOutcomeFieldNumber, static_cast<int>(verdict.outcome) + 1);
  if (verdict.outcome != Outcome::kRejected) return;
  fields.put_nonzero(v1::Answer::kRejectReasonFieldNumber, static_cast<int>(verdict.reject_reason));
  fields.put_nonzero(v1::Answer::kFailedOperationFieldNumber, verdict.failed_operation);
}

}  // namespace

void AnswerEncoder::put_commit(auto& fields) const {
  for (size_t index = 0; index < results_.size(); ++index) {
    fields.put_sized_message(v1::Answer::kResultsFieldNumber, result_sizes_[index],
                             [&](auto& result_fields) { put_result(result_fields, results_[index]); });
  }
  if (!stamp_.empty()) fields.put_bytes(v1::Answer::kStampFieldNumber, stamp_);
}

void AnswerEncoder::put_fields(auto& fields) const {
  fields.put_nonzero(v1::Answer::kTagFieldNumber, tag_);
  if (answer_ == nullptr) {
    fields.put_unsigned(v1::Answer::kOutcomeFieldNumber, v1::INVALID);
    fields.put_bytes(v1::Answer::kErrorMessageFieldNumber, error_message_);
    return;
  }
  const Verdict& verdict = answer_->verdict;
  put_outcome(fields, verdict);
  fields.put_nonzero(v1::Answer::kProvisionalFieldNumber, !answer_->is_final);
  fields.put_nonzero(v1::Answer::kDuplicateFieldNumber, answer_->is_duplicate);
  if (verdict.outcome == Outcome::kCommitted) {
    put_commit(fields);
  } else if (verdict.outcome == Outcome::kIdConflict) {
    fields.put_message(v1::Answer::kStoredAnswerFieldNumber, [&](auto& stored_fields) {
      put_outcome(stored_fields, get_stored_verdict(verdict));
      put_commit(stored_fields);
    });
  } else if (verdict.outcome == Outcome::kAborted) {
    fields.put_nonzero(v1::Answer::kAbortReasonFieldNumber, static_cast<int>(verdict.abort_reason));
    fields.put_nonzero(v1::Answer::kAgeFieldNumber, answer_->age);
    fields.put_nonzero(v1::Answer::kRetryAfterMsFieldNumber, answer_->retry_after_ms);
  }
  fields.put_nonzero(v1::Answer::kCauseFieldNumber, static_cast<int>(verdict.cause));
}

void AnswerEncoder::set_answer(uint64_t tag, const Answer& answer) {
  tag_ = tag;
  answer_ = &answer;
  results_.clear();
  result_sizes_.clear();
  stamp_.clear();
  const bool is_conflict = answer.verdict.outcome == Outcome::kIdConflict;
  const Verdict verdict = is_conflict ? get_stored_verdict(answer.verdict) : answer.verdict;
  if (verdict.outcome == Outcome::kCommitted) {
    if (answer.is_final && verdict.stamp.clock != 0) append_stamp(stamp_, verdict.stamp);
    if (!verdict.results.empty()) TIDELINE_CHECK(decode_results(verdict.results, results_));
  }
  for (const OperationResult& result : results_) {
    result_sizes_.push_back(rpc::get_message_size([&](auto& fields) { put_result(fields, result); }));
  }
  size_ = rpc::get_message_size([&](auto& fields) { put_fields(fields); });
}

void AnswerEncoder::set_invalid_answer(uint64_t tag, const absl::Status& cause) {
  tag_ = tag;
  answer_ = nullptr;
  error_message_ = {cause.message().data(), cause.message().size()};
  size_ = rpc::get_message_size([&](auto& fields) { put_fields(fields); });
}

// NOLINTNEXTLINE(readability-non-const-parameter): the FieldWriter writes through `output`.
void AnswerEncoder::write_message(uint8_t* output) const {
  rpc::FieldWriter fields{{output}};
  put_fields(fields);
}

}  // namespace tideline
