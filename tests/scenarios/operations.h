// Builders of operations for scenarios. Their strings live until the program ends.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "model/ids.h"
#include "model/transaction.h"

namespace tideline::sim {

using Operations = std::vector<Operation>;

struct Key {
  Key with_item(std::string_view other_item) const;

  std::string_view partition;
  std::string_view item;
};

std::string_view intern_string(std::string_view text);
// Returns the item "balance" of the partition `name` on `shard`.
Key make_key(ShardId shard, std::string_view name);

Operation make_operation(OperationKind kind, Key key, Value value = {});
Operation make_get(Key key);
Operation make_put(Key key, int64_t integer);
Operation make_put(Key key, std::string_view bytes);
Operation make_delete(Key key);
Operation make_append(Key key, std::string_view bytes);
Operation make_stamped_put(Key prefix, int64_t integer);
Operation make_add(Key key, int64_t amount);
// Subtracts `amount`, and rejects if the result is negative.
Operation make_debit(Key key, int64_t amount);
Operation make_check_equals(Key key, int64_t integer);
// Covers the items from begin.item up to `end_item`.
Operation make_scan(Key begin, std::string_view end_item = "", uint32_t limit = 100);
Operation make_check_range(Key begin, const std::vector<Entry>& expected_entries);
Operation make_look_up(Key key, std::string_view request_id);
Operations make_transfer(Key payer, Key payee, int64_t amount);

}  // namespace tideline::sim
