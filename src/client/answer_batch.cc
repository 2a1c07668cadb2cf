#include "client/answer_batch.h"

#include "rpc/field_reader.h"

namespace tideline::client {

using rpc::FieldReader;
using rpc::make_bytes_key;
using rpc::make_varint_key;

static_assert(static_cast<int>(RejectReason::kReservedItem) == v1::RejectReason_MAX);
static_assert(static_cast<int>(AbortReason::kUnavailable) == v1::AbortReason_MAX);

bool AnswerBatch::parse_batch(std::string_view bytes) {
  answers_.clear();
  results_.clear();
  entries_.clear();
  FieldReader fields(bytes);
  while (fields.read_field()) {
    const bool is_answer = fields.get_key() == make_bytes_key(v1::AnswerBatch::kAnswersFieldNumber);
    if (is_answer && !parse_answer(fields.get_bytes())) return false;
  }
  return !fields.is_malformed();
}

bool AnswerBatch::parse_answer(std::string_view bytes) {
  AnswerView& answer = answers_.emplace_back();
  answer.first_result = static_cast<uint32_t>(results_.size());
  FieldReader fields(bytes);
  while (fields.read_field()) {
    const uint64_t number = fields.get_unsigned();
    switch (fields.get_key()) {
      case make_varint_key(v1::Answer::kTagFieldNumber):
        answer.tag = number;
        break;
      case make_varint_key(v1::Answer::kOutcomeFieldNumber):
        answer.outcome = static_cast<v1::Outcome>(number);
        break;
      case make_varint_key(v1::Answer::kProvisionalFieldNumber):
        answer.is_provisional = number != 0;
        break;
      case make_bytes_key(v1::Answer::kResultsFieldNumber):
        if (!parse_result(fields.get_bytes())) return false;
        ++answer.result_count;
        break;
      case make_bytes_key(v1::Answer::kStampFieldNumber):
        answer.stamp = fields.get_bytes();
        break;
      case make_varint_key(v1::Answer::kDuplicateFieldNumber):
        answer.is_duplicate = number != 0;
        break;
      case make_varint_key(v1::Answer::kResultsExpiredFieldNumber):
        answer.has_expired_results = number != 0;
        break;
      case make_varint_key(v1::Answer::kRejectReasonFieldNumber):
        answer.reject_reason = static_cast<RejectReason>(number);
        break;
      case make_varint_key(v1::Answer::kFailedOperationFieldNumber):
        answer.failed_operation = static_cast<uint32_t>(number);
        break;
      case make_varint_key(v1::Answer::kAbortReasonFieldNumber):
        answer.abort_reason = static_cast<AbortReason>(number);
        break;
      case make_varint_key(v1::Answer::kCauseFieldNumber):
        answer.cause = static_cast<Cause>(number);
        break;
      case make_varint_key(v1::Answer::kAgeFieldNumber):
        answer.age = number;
        break;
      case make_varint_key(v1::Answer::kRetryAfterMsFieldNumber):
        answer.retry_after_ms = static_cast<uint32_t>(number);
        break;
      case make_bytes_key(v1::Answer::kErrorMessageFieldNumber):
        answer.error_message = fields.get_bytes();
        break;
      case make_bytes_key(v1::Answer::kStoredAnswerFieldNumber):
        answer.stored_answer = fields.get_bytes();
        break;
      case make_bytes_key(v1::Answer::kIdPartitionFieldNumber):
        answer.id_partition = fields.get_bytes();
        break;
      case make_bytes_key(v1::Answer::kTokenFieldNumber):
        answer.token = fields.get_bytes();
        break;
      case make_bytes_key(v1::Answer::kPageFieldNumber):
        answer.page = fields.get_bytes();
        break;
      default:
        break;
    }
  }
  return !fields.is_malformed();
}

bool AnswerBatch::parse_result(std::string_view bytes) {
  ResultView& result = results_.emplace_back();
  result.first_entry = static_cast<uint32_t>(entries_.size());
  FieldReader fields(bytes);
  while (fields.read_field()) {
    switch (fields.get_key()) {
      case make_varint_key(v1::Result::kOperationIndexFieldNumber):
        result.operation_index = static_cast<uint32_t>(fields.get_unsigned());
        break;
      case make_bytes_key(v1::Result::kBytesValueFieldNumber):
        result.value = {Value::Kind::kBytes, 0, fields.get_bytes()};
        break;
      case make_varint_key(v1::Result::kIntegerValueFieldNumber):
        result.value = {Value::Kind::kInteger, fields.get_signed(), {}};
        break;
      case make_bytes_key(v1::Result::kEntriesFieldNumber):
        if (!parse_entry(fields.get_bytes())) return false;
        ++result.entry_count;
        break;
      case make_varint_key(v1::Result::kIsScanFieldNumber):
        result.is_scan = fields.get_unsigned() != 0;
        break;
      default:
        break;
    }
  }
  return !fields.is_malformed();
}

bool AnswerBatch::parse_entry(std::string_view bytes) {
  EntryView& entry = entries_.emplace_back();
  FieldReader fields(bytes);
  while (fields.read_field()) {
    if (fields.get_key() == make_bytes_key(v1::Entry::kItemFieldNumber)) {
      entry.item = fields.get_bytes();
    } else if (fields.get_key() == make_bytes_key(v1::Entry::kBytesValueFieldNumber)) {
      entry.value = {Value::Kind::kBytes, 0, fields.get_bytes()};
    } else if (fields.get_key() == make_varint_key(v1::Entry::kIntegerValueFieldNumber)) {
      entry.value = {Value::Kind::kInteger, fields.get_signed(), {}};
    }
  }
  return !fields.is_malformed();
}

void AnswerBatch::ValueView::copy_to(Value& value) const {
  value.kind = kind;
  value.integer = integer;
  assign_bytes(value.bytes, bytes);
}

void AnswerBatch::copy_reads(const AnswerView& answer, std::vector<ReadResult>& reads) const {
  reads.resize(answer.result_count);
  for (size_t read_index = 0; read_index < reads.size(); ++read_index) {
    const ResultView& result = results_[answer.first_result + read_index];
    ReadResult& read = reads[read_index];
    read.operation_index = result.operation_index;
    read.is_scan = result.is_scan;
    result.value.copy_to(read.value);
    read.rows.resize(result.entry_count);
    for (size_t row_index = 0; row_index < read.rows.size(); ++row_index) {
      const EntryView& entry = entries_[result.first_entry + row_index];
      assign_bytes(read.rows[row_index].item, entry.item);
      entry.value.copy_to(read.rows[row_index].value);
    }
  }
}

}  // namespace tideline::client
