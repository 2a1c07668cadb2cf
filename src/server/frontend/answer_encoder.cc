#include "server/frontend/answer_encoder.h"

#include "base/check.h"
#include "rpc/field_encoder.h"
#include "tideline/v1/tideline.pb.h"

namespace tideline {
namespace {

// The enums of the API list their values in the order of the model's, which lacks INVALID.
static_assert(v1::ID_CONFLICT == static_cast<int>(Outcome::kIdConflict) + 1);
static_assert(v1::EXPIRED == static_cast<int>(Outcome::kLast) + 2);
static_assert(v1::RESERVED_ITEM == static_cast<int>(RejectReason::kLast));
static_assert(v1::Cause_MAX == static_cast<int>(Cause::kLast));
static_assert(v1::UNAVAILABLE == static_cast<int>(AbortReason::kLast));

constexpr std::string_view kExpiryMessage =
    "the request is older than the retention of request ids, or has neither a request_time nor a UUIDv7 as "
    "its "
    "request_id; this send had no effect, but an earlier one may have committed";

// `Message` is v1::Result, v1::Entry or v1::Page::Row.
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
  fields.put_unsigned(v1::Answer::kOutcomeFieldNumber,
                      static_cast<int>(verdict.outcome) + (verdict.outcome > Outcome::kIdConflict ? 2 : 1));
  if (verdict.outcome == Outcome::kExpired)
    fields.put_bytes(v1::Answer::kErrorMessageFieldNumber, kExpiryMessage);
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
  fields.put_nonzero(v1::Answer::kResultsExpiredFieldNumber, lacks_results_);
  if (!stamp_.empty()) fields.put_bytes(v1::Answer::kStampFieldNumber, stamp_);
}

void AnswerEncoder::put_page(auto& fields) const {
  fields.put_unsigned(v1::Page::kShardCountFieldNumber, shard_count_);
  if (!page_.next_cursor.empty()) fields.put_bytes(v1::Page::kNextCursorFieldNumber, page_.next_cursor);
  if (page_.sum_high != 0) fields.put_signed(v1::Page::kSumHighFieldNumber, page_.sum_high);
  fields.put_nonzero(v1::Page::kSumLowFieldNumber, page_.sum_low);
  fields.put_nonzero(v1::Page::kIntegerCountFieldNumber, page_.integer_count);
  fields.put_nonzero(v1::Page::kBytesCountFieldNumber, page_.bytes_count);
  for (Decoder decoder(page_.entries); !decoder.is_empty();) {
    SnapshotRow row;
    if (page_kind_ == PageKind::kPartitions) {
      TIDELINE_CHECK(decoder.read(row.partition));
      fields.put_bytes(v1::Page::kPartitionsFieldNumber, row.partition);
      continue;
    }
    TIDELINE_CHECK(decoder.read(row));
    fields.put_message(v1::Page::kRowsFieldNumber, [&](auto& row_fields) {
      row_fields.put_bytes(v1::Page::Row::kPartitionFieldNumber, row.partition);
      row_fields.put_bytes(v1::Page::Row::kItemFieldNumber, row.item);
      put_value<v1::Page::Row>(row_fields, row.value);
      row_fields.put_nonzero(v1::Page::Row::kIsHistoryFieldNumber, page_.history_scope.is_history(row.item));
    });
  }
}

void AnswerEncoder::put_fields(auto& fields) const {
  fields.put_nonzero(v1::Answer::kTagFieldNumber, tag_);
  if (answer_ == nullptr) {
    fields.put_unsigned(v1::Answer::kOutcomeFieldNumber, is_denied_ ? v1::DENIED : v1::INVALID);
    fields.put_bytes(v1::Answer::kErrorMessageFieldNumber, error_message_);
    return;
  }
  const Verdict& verdict = answer_->verdict;
  put_outcome(fields, verdict);
  fields.put_nonzero(v1::Answer::kProvisionalFieldNumber, !answer_->is_final);
  fields.put_nonzero(v1::Answer::kDuplicateFieldNumber, answer_->is_duplicate);
  if (page_kind_) {
    fields.put_sized_message(v1::Answer::kPageFieldNumber, page_size_,
                             [&](auto& page_fields) { put_page(page_fields); });
  } else if (verdict.outcome == Outcome::kCommitted || verdict.outcome == Outcome::kSnapshot) {
    put_commit(fields);
  } else if (verdict.outcome == Outcome::kIdConflict) {
    const Verdict stored = get_stored_verdict(verdict);
    const bool is_nested = stored.outcome == Outcome::kIdConflict;
    const auto put_stored_answer = [&](auto& outer_fields) {
      outer_fields.put_message(v1::Answer::kStoredAnswerFieldNumber, [&](auto& stored_fields) {
        put_outcome(stored_fields, is_nested ? get_stored_verdict(stored) : stored);
        put_commit(stored_fields);
      });
    };
    if (is_nested) {
      fields.put_message(v1::Answer::kStoredAnswerFieldNumber, [&](auto& nested_fields) {
        put_outcome(nested_fields, stored);
        put_stored_answer(nested_fields);
      });
    } else {
      put_stored_answer(fields);
    }
    fields.put_bytes(v1::Answer::kIdPartitionFieldNumber, get_conflict_partition(verdict));
  } else if (verdict.outcome == Outcome::kAborted) {
    fields.put_nonzero(v1::Answer::kAbortReasonFieldNumber, static_cast<int>(verdict.abort_reason));
    fields.put_nonzero(v1::Answer::kAgeFieldNumber, answer_->age);
    fields.put_nonzero(v1::Answer::kRetryAfterMsFieldNumber, answer_->retry_after_ms);
  }
  fields.put_nonzero(v1::Answer::kCauseFieldNumber, static_cast<int>(verdict.cause));
  if (answer_->clock != 0) fields.put_bytes(v1::Answer::kTokenFieldNumber, {token_.data(), token_.size()});
}

void AnswerEncoder::set_answer(uint64_t tag, const Answer& answer, AnswerForm form) {
  tag_ = tag;
  answer_ = &answer;
  results_.clear();
  result_sizes_.clear();
  stamp_.clear();
  const Verdict verdict = find_innermost_verdict(answer.verdict);
  if (answer.clock != 0) token_ = token_codec_.encode_token(answer.clock);
  page_kind_ = verdict.outcome == Outcome::kSnapshot ? form.page_kind : std::nullopt;
  lacks_results_ = verdict.results == kExpiredResults || (form.withholds_results && !verdict.results.empty());
  if (page_kind_) {
    page_ = {};
    if (page_kind_ != PageKind::kNone) TIDELINE_CHECK(Decoder(verdict.results).read(page_));
    page_size_ = rpc::get_message_size([&](auto& fields) { put_page(fields); });
  } else if (verdict.outcome == Outcome::kCommitted || verdict.outcome == Outcome::kSnapshot) {
    if (answer.is_final && verdict.stamp.clock != 0) append_stamp(stamp_, verdict.stamp);
    if (!verdict.results.empty() && !lacks_results_)
      TIDELINE_CHECK(decode_results(verdict.results, results_));
  }
  for (const OperationResult& result : results_) {
    result_sizes_.push_back(rpc::get_message_size([&](auto& fields) { put_result(fields, result); }));
  }
  size_ = rpc::get_message_size([&](auto& fields) { put_fields(fields); });
}

void AnswerEncoder::set_invalid_answer(uint64_t tag, const absl::Status& cause) {
  tag_ = tag;
  answer_ = nullptr;
  is_denied_ = absl::IsPermissionDenied(cause);
  error_message_ = {cause.message().data(), cause.message().size()};
  size_ = rpc::get_message_size([&](auto& fields) { put_fields(fields); });
}

// NOLINTNEXTLINE(readability-non-const-parameter): the FieldWriter writes through `output`.
void AnswerEncoder::write_message(uint8_t* output) const {
  rpc::FieldWriter fields{{output}};
  put_fields(fields);
}

}  // namespace tideline
