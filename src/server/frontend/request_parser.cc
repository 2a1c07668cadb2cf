#include "server/frontend/request_parser.h"

#include <fmt/core.h>

#include <bit>

#include "model/limits.h"
#include "rpc/field_reader.h"
#include "server/frontend/expression_parser.h"
#include "server/frontend/parse_errors.h"
#include "server/frontend/read_options_parser.h"
#include "server/server_limits.h"

namespace tideline {
namespace {

using rpc::FieldReader;
using rpc::make_bytes_key;
using rpc::make_varint_key;
using Message = v1::Operation;

static_assert(Message::GET == static_cast<int>(OperationKind::kGet) + 1 &&
              Message::Kind_MAX == static_cast<int>(OperationKind::kLast) + 1);
static_assert(v1::ID_SCOPE_PARTITION == static_cast<int>(IdScope::kPartition));

// A field mask has one bit for each field number of v1::Operation.
constexpr uint32_t make_field_mask(int field_number, bool is_set = true) {
  return uint32_t{is_set} << field_number;
}

constexpr uint32_t kValueFieldMask =
    make_field_mask(Message::kBytesValueFieldNumber) | make_field_mask(Message::kIntegerValueFieldNumber);

uint32_t get_allowed_field_mask(const Operation& operation) {
  if (operation.has_value())
    return kValueFieldMask |
           make_field_mask(Message::kIsHistoryFieldNumber, operation.kind == OperationKind::kPut);
  if (operation.kind == OperationKind::kAdd) {
    return make_field_mask(Message::kAmountFieldNumber) | make_field_mask(Message::kMinFieldNumber) |
           make_field_mask(Message::kMaxFieldNumber) | make_field_mask(Message::kMustExistFieldNumber);
  }
  if (!operation.is_range()) return 0;
  return make_field_mask(Message::kEndItemFieldNumber) | make_field_mask(Message::kLimitFieldNumber) |
         make_field_mask(Message::kReverseFieldNumber) |
         make_field_mask(Message::kExpectedEntriesFieldNumber, operation.kind == OperationKind::kCheckRange);
}

// What a serialized v1::Operation has beside the fields of Operation.
struct OperationOutline {
  int kind = Message::KIND_UNSPECIFIED;
  // The value and expected_entries fields that occur.
  uint32_t field_mask = 0;
  bool has_expressions = false;
  // `amount` or amount_expression occurs.
  bool has_amount = false;
};

uint32_t get_optional_field_mask(const Operation& operation, const OperationOutline& outline) {
  return outline.field_mask | make_field_mask(Message::kAmountFieldNumber, operation.amount != 0) |
         make_field_mask(Message::kMinFieldNumber, operation.has_min) |
         make_field_mask(Message::kMaxFieldNumber, operation.has_max) |
         make_field_mask(Message::kMustExistFieldNumber, operation.must_exist) |
         make_field_mask(Message::kEndItemFieldNumber, !operation.end_item.empty()) |
         make_field_mask(Message::kLimitFieldNumber, operation.limit != 0) |
         make_field_mask(Message::kReverseFieldNumber, operation.is_reverse) |
         make_field_mask(Message::kIsHistoryFieldNumber, operation.is_history);
}

// Stores the current field of `fields`. Returns false if it is unknown.
bool store_operation_field(const FieldReader& fields, Operation& operation, OperationOutline& outline) {
  switch (fields.get_key()) {
    case make_varint_key(Message::kKindFieldNumber):
      outline.kind = static_cast<int>(fields.get_unsigned());
      return true;
    case make_bytes_key(Message::kPartitionFieldNumber):
      operation.partition = fields.get_bytes();
      return true;
    case make_bytes_key(Message::kItemFieldNumber):
      operation.item = fields.get_bytes();
      return true;
    case make_bytes_key(Message::kBytesValueFieldNumber):
      operation.value = Value::make_bytes(fields.get_bytes());
      outline.field_mask |= make_field_mask(Message::kBytesValueFieldNumber);
      return true;
    case make_varint_key(Message::kIntegerValueFieldNumber):
      operation.value = Value::make_integer(fields.get_signed());
      outline.field_mask |= make_field_mask(Message::kIntegerValueFieldNumber);
      return true;
    case make_varint_key(Message::kAmountFieldNumber):
      operation.amount = fields.get_signed();
      outline.has_amount = true;
      return true;
    case make_varint_key(Message::kMinFieldNumber):
      operation.min = fields.get_signed();
      operation.has_min = true;
      return true;
    case make_varint_key(Message::kMaxFieldNumber):
      operation.max = fields.get_signed();
      operation.has_max = true;
      return true;
    case make_varint_key(Message::kMustExistFieldNumber):
      operation.must_exist = fields.get_unsigned() != 0;
      return true;
    case make_bytes_key(Message::kEndItemFieldNumber):
      operation.end_item = fields.get_bytes();
      return true;
    case make_varint_key(Message::kLimitFieldNumber):
      operation.limit = static_cast<uint32_t>(fields.get_unsigned());
      return true;
    case make_varint_key(Message::kReverseFieldNumber):
      operation.is_reverse = fields.get_unsigned() != 0;
      return true;
    case make_varint_key(Message::kIsHistoryFieldNumber):
      operation.is_history = fields.get_unsigned() != 0;
      return true;
    case make_bytes_key(Message::kExpectedEntriesFieldNumber):
      outline.field_mask |= make_field_mask(Message::kExpectedEntriesFieldNumber);
      return true;
    case make_bytes_key(Message::kAmountExpressionFieldNumber):
      outline.has_amount = true;
      [[fallthrough]];
    case make_bytes_key(Message::kGuardFieldNumber):
    case make_bytes_key(Message::kConditionFieldNumber):
    case make_bytes_key(Message::kMinExpressionFieldNumber):
    case make_bytes_key(Message::kMaxExpressionFieldNumber):
    case make_bytes_key(Message::kValueExpressionFieldNumber):
      outline.has_expressions = true;
      return true;
    default:
      return false;
  }
}

// Appends the model's encoding of the serialized v1::Entry `bytes` to `output`.
absl::Status convert_entry(std::string_view bytes, std::string& output) {
  Entry entry;
  bool has_bytes = false;
  bool has_integer = false;
  FieldReader fields(bytes);
  while (fields.read_field()) {
    if (fields.get_key() == make_bytes_key(v1::Entry::kItemFieldNumber)) {
      entry.item = fields.get_bytes();
    } else if (fields.get_key() == make_bytes_key(v1::Entry::kBytesValueFieldNumber)) {
      entry.value = Value::make_bytes(fields.get_bytes());
      has_bytes = true;
    } else if (fields.get_key() == make_varint_key(v1::Entry::kIntegerValueFieldNumber)) {
      entry.value = Value::make_integer(fields.get_signed());
      has_integer = true;
    } else {
      return make_unknown_field_error("Entry", fields.get_field_number());
    }
  }
  if (fields.is_malformed()) return make_malformed_error();
  if (has_bytes == has_integer) {
    return absl::InvalidArgumentError(
        "each of expected_entries must set exactly one of bytes_value and integer_value");
  }
  append_encoded(output, entry);
  return absl::OkStatus();
}

}  // namespace

absl::Status split_batch(std::string_view batch, std::vector<std::string_view>& transactions) {
  transactions.clear();
  FieldReader fields(batch);
  bool has_unknown_field = false;
  while (fields.read_field()) {
    has_unknown_field = fields.get_key() != make_bytes_key(v1::ExecuteBatch::kTransactionsFieldNumber);
    if (has_unknown_field) break;
    if (transactions.size() == kMaxBatchTransactionCount) {
      return absl::InvalidArgumentError(
          fmt::format("ExecuteBatch has more than {} transactions", kMaxBatchTransactionCount));
    }
    transactions.push_back(fields.get_bytes());
  }
  if (!has_unknown_field && !fields.is_malformed()) return absl::OkStatus();
  return absl::InvalidArgumentError(fmt::format(
      "ExecuteBatch has an unknown or malformed field after {} transactions", transactions.size()));
}

absl::Status TransactionParser::parse_transaction(std::string_view bytes) {
  if (absl::Status status = read_top_level_fields(bytes); !status.ok()) return status;
  transaction_.operations.clear();
  if (!converted_fields_.empty()) converted_fields_.clear();
  for (const std::string_view operation_bytes : serialized_operations_) {
    absl::Status status = parse_operation(operation_bytes, transaction_.operations.emplace_back());
    if (status.ok()) continue;
    if (status == make_malformed_error()) return status;
    return absl::InvalidArgumentError(
        fmt::format("operation {}: {}", transaction_.operations.size() - 1, std::string(status.message())));
  }
  return validate_transaction(transaction_);
}

absl::Status TransactionParser::read_top_level_fields(std::string_view bytes) {
  tag_ = transaction_.age = transaction_.token_clock = transaction_.request_time = 0;
  is_final_only_ = transaction_.discards_rejection = transaction_.intends_to_write = false;
  transaction_.request_id = transaction_.id_partition = {};
  transaction_.read_options = {};
  resend_timeout_ = {};
  transaction_.failed_operation = 0;
  uint64_t reject_reason = 0;
  uint64_t id_scope = 0;
  serialized_operations_.clear();
  absl::Status options_status;
  size_t operation_count = 0;
  int unknown_field_number = 0;
  FieldReader fields(bytes);
  while (fields.read_field()) {
    switch (fields.get_key()) {
      case make_bytes_key(v1::Transaction::kRequestIdFieldNumber):
        transaction_.request_id = fields.get_bytes();
        break;
      case make_bytes_key(v1::Transaction::kOperationsFieldNumber):
        if (++operation_count <= kMaxOperationCount) serialized_operations_.push_back(fields.get_bytes());
        break;
      case make_bytes_key(v1::Transaction::kIdPartitionFieldNumber):
        transaction_.id_partition = fields.get_bytes();
        break;
      case make_varint_key(v1::Transaction::kIdScopeFieldNumber):
        id_scope = fields.get_unsigned();
        break;
      case make_varint_key(v1::Transaction::kDiscardRejectionFieldNumber):
        transaction_.discards_rejection = fields.get_unsigned() != 0;
        break;
      case make_varint_key(v1::Transaction::kIntendsToWriteFieldNumber):
        transaction_.intends_to_write = fields.get_unsigned() != 0;
        break;
      case make_varint_key(v1::Transaction::kRejectReasonFieldNumber):
        reject_reason = fields.get_unsigned();
        break;
      case make_varint_key(v1::Transaction::kFailedOperationFieldNumber):
        transaction_.failed_operation =
            static_cast<uint16_t>(std::min<uint64_t>(fields.get_unsigned(), kMaxOperationCount));
        break;
      case make_varint_key(v1::Transaction::kRequestTimeFieldNumber):
        transaction_.request_time = fields.get_unsigned();
        break;
      case make_varint_key(v1::Transaction::kAgeFieldNumber):
        transaction_.age = fields.get_unsigned();
        break;
      case make_bytes_key(v1::Transaction::kTokensFieldNumber): {
        const absl::StatusOr<uint64_t> clock = token_codec_.decode_token(fields.get_bytes());
        options_status.Update(clock.status());
        transaction_.token_clock = std::max(transaction_.token_clock, clock.value_or(0));
        break;
      }
      case make_varint_key(v1::Transaction::kResendTimeoutMsFieldNumber):
        resend_timeout_ = std::chrono::milliseconds(static_cast<uint32_t>(fields.get_unsigned()));
        break;
      case make_varint_key(v1::Transaction::kTagFieldNumber):
        tag_ = fields.get_unsigned();
        break;
      case make_varint_key(v1::Transaction::kFinalOnlyFieldNumber):
        is_final_only_ = fields.get_unsigned() != 0;
        break;
      case make_bytes_key(v1::Transaction::kReadOptionsFieldNumber):
        options_status.Update(
            parse_read_options(fields.get_bytes(), token_codec_, shard_count_, transaction_.read_options));
        break;
      default:
        // The tag may still follow.
        unknown_field_number = fields.get_field_number();
    }
  }
  if (fields.is_malformed()) return make_malformed_error();
  if (unknown_field_number != 0) return make_unknown_field_error("Transaction", unknown_field_number);
  if (reject_reason > static_cast<uint64_t>(RejectReason::kLast))
    return absl::InvalidArgumentError(fmt::format("reject_reason {} is unknown", reject_reason));
  transaction_.reject_reason = static_cast<RejectReason>(reject_reason);
  if (id_scope > static_cast<uint64_t>(IdScope::kLast))
    return absl::InvalidArgumentError(fmt::format("id_scope {} is unknown", id_scope));
  transaction_.id_scope = static_cast<IdScope>(id_scope);
  if (operation_count <= kMaxOperationCount) return options_status;
  return absl::InvalidArgumentError(
      fmt::format("transaction has {} operations; the limit is {}", operation_count, kMaxOperationCount));
}

absl::Status TransactionParser::parse_operation(std::string_view bytes, Operation& operation) {
  OperationOutline outline;
  FieldReader fields(bytes);
  while (fields.read_field()) {
    if (!store_operation_field(fields, operation, outline)) {
      return make_unknown_field_error("Operation", fields.get_field_number());
    }
  }
  if (fields.is_malformed()) return make_malformed_error();
  if (outline.kind == Message::KIND_UNSPECIFIED) return absl::InvalidArgumentError("kind is not set");
  if (outline.kind < Message::Kind_MIN || outline.kind > Message::Kind_MAX) {
    return absl::InvalidArgumentError(fmt::format("kind {} is unknown", outline.kind));
  }
  operation.kind = static_cast<OperationKind>(outline.kind - 1);
  if (const uint32_t unused =
          get_optional_field_mask(operation, outline) & ~get_allowed_field_mask(operation);
      unused != 0) {
    return absl::InvalidArgumentError(
        fmt::format("{} does not use the field {}", Message::Kind_Name(outline.kind),
                    Message::descriptor()->FindFieldByNumber(std::countr_zero(unused))->name()));
  }
  if ((outline.field_mask & kValueFieldMask) == kValueFieldMask) {
    return absl::InvalidArgumentError("both bytes_value and integer_value are set");
  }
  // Some protobuf libraries drop a misspelt field, which would otherwise add 0.
  if (operation.kind == OperationKind::kAdd && !outline.has_amount)
    return absl::InvalidArgumentError("ADD sets neither amount nor amount_expression");
  if (outline.has_expressions) {
    std::string& expressions = converted_fields_.emplace_back();
    if (absl::Status status = convert_expressions(bytes, expressions); !status.ok()) return status;
    operation.expressions = expressions;
  }
  return operation.kind == OperationKind::kCheckRange ? convert_expected_entries(bytes, operation)
                                                      : absl::OkStatus();
}

absl::Status TransactionParser::convert_expected_entries(std::string_view operation_bytes,
                                                         Operation& operation) {
  constexpr uint32_t kEntryKey = make_bytes_key(Message::kExpectedEntriesFieldNumber);
  size_t entry_count = 0;
  for (FieldReader fields(operation_bytes); fields.read_field();)
    entry_count += fields.get_key() == kEntryKey;
  if (const size_t limit = operation.limit == 0 ? kMaxScanLimit : operation.limit; entry_count > limit) {
    return absl::InvalidArgumentError(
        fmt::format("expected_entries has {} entries, but limit is {}", entry_count, limit));
  }
  std::string& encoded = converted_fields_.emplace_back();
  for (FieldReader fields(operation_bytes); fields.read_field();) {
    if (fields.get_key() != kEntryKey) continue;
    if (absl::Status status = convert_entry(fields.get_bytes(), encoded); !status.ok()) return status;
  }
  operation.expected_entries = encoded;
  return absl::OkStatus();
}

absl::StatusOr<std::string> convert_look_up_request(std::string_view bytes) {
  v1::LookUpRequest request;
  if (!request.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
    return absl::InvalidArgumentError("the bytes are not a serialized LookUpRequest");
  }
  if (const auto& unknown_fields = v1::LookUpRequest::GetReflection()->GetUnknownFields(request);
      !unknown_fields.empty()) {
    return make_unknown_field_error("LookUpRequest", unknown_fields.field(0).number());
  }
  v1::Transaction transaction;
  v1::Operation& operation = *transaction.add_operations();
  operation.set_kind(Message::LOOK_UP);
  operation.set_partition(request.partition());
  operation.set_item(request.request_id());
  return transaction.SerializeAsString();
}

}  // namespace tideline
