#include "storage_sim/model/clock_history.h"

#include <algorithm>

namespace tideline::storage_sim {

ClockHistory::ClockHistory(Random& random, const ExpiryHistory& expiry)
    : random_(random),
      expiry_(expiry),
      max_lag_(random.draw_element<uint64_t>({5, 30, 30, 200})),
      delta_percent_(random.draw_element({50, 90, 100})) {}

RowVersion ClockHistory::add_write(EpochIndex index, const RowKey& key, const Value& value) {
  RowVersion version{get_logged_clock(index) - random_.draw_index(max_lag_ + kClocksPerEpoch)};
  if (key.kind == RowKind::kRequest) return version;
  Item& item = partitions_[key.partition][key.item];
  if (key.kind == RowKind::kItem && value.kind == ValueKind::kInteger &&
      item.logged_value.kind != ValueKind::kBytes && random_.draw_chance(delta_percent_)) {
    version.delta_amount = static_cast<int64_t>(static_cast<uint64_t>(value.integer) -
                                                static_cast<uint64_t>(item.logged_value.integer));
    version.clock = std::max(version.clock, item.last_put_clock);
  } else {
    if (!item.writes.empty()) version.clock = std::max(version.clock, item.writes.back().version.clock);
    item.last_put_clock = version.clock;
  }
  item.logged_value = value;
  const auto get_clock = [](const Write& write) { return write.version.clock; };
  item.writes.insert(std::ranges::upper_bound(item.writes, version.clock, {}, get_clock), {version, value});
  return version;
}

Value ClockHistory::Item::compute_value(uint64_t clock) const {
  Value value;
  for (const auto& [version, written_value] : writes) {
    if (version.clock > clock) break;
    value = !version.delta_amount
                ? written_value
                : Value::make_integer(static_cast<int64_t>(static_cast<uint64_t>(value.integer) +
                                                           static_cast<uint64_t>(*version.delta_amount)));
  }
  return value;
}

Value ClockHistory::read_value(const RowKey& key, uint64_t clock) const {
  const Items& items = get_items(key.partition);
  const auto entry = items.find(key.item);
  return entry == items.end() ? Value{} : compute_live_value(key.item, entry->second, clock);
}

bool ClockHistory::is_unlogged_value(const RowKey& key, uint64_t clock) const {
  const Value value = read_value(key, clock);
  return value.is_present() &&
         std::ranges::count(get_items(key.partition).at(key.item).writes, value, &Write::value) == 0;
}

std::string ClockHistory::scan_rows(const ScanRequest& request, uint64_t clock) const {
  const Items& items = get_items(request.partition);
  auto begin = items.lower_bound(request.begin_item);
  auto end = request.end_item.empty() ? items.end()
                                      : items.lower_bound(std::max(request.begin_item, request.end_item));
  std::string entries;
  for (size_t count = 0;
       begin != end && count < request.max_entries && entries.size() <= request.max_bytes;) {
    const auto& [name, item] = request.is_reverse ? *--end : *begin++;
    const Value value = compute_live_value(name, item, clock);
    if (!value.is_present()) continue;
    append_encoded(entries, Entry{name, value});
    ++count;
  }
  return entries;
}

std::vector<PageRow> ClockHistory::list_rows(uint64_t clock) const {
  std::vector<PageRow> rows;
  for (const auto& [partition, items] : partitions_) {
    for (const auto& [name, item] : items) {
      if (const Value value = compute_live_value(name, item, clock); value.is_present())
        rows.push_back({partition, name, value});
    }
  }
  return rows;
}

const ClockHistory::Items& ClockHistory::get_items(std::string_view partition) const {
  static const Items kNoItems;
  const auto entry = partitions_.find(partition);
  return entry == partitions_.end() ? kNoItems : entry->second;
}

}  // namespace tideline::storage_sim
