#include "chaos/client_conversion.h"

#include <array>

#include "base/check.h"
#include "model/expression.h"

namespace tideline::chaos {
namespace {

// The enumerations of the two sides have the same order.
static_assert(static_cast<int>(client::Value::Kind::kInteger) == static_cast<int>(ValueKind::kLast));
static_assert(static_cast<int>(client::RejectReason::kReservedItem) == static_cast<int>(RejectReason::kLast));
static_assert(static_cast<int>(client::AbortReason::kUnavailable) == static_cast<int>(AbortReason::kLast));

// The library reports a look-up that found nothing as kUnknown with this message.
constexpr std::string_view kNotFoundMessage = "no outcome is stored";

client::Value convert_value(const Value& value) {
  return {static_cast<client::Value::Kind>(value.kind), value.integer, std::string(value.bytes)};
}

Value convert_value(const client::Value& value) {
  return {static_cast<ValueKind>(value.kind), value.integer, value.bytes};
}

std::vector<client::Row> convert_entries(std::string_view encoded_entries) {
  std::vector<Entry> entries;
  TIDELINE_CHECK(decode_entries(encoded_entries, entries));
  std::vector<client::Row> rows;
  for (const Entry& entry : entries) rows.push_back({std::string(entry.item), convert_value(entry.value)});
  return rows;
}

client::Expression convert_node(const ExpressionNode& node, std::span<const client::Expression> operands) {
  switch (node.kind) {
    case NodeKind::kConstant:
      return node.argument;
    case NodeKind::kValue:
      return client::ReadHandle(static_cast<uint32_t>(node.argument));
    case NodeKind::kExists:
      return client::ReadHandle(static_cast<uint32_t>(node.argument)).exists();
    case NodeKind::kNow:
      return client::get_cluster_time();
    case NodeKind::kAdd:
      return operands[0] + operands[1];
    case NodeKind::kSubtract:
      return operands[0] - operands[1];
    case NodeKind::kMin:
      return min(operands[0], operands[1]);
    case NodeKind::kMax:
      return max(operands[0], operands[1]);
    case NodeKind::kEqual:
      return operands[0] == operands[1];
    case NodeKind::kNotEqual:
      return operands[0] != operands[1];
    case NodeKind::kLess:
      return operands[0] < operands[1];
    case NodeKind::kLessOrEqual:
      return operands[0] <= operands[1];
    case NodeKind::kMultiplyDivide:
      return multiply_divide(operands[0], operands[1], operands[2]);
    default:
      return select(operands[0], operands[1], operands[2]);
  }
}

// The expressions of one operation.
class ExpressionSet {
 public:
  explicit ExpressionSet(const Operation& operation) {
    TIDELINE_CHECK(visit_expressions(operation.expressions, [&](const Expression& expression) {
      std::vector<client::Expression> stack;
      for (const ExpressionNode& node : expression.nodes) {
        const auto first_operand = stack.end() - node.get_operand_count();
        client::Expression result = convert_node(node, {first_operand, stack.end()});
        stack.erase(first_operand, stack.end());
        stack.push_back(std::move(result));
      }
      // The library would send a constant amount as a plain one, unlike the operation that the history
      // records.
      const bool is_constant_amount =
          expression.role == ExpressionRole::kAmount && expression.nodes.back().kind == NodeKind::kConstant;
      by_role_[static_cast<size_t>(expression.role)] = is_constant_amount ? stack.front() + 0 : stack.front();
      return true;
    }));
  }

  // Returns the expression of `role`, or else `constant`.
  std::optional<client::Expression> find_expression(ExpressionRole role,
                                                    std::optional<int64_t> constant = {}) const {
    const std::optional<client::Expression>& expression = by_role_[static_cast<size_t>(role)];
    return expression || !constant ? expression : client::Expression(*constant);
  }

