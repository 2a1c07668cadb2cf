#include "client/rejected_write.h"

#include <set>

#include "model/limits.h"
#include "tideline/snapshot.h"

namespace tideline::client {

using v1::Operation;

namespace {

// Whether some stored values make the appends exceed the limit of a shard or node.
bool may_exceed_append_limit(const v1::Transaction& writes) {
  std::set<std::pair<std::string_view, std::string_view>> keys;
  size_t byte_count = 0;
  for (const Operation& operation : writes.operations()) {
    if (operation.kind() != Operation::APPEND) continue;
    keys.emplace(operation.partition(), operation.item());
    byte_count += operation.bytes_value().size();
  }
  return keys.size() * kMaxValueBytes + byte_count > kMaxAppendedBytes;
}

// Whether the value of the failed write's key alone decides `reason`.
bool is_decided_by_value(RejectReason reason, const v1::Transaction& writes) {
  switch (reason) {
    case RejectReason::kWrongType:
    case RejectReason::kBelowMin:
    case RejectReason::kAboveMax:
    case RejectReason::kOverflow:
    case RejectReason::kMissingKey:
      return true;
    case RejectReason::kValueTooLarge:
      return !may_exceed_append_limit(writes);
    default:
      return false;
  }
}

}  // namespace

std::optional<RejectedWrite> RejectedWrite::find_write(const Transaction& writes, const Result& rejection) {
  v1::Transaction message;
  message.ParseFromString(std::string(writes.get_encoded_operations()));
  const auto failed_index = static_cast<int>(rejection.failed_operation);
  if (failed_index >= message.operations_size() || !is_decided_by_value(rejection.reject_reason, message))
    return std::nullopt;
  RejectedWrite write;
  write.operation_ = message.operations(failed_index);
  write.reason_ = rejection.reject_reason;
  if (write.operation_.kind() != Operation::ADD && write.operation_.kind() != Operation::APPEND)
    return std::nullopt;
  for (int index = 0; index < failed_index; ++index) {
    const Operation& earlier = message.operations(index);
    if (earlier.partition() != write.operation_.partition() || earlier.item() != write.operation_.item())
      continue;
    BufferedWrite& effect = write.earlier_writes_;
    if (earlier.kind() == Operation::ADD) effect.deltas.push_back(Value::make_integer(earlier.amount()));
    if (earlier.kind() == Operation::APPEND)
      effect.deltas.push_back(Value::make_bytes(earlier.bytes_value()));
    if (earlier.kind() == Operation::DELETE) effect = {Value()};
    if (earlier.kind() == Operation::PUT) {
      effect = {earlier.has_integer_value() ? Value::make_integer(earlier.integer_value())
                                            : Value::make_bytes(earlier.bytes_value())};
    }
  }
  return write;
}

bool RejectedWrite::fails_on(const Value& stored_value) const {
  const Value value = earlier_writes_.apply_to(stored_value);
  const Value::Kind wrong_kind =
      operation_.kind() == Operation::ADD ? Value::Kind::kBytes : Value::Kind::kInteger;
  if (value.kind == wrong_kind) return reason_ == RejectReason::kWrongType;
  const Int128 sum = Int128{value.integer} + operation_.amount();
  switch (reason_) {
    case RejectReason::kBelowMin:
      return sum < operation_.min();
    case RejectReason::kAboveMax:
      return sum > operation_.max();
    case RejectReason::kOverflow:
      return sum < INT64_MIN || sum > INT64_MAX;
    case RejectReason::kMissingKey:
      return !value.is_present();
    case RejectReason::kValueTooLarge:
      return value.bytes.size() + operation_.bytes_value().size() > kMaxValueBytes;
    default:
      return false;
  }
}

}  // namespace tideline::client
