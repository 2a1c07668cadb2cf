#include "chaos/client_conversion.h"

#include "base/check.h"

namespace tideline::chaos {
namespace {

// The enumerations of the two sides have the same order.
static_assert(static_cast<int>(client::Value::Kind::kInteger) == static_cast<int>(ValueKind::kLast));
static_assert(static_cast<int>(client::RejectReason::kDivisionByZero) ==
              static_cast<int>(RejectReason::kLast));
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

client::Transaction& append_operation(const Operation& operation, client::Transaction& output) {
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
          partition, item, operation.amount,
          {operation.has_min ? std::optional(operation.min) : std::nullopt,
           operation.has_max ? std::optional(operation.max) : std::nullopt, operation.must_exist});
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
    default:
      if (result.message.starts_with(kNotFoundMessage)) return Outcome::kNotFound;
      return counts.abort_count == counts.send_count ? Outcome::kAborted : Outcome::kUnknown;
  }
}

}  // namespace

client::Transaction convert_transaction(const Transaction& transaction) {
  client::Transaction output;
  for (const Operation& operation : transaction.operations) append_operation(operation, output);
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
  answer.verdict.results = result_bytes;
  answer.verdict.stamp = convert_stamp(result.stamp);
  answer.verdict.reject_reason = static_cast<RejectReason>(result.reject_reason);
  answer.verdict.failed_operation = static_cast<uint16_t>(result.failed_operation);
  answer.verdict.abort_reason = static_cast<AbortReason>(result.abort_reason);
  return answer;
}

}  // namespace tideline::chaos