 private:
  std::array<std::optional<client::Expression>, static_cast<size_t>(ExpressionRole::kLast) + 1> by_role_;
};

client::Transaction& append_computed_value(const Operation& operation, const client::Expression& value,
                                           client::Transaction& output) {
  if (operation.kind == OperationKind::kPut)
    return output.put_integer(operation.partition, operation.item, value);
  if (operation.kind == OperationKind::kStampedPut)
    return output.put_stamped_integer(operation.partition, operation.item, value);
  return output.check_equals(operation.partition, operation.item, value);
}

// It omits the guard.
client::Transaction& append_operation(const Operation& operation, const ExpressionSet& expressions,
                                      client::Transaction& output) {
  if (const auto computed_value = expressions.find_expression(ExpressionRole::kValue))
    return append_computed_value(operation, *computed_value, output);
  if (const auto condition = expressions.find_expression(ExpressionRole::kCondition))
    return output.check(operation.partition, *condition);
  const std::string_view partition = operation.partition;
  const std::string_view item = operation.item;
  const Value& value = operation.value;
  const bool is_integer = value.kind == ValueKind::kInteger;
  const client::ScanRange range{item, operation.end_item, operation.limit, operation.is_reverse};
  switch (operation.kind) {
    case OperationKind::kGet:
      return output.get(partition, item);
    case OperationKind::kScan:
      return output.scan(partition, range);
    case OperationKind::kPut:
      return is_integer ? output.put_integer(partition, item, value.integer)
                        : output.put(partition, item, value.bytes);
    case OperationKind::kDelete:
      return output.remove(partition, item);
    case OperationKind::kAppend:
      return output.append(partition, item, value.bytes);
    case OperationKind::kAdd:
      return output.add(
          partition, item, expressions.find_expression(ExpressionRole::kAmount).value_or(operation.amount),
          {expressions.find_expression(ExpressionRole::kMin,
                                       operation.has_min ? std::optional(operation.min) : std::nullopt),
           expressions.find_expression(ExpressionRole::kMax,
                                       operation.has_max ? std::optional(operation.max) : std::nullopt),
           operation.must_exist});
    case OperationKind::kStampedPut:
      return is_integer ? output.put_stamped_integer(partition, item, value.integer)
                        : output.put_stamped(partition, item, value.bytes);
    case OperationKind::kCheckEquals:
      return output.check_equals(partition, item, convert_value(value));
    case OperationKind::kCheckExists:
      return output.check_exists(partition, item);
    case OperationKind::kCheckAbsent:
      return output.check_absent(partition, item);
    default:
      TIDELINE_CHECK(operation.kind == OperationKind::kCheckRange);
      return output.check_range(partition, range, convert_entries(operation.expected_entries));
  }
}

uint64_t read_big_endian(std::string_view bytes) {
  uint64_t value = 0;
  for (const char byte : bytes) value = value << 8 | static_cast<uint8_t>(byte);
  return value;
}

Stamp convert_stamp(std::string_view stamp) {
  if (stamp.empty()) return {};
  return {read_big_endian(stamp.substr(0, 8)), static_cast<ShardId>(read_big_endian(stamp.substr(8, 2))),
          static_cast<Term>(read_big_endian(stamp.substr(10)))};
}

void encode_reads(const client::Result& result, std::string& output) {
  for (const client::ReadResult& read : result.reads) {
    std::string entries;
    if (!read.is_scan) {
      append_encoded(entries, Entry{{}, convert_value(read.value)});
    } else {
      for (const client::Row& row : read.rows)
        append_encoded(entries, Entry{row.item, convert_value(row.value)});
    }
    append_encoded(output,
                   OperationResult{static_cast<uint16_t>(read.operation_index), read.is_scan, entries});
  }
}

Outcome convert_outcome(const client::Result& result) {
  const client::RequestCounts& counts = result.counts;
  switch (result.outcome) {
    case client::Outcome::kCommitted:
      return Outcome::kCommitted;
    case client::Outcome::kRejected:
      return Outcome::kRejected;
    case client::Outcome::kIdConflict:
      return Outcome::kIdConflict;
    case client::Outcome::kSnapshot:
      return Outcome::kSnapshot;
    case client::Outcome::kExpired:
      return Outcome::kExpired;
    default:
      if (result.message.starts_with(kNotFoundMessage)) return Outcome::kNotFound;
      return counts.abort_count == counts.send_count ? Outcome::kAborted : Outcome::kUnknown;
  }
}

}  // namespace

client::Transaction convert_transaction(const Transaction& transaction) {
  client::Transaction output;
  for (const Operation& operation : transaction.operations) {
    const ExpressionSet expressions(operation);
    append_operation(operation, expressions, output);
    if (const auto guard = expressions.find_expression(ExpressionRole::kGuard)) output.only_if(*guard);
  }
  return output;
}

Answer convert_result(const client::Result& result, std::string& result_bytes) {
  // After a send with an unknown outcome, a duplicate may stem from this call or from another one.
  if (result.is_duplicate && result.counts.send_count > result.counts.abort_count + 1) return {};
  Answer answer{.verdict = {convert_outcome(result)}, .is_duplicate = result.is_duplicate};
  encode_reads(result, result_bytes);
  if (result.stored_result != nullptr) {
    std::string stored_result_bytes;
    client::Result stored_result = *result.stored_result;
    stored_result.is_duplicate = false;
    result_bytes = encode(convert_result(stored_result, stored_result_bytes).verdict);
  }
  // A token ends with its clock.
  if (!result.token.empty())
    answer.clock =
        read_big_endian(std::string_view(result.token).substr(result.token.size() - sizeof(uint64_t)));
  answer.verdict.results = result_bytes;
  if (result.has_expired_results) answer.verdict.results = kExpiredResults;
  answer.verdict.stamp = convert_stamp(result.stamp);
  answer.verdict.reject_reason = static_cast<RejectReason>(result.reject_reason);
  answer.verdict.failed_operation = static_cast<uint16_t>(result.failed_operation);
  answer.verdict.abort_reason = static_cast<AbortReason>(result.abort_reason);
  return answer;
}

}  // namespace tideline::chaos
