#include "tideline/transaction.h"

#include <algorithm>
#include <atomic>
#include <stdexcept>

#include "client/operation_encoder.h"
#include "rpc/field_reader.h"

namespace tideline::client {
namespace {

using v1::Operation;

Transaction& append_with_bytes(Transaction& transaction, Operation::Kind kind, std::string_view partition,
                               std::string_view item, std::string_view bytes) {
  return OperationEncoder::append_operation(transaction, kind, partition, item, [&](auto& fields) {
    fields.put_bytes(Operation::kBytesValueFieldNumber, bytes);
  });
}

Transaction& append_with_integer(Transaction& transaction, Operation::Kind kind, std::string_view partition,
                                 std::string_view item, int64_t integer) {
  return OperationEncoder::append_operation(transaction, kind, partition, item, [&](auto& fields) {
    fields.put_signed(Operation::kIntegerValueFieldNumber, integer);
  });
}

void put_entry(auto& fields, const Row& row) {
  fields.put_bytes(v1::Entry::kItemFieldNumber, row.item);
  if (row.value.kind == Value::Kind::kBytes)
    fields.put_bytes(v1::Entry::kBytesValueFieldNumber, row.value.bytes);
  if (row.value.kind == Value::Kind::kInteger) {
    fields.put_signed(v1::Entry::kIntegerValueFieldNumber, row.value.integer);
  }
}

Transaction& append_with_range(Transaction& transaction, Operation::Kind kind, std::string_view partition,
                               const ScanRange& range, std::span<const Row> expected_rows) {
  return OperationEncoder::append_operation(transaction, kind, partition, range.start, [&](auto& fields) {
    fields.put_bytes(Operation::kEndItemFieldNumber, range.end);
    fields.put_unsigned(Operation::kLimitFieldNumber, std::min<uint64_t>(range.limit, UINT32_MAX));
    if (range.is_reverse) fields.put_unsigned(Operation::kReverseFieldNumber, 1);
    for (const Row& row : expected_rows) {
      fields.put_message(Operation::kExpectedEntriesFieldNumber,
                         [&](auto& entry_fields) { put_entry(entry_fields, row); });
    }
  });
}

// A constant uses the plain field. So the overload of Transaction::add does not change the request's digest.
void put_integer_argument(auto& fields, int constant_field, int expression_field,
                          const Expression& expression) {
  rpc::FieldReader root(expression.get_encoded_message());
  if (root.read_field() && root.get_field_number() == v1::Expression::kConstantFieldNumber)
    return fields.put_signed(constant_field, root.get_signed());
  fields.put_bytes(expression_field, expression.get_encoded_message());
}

// Adds `offset` to the get indices of all expressions in `message`.
// NOLINTNEXTLINE(misc-no-recursion): an Expression has at most 64 nodes.
void shift_references(google::protobuf::Message& message, uint32_t offset) {
  if (auto* expression = google::protobuf::DynamicCastToGenerated<v1::Expression>(&message)) {
    if (expression->has_result_of()) expression->set_result_of(expression->result_of() + offset);
    if (expression->has_exists()) expression->set_exists(expression->exists() + offset);
  }
  const google::protobuf::Reflection& reflection = *message.GetReflection();
  std::vector<const google::protobuf::FieldDescriptor*> fields;
  reflection.ListFields(message, &fields);
  for (const google::protobuf::FieldDescriptor* field : fields) {
    if (field->message_type() == nullptr) continue;
    if (!field->is_repeated()) {
      shift_references(*reflection.MutableMessage(&message, field), offset);
      continue;
    }
    for (int index = 0; index < reflection.FieldSize(message, field); ++index)
      shift_references(*reflection.MutableRepeatedMessage(&message, field, index), offset);
  }
}

}  // namespace

std::string get_prefix_end(std::string_view prefix) {
  std::string end(prefix.substr(0, prefix.find_last_not_of('\xFF') + 1));
  if (!end.empty()) end.back() = static_cast<char>(static_cast<uint8_t>(end.back()) + 1);
  return end;
}

Transaction& Transaction::get(std::string_view partition, std::string_view item) {
  return OperationEncoder::append_operation(*this, Operation::GET, partition, item);
}

Transaction& Transaction::scan(std::string_view partition, const ScanRange& range) {
  return append_with_range(*this, Operation::SCAN, partition, range, {});
}

Transaction& Transaction::put(std::string_view partition, std::string_view item, std::string_view bytes) {
  return append_with_bytes(*this, Operation::PUT, partition, item, bytes);
}

Transaction& Transaction::put_integer(std::string_view partition, std::string_view item, int64_t integer) {
  return append_with_integer(*this, Operation::PUT, partition, item, integer);
}

Transaction& Transaction::put_stamped(std::string_view partition, std::string_view item_prefix,
                                      std::string_view bytes) {
  return append_with_bytes(*this, Operation::STAMPED_PUT, partition, item_prefix, bytes);
}

Transaction& Transaction::put_stamped_integer(std::string_view partition, std::string_view item_prefix,
                                              int64_t integer) {
  return append_with_integer(*this, Operation::STAMPED_PUT, partition, item_prefix, integer);
}

Transaction& Transaction::put_history(std::string_view partition, std::string_view item,
                                      std::string_view bytes) {
  return OperationEncoder::append_operation(*this, Operation::PUT, partition, item, [&](auto& fields) {
    fields.put_bytes(Operation::kBytesValueFieldNumber, bytes);
    fields.put_unsigned(Operation::kIsHistoryFieldNumber, 1);
  });
}

Transaction& Transaction::put_history_integer(std::string_view partition, std::string_view item,
                                              int64_t integer) {
  return OperationEncoder::append_operation(*this, Operation::PUT, partition, item, [&](auto& fields) {
    fields.put_signed(Operation::kIntegerValueFieldNumber, integer);
    fields.put_unsigned(Operation::kIsHistoryFieldNumber, 1);
  });
}

Transaction& Transaction::remove(std::string_view partition, std::string_view item) {
  return OperationEncoder::append_operation(*this, Operation::DELETE, partition, item);
}

Transaction& Transaction::append(std::string_view partition, std::string_view item, std::string_view bytes) {
  return append_with_bytes(*this, Operation::APPEND, partition, item, bytes);
}

Transaction& Transaction::add(std::string_view partition, std::string_view item, int64_t amount,
                              const AddOptions& options) {
  return OperationEncoder::append_operation(*this, Operation::ADD, partition, item, [&](auto& fields) {
    fields.put_signed(Operation::kAmountFieldNumber, amount);
    if (options.min) fields.put_signed(Operation::kMinFieldNumber, *options.min);
    if (options.max) fields.put_signed(Operation::kMaxFieldNumber, *options.max);
    if (options.must_exist) fields.put_unsigned(Operation::kMustExistFieldNumber, 1);
  });
}

Transaction& Transaction::check_equals(std::string_view partition, std::string_view item,
                                       const Value& expected) {
  if (!expected.is_present()) return check_absent(partition, item);
  return expected.kind == Value::Kind::kBytes
             ? append_with_bytes(*this, Operation::CHECK_EQUALS, partition, item, expected.bytes)
             : append_with_integer(*this, Operation::CHECK_EQUALS, partition, item, expected.integer);
}

Transaction& Transaction::check_exists(std::string_view partition, std::string_view item) {
  return OperationEncoder::append_operation(*this, Operation::CHECK_EXISTS, partition, item);
}

Transaction& Transaction::check_absent(std::string_view partition, std::string_view item) {
  return OperationEncoder::append_operation(*this, Operation::CHECK_ABSENT, partition, item);
}

Transaction& Transaction::check_range(std::string_view partition, const ScanRange& range,
                                      std::span<const Row> expected_rows) {
  return append_with_range(*this, Operation::CHECK_RANGE, partition, range, expected_rows);
}

ReadHandle Transaction::read(std::string_view partition, std::string_view item) {
  static std::atomic<uint64_t> next_id = 0;
  const auto operation_index = static_cast<uint32_t>(operation_count_);
  get(partition, item);
  handle_gets_.push_back({operation_index, next_id.fetch_add(1, std::memory_order_relaxed)});
  return ReadHandle(handle_gets_.back());
}

void Transaction::check_handles(const Expression& expression) const {
  for (const Expression::RequiredGet& get : expression.required_gets_) {
    if (std::ranges::binary_search(handle_gets_, get)) continue;
    throw std::invalid_argument("the expression has a ReadHandle of another transaction: operation " +
                                std::to_string(get.operation_index) +
                                " of this transaction is not the get of that handle");
  }
}

Transaction& Transaction::put_integer(std::string_view partition, std::string_view item,
                                      const Expression& integer) {
  return OperationEncoder::append_computed(*this, Operation::PUT, partition, item,
                                           Operation::kValueExpressionFieldNumber, integer);
}

Transaction& Transaction::put_stamped_integer(std::string_view partition, std::string_view item_prefix,
                                              const Expression& integer) {
  return OperationEncoder::append_computed(*this, Operation::STAMPED_PUT, partition, item_prefix,
                                           Operation::kValueExpressionFieldNumber, integer);
}

Transaction& Transaction::add(std::string_view partition, std::string_view item, const Expression& amount,
                              const ComputedAddOptions& options) {
  check_handles(amount);
  if (options.min) check_handles(*options.min);
  if (options.max) check_handles(*options.max);
  has_expressions_ = true;
  return OperationEncoder::append_operation(*this, Operation::ADD, partition, item, [&](auto& fields) {
    put_integer_argument(fields, Operation::kAmountFieldNumber, Operation::kAmountExpressionFieldNumber,
                         amount);
    if (options.min)
      put_integer_argument(fields, Operation::kMinFieldNumber, Operation::kMinExpressionFieldNumber,
                           *options.min);
    if (options.max)
      put_integer_argument(fields, Operation::kMaxFieldNumber, Operation::kMaxExpressionFieldNumber,
                           *options.max);
    if (options.must_exist) fields.put_unsigned(Operation::kMustExistFieldNumber, 1);
  });
}

Transaction& Transaction::check_equals(std::string_view partition, std::string_view item,
                                       const Expression& expected) {
  return OperationEncoder::append_computed(*this, Operation::CHECK_EQUALS, partition, item,
                                           Operation::kValueExpressionFieldNumber, expected);
}

Transaction& Transaction::check(std::string_view partition, const Expression& condition) {
  return OperationEncoder::append_computed(*this, Operation::CHECK_CONDITION, partition, {},
                                           Operation::kConditionFieldNumber, condition);
}

Transaction& Transaction::only_if(const Expression& guard) {
  if (operation_count_ == 0) throw std::logic_error("only_if must follow the operation that it guards");
  check_handles(guard);
  rpc::FieldReader last_operation(get_encoded_operations().substr(last_operation_offset_));
  last_operation.read_field();
  const std::string operation(last_operation.get_bytes());
  for (rpc::FieldReader fields(operation); fields.read_field();) {
    if (fields.get_field_number() == Operation::kGuardFieldNumber)
      throw std::logic_error("only_if must follow an operation that has no guard");
  }
  const size_t old_start = encoded_operations_.size() - operation.size();
  encoded_operations_.resize(last_operation_offset_);
  const size_t size =
      rpc::append_message(encoded_operations_, v1::Transaction::kOperationsFieldNumber, [&](auto& fields) {
        fields.put_raw(operation);
        fields.put_bytes(Operation::kGuardFieldNumber, guard.get_encoded_message());
      });
  // The length before the operation may have grown.
  if (operation_count_ == 1) id_partition_offset_ += encoded_operations_.size() - size - old_start;
  has_expressions_ = true;
  return *this;
}

Transaction& Transaction::extend(const Transaction& other) {
  if (operation_count_ == 0) return *this = other;
  if (other.has_expressions_) {
    v1::Transaction message;
    message.ParseFromString(other.encoded_operations_);
    shift_references(message, static_cast<uint32_t>(operation_count_));
    for (const Operation& operation : message.operations())
      OperationEncoder::append_message(*this, operation);
    return *this;
  }
  if (other.operation_count_ > 0)
    last_operation_offset_ = encoded_operations_.size() + other.last_operation_offset_;
  encoded_operations_ += other.encoded_operations_;
  operation_count_ += other.operation_count_;
  has_writes_ |= other.has_writes_;
  return *this;
}

void Transaction::clear() {
  encoded_operations_.clear();
  handle_gets_.clear();
  operation_count_ = id_partition_offset_ = 0;
  has_writes_ = has_expressions_ = false;
}

std::string_view Transaction::get_id_partition() const {
  return operation_count_ == 0 ? std::string_view() : id_partition_;
}

}  // namespace tideline::client
