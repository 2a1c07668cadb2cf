#include "sim/devices/simulated_versioned_reader.h"

#include <algorithm>

#include "base/check.h"

namespace tideline::sim {
namespace {

// Small, so that a visit takes several pages.
constexpr size_t kMaxPageVisitCount = 32;

std::string add_amount(std::string_view encoded_value, int64_t amount) {
  Value value;
  TIDELINE_CHECK(decode(encoded_value, value));
  return encode(Value::make_integer(
      static_cast<int64_t>(static_cast<uint64_t>(value.integer) + static_cast<uint64_t>(amount))));
}

}  // namespace

void SimulatedVersionedReader::record_write(const RowKey& key, const Value& value,
                                            const RowVersion& version) {
  if (is_request_row(key.kind)) return;
  const auto read_clock = partition_read_clocks_.find(key.partition);
  check_contract((read_clock == partition_read_clocks_.end() || version.clock > read_clock->second) &&
                     shard_read_clock_ < version.clock,
                 "a row is written at or below a clock at which its partition was read");
  const std::string row_key = Rows::encode_row_key(key);
  Write write{version, rows_.read_row(row_key), encode(value)};
  check_contract(
      !version.delta_amount || add_amount(write.previous_value, *version.delta_amount) == write.value,
      "the value of a delta is not the previous value plus delta_amount");
  Interval& interval = intervals_.back();
  interval.max_clock = std::max(interval.max_clock, version.clock);
  interval.writes[std::string(key.partition)][row_key].push_back(std::move(write));
}

void SimulatedVersionedReader::record_checkpoint() {
  const Time now = context_.environment.get_time();
  intervals_.back().end_time = now;
  intervals_.emplace_back();
  const double eviction_rate = context_.profile.version_eviction_rate;
  if (eviction_rate > 0 && context_.environment.random.draw_bool(eviction_rate)) {
    pins_.clear();
    while (intervals_.size() > 1) drop_oldest_interval();
  }
  const auto needs_oldest_interval = [this](const auto& entry) {
    return !entry.second.rows && entry.second.min_clock < intervals_.front().max_clock;
  };
  while (intervals_.front().end_time <= now - context_.profile.version_retention &&
         std::ranges::none_of(pins_, needs_oldest_interval)) {
    drop_oldest_interval();
  }
}

void SimulatedVersionedReader::drop_oldest_interval() {
  oldest_clock_ = std::max(oldest_clock_, intervals_.front().max_clock);
  intervals_.pop_front();
}

void SimulatedVersionedReader::discard_versions() {
  oldest_clock_ = kNoReadableClock;
  intervals_.assign(1, {});
  std::erase_if(pins_, [](const auto& entry) { return !entry.second.rows; });
}

void SimulatedVersionedReader::rewind_partition(std::string_view partition, uint64_t clock,
                                                Rows& rows) const {
  std::map<std::string_view, std::string> values;
  for (const Interval& interval : intervals_) {
    const auto partition_writes = interval.writes.find(partition);
    if (partition_writes == interval.writes.end()) continue;
    for (const auto& [key, writes] : partition_writes->second) {
      std::string& value = values.try_emplace(key, writes.front().previous_value).first->second;
      for (const Write& write : writes) {
        if (write.version.clock > clock) continue;
        value = write.version.delta_amount ? add_amount(value, *write.version.delta_amount) : write.value;
      }
    }
  }
  for (const auto& [key, value] : values) rows.write_row(std::string(key), value);
}

Rows SimulatedVersionedReader::read_partition(std::string_view partition, uint64_t clock) {
  uint64_t& read_clock = partition_read_clocks_[std::string(partition)];
  read_clock = std::max(read_clock, clock);
  Rows rows = rows_.copy_partition(partition);
  rewind_partition(partition, clock, rows);
  return rows;
}

std::optional<Value> SimulatedVersionedReader::read_cached(const RowKey& key, uint64_t clock) {
  check_contract(key.kind != RowKind::kRequest, "a request row is read at a clock");
  if (is_too_old(clock) || context_.environment.random.draw_bool(context_.profile.cache_miss_rate)) {
    return std::nullopt;
  }
  cached_value_ = read_partition(key.partition, clock).read_row(Rows::encode_row_key(key));
  Value value;
  TIDELINE_CHECK(decode(cached_value_, value));
  return value;
}

void SimulatedVersionedReader::start_read(ReadId id, const RowKey& key, uint64_t clock) {
  check_contract(key.kind != RowKind::kRequest, "a request row is read at a clock");
  if (is_too_old(clock)) return schedule_result({.id = id, .is_too_old = true});
  schedule_result(
      {.id = id, .bytes = read_partition(key.partition, clock).read_row(Rows::encode_row_key(key))});
}

void SimulatedVersionedReader::start_scan(ReadId id, const ScanRequest& request, uint64_t clock) {
  if (is_too_old(clock)) return schedule_result({.id = id, .is_too_old = true});
  schedule_result({.id = id, .bytes = read_partition(request.partition, clock).scan_rows(request)});
}

bool SimulatedVersionedReader::create_pin(PinId id, uint64_t min_clock) {
  check_contract(!pins_.contains(id), "the id of a pin is used again");
  if (is_too_old(min_clock)) return false;
  pins_[id].min_clock = min_clock;
  return true;
}

bool SimulatedVersionedReader::seal_pin(PinId id, uint64_t clock) {
  const auto entry = pins_.find(id);
  if (entry == pins_.end()) return false;
  Pin& pin = entry->second;
  check_contract(!pin.rows && clock >= pin.min_clock, "a pin is sealed twice, or below its min_clock");
  shard_read_clock_ = std::max(shard_read_clock_.value_or(0), clock);
  std::set<std::string_view> partitions;
  for (const Interval& interval : intervals_) {
    for (const auto& [partition, writes] : interval.writes) partitions.insert(partition);
  }
  pin.rows = rows_;
  for (const std::string_view partition : partitions) rewind_partition(partition, clock, *pin.rows);
  return true;
}

void SimulatedVersionedReader::start_page(ReadId id, PinId pin, const PageRequest& request) {
  const auto entry = pins_.find(pin);
  if (entry == pins_.end()) return schedule_result({.id = id, .is_too_old = true});
  const std::optional<Rows>& rows = entry->second.rows;
  check_contract(rows.has_value(), "start_page on a pin that is not sealed");
  if (rows) schedule_result({.id = id, .page = rows->read_page(request, kMaxPageVisitCount)});
}

void SimulatedVersionedReader::schedule_result(VersionedResult result) {
  check_contract(pending_read_ids_.insert(result.id).second, "the id of a pending read is used again");
  context_.schedule_read([this, result = std::move(result)] {
    results_.push_back(result);
    wake_worker_();
  });
}

void SimulatedVersionedReader::poll_results(std::vector<VersionedResult>& results) {
  std::ranges::fill(cached_value_, '#');
  for (VersionedResult& result : std::exchange(results_, {})) {
    if (pending_read_ids_.erase(result.id) != 0) results.push_back(std::move(result));
  }
}

void SimulatedVersionedReader::check_contract(bool condition, std::string_view description) const {
  require_condition(condition, "node {} shard {}: {}", context_.node, shard_, description);
}

}  // namespace tideline::sim
