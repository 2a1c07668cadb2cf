#include "server/frontend/request_parser.h"

#include <fmt/core.h>
#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/wire_format_lite.h>

#include <bit>

#include "model/limits.h"
#include "server/server_limits.h"

namespace tideline {
namespace {

using google::protobuf::internal::WireFormatLite;
using google::protobuf::io::CodedInputStream;
using Message = v1::Operation;

constexpr size_t kLargeTransactionBytes = size_t{16} << 10;

static_assert(Message::GET == static_cast<int>(OperationKind::kGet) + 1 &&
              Message::LOOK_UP == static_cast<int>(OperationKind::kLast) + 1);

CodedInputStream open_input(std::string_view bytes) {
  return CodedInputStream(reinterpret_cast<const uint8_t*>(bytes.data()), static_cast<int>(bytes.size()));
}

// The top-level fields of a serialized transaction, found without allocating its operations.
struct TransactionOutline {
  uint64_t tag = 0;
  size_t operation_count = 0;
};

TransactionOutline read_outline(std::string_view bytes) {
  constexpr uint32_t kTagField =
      WireFormatLite::MakeTag(v1::Transaction::kTagFieldNumber, WireFormatLite::WIRETYPE_VARINT);
  TransactionOutline outline;
  CodedInputStream input = open_input(bytes);
  while (const uint32_t field = input.ReadTag()) {
    if (WireFormatLite::GetTagFieldNumber(field) == v1::Transaction::kOperationsFieldNumber) {
      ++outline.operation_count;
    }
    if (!(field == kTagField ? input.ReadVarint64(&outline.tag) : WireFormatLite::SkipField(&input, field)))
      break;
  }
  return outline;
}

// Returns an error that names the first unknown field of `message`, or an empty string.
template <typename AnyMessage>
std::string find_unknown_field(const AnyMessage& message) {
  static const google::protobuf::Reflection* const reflection = AnyMessage::GetReflection();
  const google::protobuf::UnknownFieldSet& fields = reflection->GetUnknownFields(message);
  if (fields.empty()) return {};
  return fmt::format("{} has the unknown field {}", AnyMessage::descriptor()->name(),
                     fields.field(0).number());
}

// A field mask has one bit for each field number of v1::Operation.
constexpr uint32_t make_field_mask(int field_number, bool is_set = true) {
  return uint32_t{is_set} << field_number;
}

uint32_t get_optional_field_mask(const Message& message) {
  return make_field_mask(Message::kBytesValueFieldNumber, message.has_bytes_value()) |
         make_field_mask(Message::kIntegerValueFieldNumber, message.has_integer_value()) |
         make_field_mask(Message::kAmountFieldNumber, message.amount() != 0) |
         make_field_mask(Message::kMinFieldNumber, message.has_min()) |
         make_field_mask(Message::kMaxFieldNumber, message.has_max()) |
         make_field_mask(Message::kMustExistFieldNumber, message.must_exist()) |
         make_field_mask(Message::kEndItemFieldNumber, !message.end_item().empty()) |
         make_field_mask(Message::kLimitFieldNumber, message.limit() != 0) |
         make_field_mask(Message::kReverseFieldNumber, message.reverse()) |
         make_field_mask(Message::kExpectedEntriesFieldNumber, !message.expected_entries().empty());
}

uint32_t get_allowed_field_mask(const Operation& operation) {
  if (operation.has_value()) {
    return make_field_mask(Message::kBytesValueFieldNumber) |
           make_field_mask(Message::kIntegerValueFieldNumber);
  }
  if (operation.kind == OperationKind::kAdd) {
    return make_field_mask(Message::kAmountFieldNumber) | make_field_mask(Message::kMinFieldNumber) |
           make_field_mask(Message::kMaxFieldNumber) | make_field_mask(Message::kMustExistFieldNumber);
  }
  if (!operation.is_range()) return 0;
  return make_field_mask(Message::kEndItemFieldNumber) | make_field_mask(Message::kLimitFieldNumber) |
         make_field_mask(Message::kReverseFieldNumber) |
         make_field_mask(Message::kExpectedEntriesFieldNumber, operation.kind == OperationKind::kCheckRange);
}

Value read_value(const auto& message) {
  if (message.has_bytes_value()) return Value::make_bytes(message.bytes_value());
  return message.has_integer_value() ? Value::make_integer(message.integer_value()) : Value{};
}

}  // namespace

absl::Status split_batch(std::string_view batch, std::vector<std::string_view>& transactions) {
  constexpr uint32_t kTransactionField = WireFormatLite::MakeTag(v1::ExecuteBatch::kTransactionsFieldNumber,
                                                                 WireFormatLite::WIRETYPE_LENGTH_DELIMITED);
  transactions.clear();
  CodedInputStream input = open_input(batch);
  while (input.CurrentPosition() < std::ssize(batch)) {
    int size = 0;
    if (!input.ExpectTag(kTransactionField) || !input.ReadVarintSizeAsInt(&size) || !input.Skip(size)) {
      return absl::InvalidArgumentError(fmt::format(
          "ExecuteBatch has an unknown or malformed field after {} transactions", transactions.size()));
    }
    if (transactions.size() == kMaxBatchTransactionCount) {
      return absl::InvalidArgumentError(
          fmt::format("ExecuteBatch has more than {} transactions", kMaxBatchTransactionCount));
    }
    transactions.push_back(batch.substr(input.CurrentPosition() - size, size));
  }
  return absl::OkStatus();
}

absl::Status TransactionParser::parse(std::string_view bytes) {
  if (absl::Status status = parse_message(bytes); !status.ok()) return status;
  transaction_.request_id = message_->request_id();
  transaction_.age = message_->age();
  transaction_.operations.clear();
  encoded_entries_.clear();
  for (const v1::Operation& source : message_->operations()) {
    const std::string error = convert_operation(source, transaction_.operations.emplace_back());
    if (error.empty()) continue;
    return absl::InvalidArgumentError(
        fmt::format("operation {}: {}", transaction_.operations.size() - 1, error));
  }
  return validate_transaction(transaction_);
}

absl::Status TransactionParser::parse_message(std::string_view bytes) {
  if (is_message_large_) message_ = std::make_unique<v1::Transaction>();
  is_message_large_ = bytes.size() > kLargeTransactionBytes;
  // Two bytes of input can cost a whole v1::Operation, so the count is checked before parsing.
  const TransactionOutline outline = is_message_large_ ? read_outline(bytes) : TransactionOutline{};
  if (outline.operation_count > kMaxOperationCount) {
    message_->set_tag(outline.tag);
    return absl::InvalidArgumentError(fmt::format("transaction has {} operations; the limit is {}",
                                                  outline.operation_count, kMaxOperationCount));
  }
  if (!message_->ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
    message_->set_tag(read_outline(bytes).tag);
    return absl::InvalidArgumentError("the bytes are not a serialized Transaction");
  }
  const std::string error = find_unknown_field(*message_);
  return error.empty() ? absl::OkStatus() : absl::InvalidArgumentError(error);
}

std::string TransactionParser::convert_operation(const v1::Operation& source, Operation& target) {
  if (std::string error = find_unknown_field(source); !error.empty()) return error;
  if (source.kind() == Message::KIND_UNSPECIFIED) return "kind is not set";
  if (!Message::Kind_IsValid(source.kind())) {
    return fmt::format("kind {} is unknown", static_cast<int>(source.kind()));
  }
  target.kind = static_cast<OperationKind>(source.kind() - 1);
  if (const uint32_t unused = get_optional_field_mask(source) & ~get_allowed_field_mask(target);
      unused != 0) {
    return fmt::format("{} does not use the field {}", Message::Kind_Name(source.kind()),
                       Message::descriptor()->FindFieldByNumber(std::countr_zero(unused))->name());
  }
  if (source.has_bytes_value() && source.has_integer_value())
    return "both bytes_value and integer_value are set";
  target.partition = source.partition();
  target.item = source.item();
  target.value = read_value(source);
  target.amount = source.amount();
  target.has_min = source.has_min();
  target.has_max = source.has_max();
  target.must_exist = source.must_exist();
  target.min = source.min();
  target.max = source.max();
  if (!target.is_range()) return {};
  target.end_item = source.end_item();
  target.limit = source.limit() == 0 ? kDefaultScanLimit : source.limit();
  target.is_reverse = source.reverse();
  return convert_expected_entries(source, target);
}

std::string TransactionParser::convert_expected_entries(const v1::Operation& source, Operation& target) {
  if (source.expected_entries().empty()) return {};
  if (static_cast<uint32_t>(source.expected_entries_size()) > target.limit) {
    return fmt::format("expected_entries has {} entries, but limit is {}", source.expected_entries_size(),
                       target.limit);
  }
  std::string& encoded = encoded_entries_.emplace_back();
  for (const v1::Entry& entry : source.expected_entries()) {
    if (std::string error = find_unknown_field(entry); !error.empty()) return error;
    if (entry.has_bytes_value() == entry.has_integer_value()) {
      return "each of expected_entries must set exactly one of bytes_value and integer_value";
    }
    append_encoded(encoded, Entry{entry.item(), read_value(entry)});
  }
  target.expected_entries = encoded;
  return {};
}

absl::StatusOr<std::string> convert_look_up_request(std::string_view bytes) {
  v1::LookUpRequest request;
  if (!request.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
    return absl::InvalidArgumentError("the bytes are not a serialized LookUpRequest");
  }
  if (const std::string error = find_unknown_field(request); !error.empty()) {
    return absl::InvalidArgumentError(error);
  }
  v1::Transaction transaction;
  v1::Operation& operation = *transaction.add_operations();
  operation.set_kind(Message::LOOK_UP);
  operation.set_partition(request.partition());
  operation.set_item(request.request_id());
  return transaction.SerializeAsString();
}

}  // namespace tideline
