#include "storage_sim/model/expiry_history.h"

#include "protocol/retention/row_expiry.h"

namespace tideline::storage_sim {

ExpiryHistory::ExpiryHistory(Random& random)
    : random_(random),
      advance_percent_(random.draw_element({0, 0, 0, 3, 20})),
      retained_stamp_count_(random.draw_element<uint64_t>({0, 20, 500})) {}

bool ExpiryHistory::advance_horizons(EpochIndex index, uint64_t clock, uint64_t last_stamp_number) {
  if (!random_.draw_chance(advance_percent_)) return false;
  Horizons& horizons = horizons_[index] = Horizons(get_horizons(index));
  horizons.clock = clock;
  indexes_by_clock_[clock] = index;
  const auto raise_horizon = [&](Horizon& horizon, uint64_t stamp_count, uint64_t offset = 0) {
    if (random_.draw_chance(30)) return;
    horizon = {get_stamp_clock(last_stamp_number - std::min(last_stamp_number, stamp_count)) + offset,
               stamp_count / 8};
  };
  raise_horizon(horizons.request_ids, retained_stamp_count_, kMaxUnstoredLeadUs);
  raise_horizon(horizons.results, retained_stamp_count_ / 4);
  // The tables may be older than the prefix.
  const std::string_view prefix = random_.draw_element<std::string_view>({"", "1", "\xFF"});
  raise_horizon(horizons.get_history_horizon(prefix), retained_stamp_count_ / (1 + prefix.size()));
  if (random_.draw_chance(10)) horizons.purge = {clock, horizons.results.clock};
  return true;
}

Value remove_expired_data(const Horizons& horizons, const RowKey& key, const Value& value,
                          std::string& buffer) {
  if (key.kind != RowKind::kRequest) return horizons.has_item_expired(key.item) ? Value{} : value;
  RequestRowValue row;
  const RowExpiry expiry =
      decode(value.bytes, row) ? apply_expiry(horizons, key.item, row) : RowExpiry::kNone;
  if (expiry != RowExpiry::kResults) return expiry == RowExpiry::kRow ? Value{} : value;
  buffer = encode(row);
  return Value::make_bytes(buffer);
}

}  // namespace tideline::storage_sim
