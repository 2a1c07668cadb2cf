#include "client/request.h"

#include "client/request_id.h"
#include "client/wire.h"
#include "model/limits.h"

namespace tideline::client {
namespace {

// A node accepts messages of 16 MiB. The remainder is for the request id and the other fields.
constexpr size_t kMaxEncodedBytes = (size_t{16} << 20) - 1024;

static_assert(static_cast<int>(RejectReason::kResultTooLarge) == v1::RejectReason_MAX);
static_assert(static_cast<int>(AbortReason::kUnavailable) == v1::AbortReason_MAX);

// `message` is a v1::Result or a v1::Entry.
void copy_value(const auto& message, Value& value) {
  value.kind = Value::Kind::kAbsent;
  if (message.has_bytes_value()) value.kind = Value::Kind::kBytes;
  if (message.has_integer_value()) value.kind = Value::Kind::kInteger;
  value.integer = message.integer_value();
  value.bytes = message.bytes_value();
}

void copy_read(const v1::Result& message, ReadResult& read) {
  read.operation_index = message.operation_index();
  read.is_scan = message.is_scan();
  copy_value(message, read.value);
  read.rows.resize(message.entries_size());
  for (int index = 0; index < message.entries_size(); ++index) {
    read.rows[index].item = message.entries(index).item();
    copy_value(message.entries(index), read.rows[index].value);
  }
}

void copy_request_state(const Request& request, Result& result) {
  result.request_id = request.request_id;
  result.id_partition =
      request.request_id.empty() ? std::string_view() : request.transaction.get_id_partition();
  result.counts = request.counts;
}

}  // namespace

void Request::assign_submission(const Transaction& new_transaction, const Submission& submission,
                                Callbacks&& new_callbacks) {
  kind = submission.kind;
  const bool needs_id = new_transaction.has_writes() || kind == RequestKind::kLookUp;
  is_sole_sender = kind != RequestKind::kLookUp && (!needs_id || submission.request_id.empty());
  if (needs_id && is_sole_sender) {
    assign_new_request_id(request_id);
  } else {
    request_id = needs_id ? submission.request_id : std::string_view();
  }
  transaction = new_transaction;
  callbacks = std::move(new_callbacks);
  allow_resend = submission.allow_resend;
  deadline = submission.deadline;
  delay = submission.delay;
  provisional_outcome.reset();
  abort_reason = AbortReason::kNone;
  counts = {};
  age = 0;
}

std::string Request::find_size_error() const {
  if (request_id.size() > kMaxRequestIdBytes) {
    return "request_id has " + std::to_string(request_id.size()) + " bytes; the limit is " +
           std::to_string(kMaxRequestIdBytes);
  }
  if (get_size() > kMaxEncodedBytes) {
    return "transaction has " + std::to_string(get_size()) + " bytes; the limit is " +
           std::to_string(kMaxTransactionBytes);
  }
  return {};
}

Outcome Request::get_unsettled_outcome() const {
  return is_sole_sender && counts.abort_count == counts.send_count ? Outcome::kAborted : Outcome::kUnknown;
}

void Request::append_send(std::string& batch) const {
  const bool needs_provisional =
      kind == RequestKind::kProvisionalRead || callbacks.on_provisional || callbacks.on_rollback;
  append_message(batch, v1::ExecuteBatch::kTransactionsFieldNumber, [&](auto& fields) {
    if (transaction.has_writes()) fields.put_bytes(v1::Transaction::kRequestIdFieldNumber, request_id);
    fields.put_raw(transaction.get_encoded_operations());
    if (age != 0) fields.put_unsigned(v1::Transaction::kAgeFieldNumber, age);
    fields.put_unsigned(v1::Transaction::kTagFieldNumber, tag);
    if (!needs_provisional) fields.put_unsigned(v1::Transaction::kFinalOnlyFieldNumber, 1);
  });
}

void Request::fill_result(Result& result, Outcome outcome, std::string_view message) const {
  result = {.outcome = outcome, .abort_reason = abort_reason, .message = std::string(message)};
  copy_request_state(*this, result);
}

void Request::fill_result(Result& result, const v1::Answer& answer) const {
  result.outcome = answer.outcome() == v1::COMMITTED ? Outcome::kCommitted : Outcome::kRejected;
  result.reads.resize(answer.results_size());
  for (int index = 0; index < answer.results_size(); ++index)
    copy_read(answer.results(index), result.reads[index]);
  result.stamp = answer.stamp();
  result.is_duplicate = answer.duplicate();
  result.failed_operation = answer.failed_operation();
  result.reject_reason = static_cast<RejectReason>(answer.reject_reason());
  result.abort_reason = AbortReason::kNone;
  result.message.clear();
  copy_request_state(*this, result);
}

}  // namespace tideline::client
