#include "client/request.h"

#include "client/operation_encoder.h"
#include "client/request_id.h"
#include "model/limits.h"
#include "rpc/field_encoder.h"

namespace tideline::client {
namespace {

// A node accepts messages of 16 MiB. The remainder is for the request id and the other fields.
constexpr size_t kMaxEncodedBytes = (size_t{16} << 20) - 2048;
// Smaller operations are copied into the batch, which costs less than another slice.
constexpr size_t kMinSharedBytes = size_t{8} << 10;
constexpr size_t kMinLongTransferBytes = size_t{64} << 10;

static_assert(static_cast<int>(IdScope::kPartition) == v1::ID_SCOPE_PARTITION);

void put_options(auto& transaction_fields, const Submission& submission) {
  transaction_fields.put_nonzero(v1::Transaction::kRejectReasonFieldNumber,
                                 static_cast<uint64_t>(submission.reject_reason));
  transaction_fields.put_nonzero(v1::Transaction::kFailedOperationFieldNumber, submission.failed_operation);
  transaction_fields.put_nonzero(v1::Transaction::kRequestTimeFieldNumber, submission.request_time);
  if (submission.read_mode == v1::ReadOptions::STRICT && !submission.token.empty())
    transaction_fields.put_bytes(v1::Transaction::kTokensFieldNumber, submission.token);
  if (!submission.has_read_options()) return;
  transaction_fields.put_message(v1::Transaction::kReadOptionsFieldNumber, [&](auto& fields) {
    fields.put_nonzero(v1::ReadOptions::kModeFieldNumber, submission.read_mode);
    fields.put_nonzero(v1::ReadOptions::kMaxStalenessMsFieldNumber, submission.max_staleness_ms);
    if (!submission.token.empty()) fields.put_bytes(v1::ReadOptions::kTokenFieldNumber, submission.token);
    if (!submission.page_query.empty())
      fields.put_bytes(v1::ReadOptions::kPageFieldNumber, submission.page_query);
  });
}

}  // namespace

void Request::assign_submission(const Transaction& transaction, const Submission& submission,
                                Callbacks&& new_callbacks) {
  kind = submission.kind;
  has_writes = transaction.has_writes();
  is_snapshot_read = submission.read_mode != v1::ReadOptions::STRICT;
  const bool needs_id = has_writes || kind == RequestKind::kLookUp;
  is_sole_sender = kind != RequestKind::kLookUp && (!needs_id || submission.request_id.empty());
  std::string_view request_id = needs_id ? submission.request_id : std::string_view();
  Uuid uuid;
  if (needs_id && is_sole_sender) {
    uuid = generate_uuid();
    request_id = {uuid.data(), uuid.size()};
  }

  const std::string_view operations = transaction.get_encoded_operations();
  const std::string_view id_partition = has_writes ? submission.id_partition : std::string_view();
  has_id_partition = !id_partition.empty();
  id_scope = has_writes ? submission.id_scope : IdScope::kGlobal;
  discards_rejection = submission.discards_rejection;
  intends_to_write = submission.intends_to_write;
  request_id_size_ = request_id.size();
  operations_size_ =
      operations.size() + rpc::get_message_size([&](auto& fields) { put_options(fields, submission); });
  id_partition_offset_ = static_cast<uint32_t>(request_id.size());
  id_partition_size_ = static_cast<uint32_t>(id_partition.size());
  if (!has_id_partition && !request_id.empty()) {
    id_partition_offset_ += static_cast<uint32_t>(OperationEncoder::get_id_partition_offset(transaction));
    id_partition_size_ = static_cast<uint32_t>(transaction.get_id_partition().size());
  }
  if (const size_t size = request_id.size() + id_partition.size() + operations_size_;
      size > inline_bytes_.size()) {
    heap_bytes_ = std::make_unique<grpc::Slice>(size);
  }
  char* bytes = const_cast<char*>(get_bytes());
  for (const std::string_view part : {request_id, id_partition, operations})
    bytes = std::copy(part.begin(), part.end(), bytes);
  rpc::FieldWriter writer{{reinterpret_cast<uint8_t*>(bytes)}};
  put_options(writer, submission);

  callbacks = std::move(new_callbacks);
  allow_resend = submission.allow_resend;
  deadline = submission.deadline;
  first_send_time =
      submission.delay > Clock::duration::zero() ? Clock::now() + submission.delay : Clock::time_point();
  provisional_outcome.reset();
  abort_reason = AbortReason::kNone;
  cause = Cause::kNone;
  retry_after_ms = 0;
  counts = {};
  age = submission.age;
}

bool Request::may_take_long() const {
  // The size of an answer is unknown. So it is assumed large after a lost send, or if none may be lost.
  return operations_size_ >= kMinLongTransferBytes || kind == RequestKind::kPinnedRead || !allow_resend ||
         counts.send_count > counts.abort_count;
}

bool Request::exceeds_size_limit() const {
  return request_id_size_ > kMaxRequestIdBytes || operations_size_ > kMaxEncodedBytes ||
         (has_id_partition && id_partition_size_ > kMaxPartitionBytes);
}

std::string Request::describe_size_error() const {
  if (request_id_size_ > kMaxRequestIdBytes) {
    return "request_id has " + std::to_string(request_id_size_) + " bytes; the limit is " +
           std::to_string(kMaxRequestIdBytes);
  }
  if (operations_size_ <= kMaxEncodedBytes) {
    return "id_partition has " + std::to_string(id_partition_size_) + " bytes; the limit is " +
           std::to_string(kMaxPartitionBytes);
  }
  return "transaction has " + std::to_string(operations_size_) + " bytes; the limit is " +
         std::to_string(kMaxTransactionBytes);
}

Outcome Request::get_unsettled_outcome() const {
  return is_sole_sender && has_no_effect() ? Outcome::kAborted : Outcome::kUnknown;
}

uint32_t Request::get_resend_timeout_ms(Clock::time_point now) const {
  if (!allow_resend) return 0;
  // The last quarter is for the answer to the node's last attempt.
  return static_cast<uint32_t>(
      std::clamp<int64_t>((deadline - now) / std::chrono::milliseconds(1) * 3 / 4, 1, UINT32_MAX));
}

void Request::append_send(rpc::MessageBuffer& batch, bool has_current_api, std::string_view session_token,
                          Clock::time_point now) const {
  const uint32_t resend_timeout_ms = get_resend_timeout_ms(now);
  const bool needs_provisional =
      kind == RequestKind::kProvisionalRead || callbacks.on_provisional || callbacks.on_rollback;
  const bool shares_operations = operations_size_ >= kMinSharedBytes;
  const auto put_fields = [&](auto& fields) {
    if (has_writes) fields.put_bytes(v1::Transaction::kRequestIdFieldNumber, {get_bytes(), request_id_size_});
    if (has_id_partition) {
      fields.put_bytes(v1::Transaction::kIdPartitionFieldNumber,
                       {get_bytes() + id_partition_offset_, id_partition_size_});
    }
    if (has_current_api) {
      if (has_writes && !session_token.empty())
        fields.put_bytes(v1::Transaction::kTokensFieldNumber, session_token);
      fields.put_nonzero(v1::Transaction::kIdScopeFieldNumber, static_cast<uint64_t>(id_scope));
      fields.put_nonzero(v1::Transaction::kResendTimeoutMsFieldNumber, resend_timeout_ms);
    }
    fields.put_nonzero(v1::Transaction::kDiscardRejectionFieldNumber, discards_rejection);
    fields.put_nonzero(v1::Transaction::kIntendsToWriteFieldNumber, intends_to_write);
    fields.put_nonzero(v1::Transaction::kAgeFieldNumber, age);
    fields.put_unsigned(v1::Transaction::kTagFieldNumber, tag);
    if (!needs_provisional) fields.put_unsigned(v1::Transaction::kFinalOnlyFieldNumber, 1);
    if (!shares_operations) fields.put_raw({get_bytes() + get_operations_offset(), operations_size_});
  };
  rpc::append_message(batch, v1::ExecuteBatch::kTransactionsFieldNumber, put_fields,
                      shares_operations ? operations_size_ : 0);
  if (shares_operations) batch.append_slice(heap_bytes_->sub(get_operations_offset(), heap_bytes_->size()));
}

void Request::copy_request_state(Result& result) const {
  assign_bytes(result.request_id, {get_bytes(), request_id_size_});
  assign_bytes(result.id_partition, {get_bytes() + id_partition_offset_, id_partition_size_});
  result.counts = counts;
  result.stored_result.reset();
}

void Request::fill_result(Result& result, Outcome outcome, std::string_view message) const {
  result.outcome = outcome;
  result.reads.clear();
  result.stamp.clear();
  result.token.clear();
  result.encoded_page.clear();
  result.is_duplicate = result.has_expired_results = false;
  result.failed_operation = 0;
  result.reject_reason = RejectReason::kNone;
  result.abort_reason = abort_reason;
  result.cause = cause;
  result.retry_after = std::chrono::milliseconds(retry_after_ms);
  assign_bytes(result.message, message);
  copy_request_state(result);
}

void Request::fill_result(Result& result, const AnswerBatch& batch, const AnswerView& answer) const {
  result.outcome = answer.get_result_outcome();
  batch.copy_reads(answer, result.reads);
  assign_bytes(result.stamp, answer.stamp);
  assign_bytes(result.token, answer.token);
  assign_bytes(result.encoded_page, answer.page);
  result.is_duplicate = answer.is_duplicate;
  result.has_expired_results = answer.has_expired_results;
  result.failed_operation = answer.failed_operation;
  result.reject_reason = answer.reject_reason;
  result.abort_reason = AbortReason::kNone;
  result.cause = Cause::kNone;
  result.retry_after = {};
  result.message.clear();
  copy_request_state(result);
}

std::shared_ptr<const Result> Request::decode_stored_result(const AnswerView& conflict) const {
  AnswerBatch batch;
  if (!batch.parse_answer(conflict.stored_answer)) return nullptr;
  const bool is_nested = batch.get_answers()[0].outcome == v1::ID_CONFLICT;
  if (is_nested && !batch.parse_answer(batch.get_answers()[0].stored_answer)) return nullptr;
  if (!batch.get_answers().back().is_executed()) return nullptr;
  auto result = std::make_shared<Result>();
  fill_result(*result, batch, batch.get_answers().back());
  result->is_duplicate = true;
  result->token = conflict.token;
  if (conflict.id_partition) result->id_partition = *conflict.id_partition;
  return result;
}

}  // namespace tideline::client
