#include "scenarios/operations.h"

#include <set>

#include "sim/cluster/cluster_spec.h"

namespace tideline::sim {

std::string_view intern_string(std::string_view text) {
  static std::set<std::string> strings;
  return *strings.emplace(text).first;
}

Key Key::with_item(std::string_view other_item) const { return {partition, intern_string(other_item)}; }

Key make_key(ShardId shard, std::string_view name) {
  return {intern_string(get_shard_prefix(shard).append(name)), "balance"};
}

Operation make_operation(OperationKind kind, Key key, Value value) {
  value.bytes = intern_string(value.bytes);
  return {.kind = kind, .partition = key.partition, .item = key.item, .value = value};
}

Operation make_get(Key key) { return make_operation(OperationKind::kGet, key); }

Operation make_put(Key key, int64_t integer) {
  return make_operation(OperationKind::kPut, key, Value::make_integer(integer));
}

Operation make_put(Key key, std::string_view bytes) {
  return make_operation(OperationKind::kPut, key, Value::make_bytes(bytes));
}

Operation make_delete(Key key) { return make_operation(OperationKind::kDelete, key); }

Operation make_append(Key key, std::string_view bytes) {
  return make_operation(OperationKind::kAppend, key, Value::make_bytes(bytes));
}

Operation make_stamped_put(Key prefix, int64_t integer) {
  return make_operation(OperationKind::kStampedPut, prefix, Value::make_integer(integer));
}

Operation make_add(Key key, int64_t amount) {
  Operation operation = make_operation(OperationKind::kAdd, key);
  operation.amount = amount;
  return operation;
}

Operation make_debit(Key key, int64_t amount) {
  Operation operation = make_add(key, -amount);
  operation.has_min = true;
  return operation;
}

Operation make_check_equals(Key key, int64_t integer) {
  return make_operation(OperationKind::kCheckEquals, key, Value::make_integer(integer));
}

Operation make_scan(Key begin, std::string_view end_item, uint32_t limit) {
  Operation operation = make_operation(OperationKind::kScan, begin);
  operation.end_item = intern_string(end_item);
  operation.limit = limit;
  return operation;
}

Operation make_check_range(Key begin, const std::vector<Entry>& expected_entries) {
  std::string bytes;
  for (const Entry& entry : expected_entries) append_encoded(bytes, entry);
  Operation operation = make_scan(begin);
  operation.kind = OperationKind::kCheckRange;
  operation.expected_entries = intern_string(bytes);
  return operation;
}

Operation make_look_up(Key key, std::string_view request_id) {
  return make_operation(OperationKind::kLookUp, key.with_item(request_id));
}

Operations make_transfer(Key payer, Key payee, int64_t amount) {
  return {make_debit(payer, amount), make_add(payee, amount)};
}

}  // namespace tideline::sim
