#include "checker/serial_model.h"

#include <algorithm>
#include <limits>

#include "base/hash.h"

namespace tideline::checker {
namespace {

ReasonSet make_failure_unless(bool condition, RejectReason reason) {
  return condition ? 0 : make_reason_set(reason);
}

ReasonSet find_add_failures(const Operation& add, const Value& value) {
  if (value.kind == ValueKind::kBytes) return make_reason_set(RejectReason::kWrongType);
  const __int128 sum = __int128{value.integer} + add.amount;
  const bool fits = sum >= std::numeric_limits<int64_t>::min() && sum <= std::numeric_limits<int64_t>::max();
  return make_failure_unless(!add.must_exist || value.is_present(), RejectReason::kMissingKey) |
         make_failure_unless(!add.has_min || sum >= add.min, RejectReason::kBelowMin) |
         make_failure_unless(!add.has_max || sum <= add.max, RejectReason::kAboveMax) |
         make_failure_unless(fits, RejectReason::kOverflow);
}

}  // namespace

bool is_in_range(const Operation& operation, std::string_view item) {
  return item >= operation.item && (operation.end_item.empty() || item < operation.end_item);
}

ReasonSet PartitionState::find_failures(const Operation& operation) const {
  const Value value = get_value(operation.item);
  switch (operation.kind) {
    case OperationKind::kAdd:
      return find_add_failures(operation, value);
    case OperationKind::kAppend:
      return make_failure_unless(value.kind != ValueKind::kInteger, RejectReason::kWrongType);
    case OperationKind::kCheckEquals:
      return make_failure_unless(value == operation.value, RejectReason::kCheckFailed);
    case OperationKind::kCheckExists:
      return make_failure_unless(value.is_present(), RejectReason::kCheckFailed);
    case OperationKind::kCheckAbsent:
      return make_failure_unless(!value.is_present(), RejectReason::kCheckFailed);
    case OperationKind::kCheckRange:
      return make_failure_unless(read_entries(operation) == operation.expected_entries,
                                 RejectReason::kCheckFailed);
    default:
      return 0;
  }
}

std::string PartitionState::read_entries(const Operation& operation) const {
  if (!operation.is_range()) return encode(Entry{{}, get_value(operation.item)});
  std::string entries;
  uint32_t entry_count = 0;
  for (size_t index = 0; index < rows_.size() && (operation.limit == 0 || entry_count < operation.limit);
       ++index) {
    const Row& row = rows_[operation.is_reverse ? rows_.size() - 1 - index : index];
    if (!is_in_range(operation, row.item)) continue;
    append_encoded(entries, Entry{row.item, row.get_value()});
    ++entry_count;
  }
  return entries;
}

void PartitionState::apply_write(const Operation& operation) {
  const std::string_view item = operation.item;
  switch (operation.kind) {
    case OperationKind::kPut:
      return set_value(item, operation.value);
    case OperationKind::kDelete:
      return set_value(item, {});
    case OperationKind::kAppend:
      return set_value(item,
                       Value::make_bytes(std::string(get_value(item).bytes).append(operation.value.bytes)));
    case OperationKind::kAdd:
      return set_value(item, Value::make_integer(get_value(item).integer + operation.amount));
    default:
      return;
  }
}

void PartitionState::set_value(std::string_view item, const Value& value) {
  auto row = std::ranges::lower_bound(rows_, item, {}, &Row::item);
  if (row == rows_.end() || row->item != item) row = rows_.emplace(row);
  *row = {item, value.kind, value.integer, std::string(value.bytes)};
  if (!value.is_present()) rows_.erase(row);
}

uint64_t PartitionState::compute_hash(uint64_t seed) const {
  std::string bytes = encode(seed);
  for (const Row& row : rows_) append_encoded(bytes, Entry{row.item, row.get_value()});
  return hash_bytes(bytes);
}

Value PartitionState::get_value(std::string_view item) const {
  const auto row = std::ranges::lower_bound(rows_, item, {}, &Row::item);
  return row != rows_.end() && row->item == item ? row->get_value() : Value{};
}

}  // namespace tideline::checker
