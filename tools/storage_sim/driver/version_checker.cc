#include "storage_sim/driver/version_checker.h"

#include "storage/row/stored_key.h"

namespace tideline::storage_sim {
namespace {

constexpr size_t kMaxPendingReadCount = 30;
constexpr size_t kMaxPinCount = 3;
// With this memory_budget_bytes, all rows of a run fit the budget of retained versions.
constexpr size_t kAmpleMemoryBytes = size_t{1} << 30;

}  // namespace

VersionChecker::VersionChecker(ReplicaState& replica, StoreChecker& store_checker)
    : replica_(replica),
      store_checker_(store_checker),
      reader_(replica.store.get_versioned_reader()),
      model_(replica.history.get_clocks()),
      read_percent_(replica.random.draw_element({1, 10, 50})) {
  handle_new_checkpoint();
}

void VersionChecker::handle_new_checkpoint() {
  replica_.require_condition(reader_.get_oldest_clock() == kNoReadableClock,
                             "a clock is readable before set_checkpoint_clock");
  reader_.set_checkpoint_clock(ClockHistory::get_logged_clock(replica_.applied_index));
  for (Pin& pin : pins_) pin.has_seen_snapshot = true;
}

uint64_t VersionChecker::get_resolved_clock() const {
  return model_.get_resolved_clock(replica_.applied_index);
}

uint64_t VersionChecker::draw_clock() {
  Random& random = replica_.random;
  const uint64_t oldest_clock = reader_.get_oldest_clock();
  replica_.require_condition(oldest_clock <= ClockHistory::get_logged_clock(replica_.checkpoint_index),
                             "the oldest clock is above that of the last checkpoint");
  const uint64_t resolved_clock = get_resolved_clock();
  if (random.draw_chance(20)) return std::min(resolved_clock, oldest_clock - random.draw_index(2));
  return resolved_clock - random.draw_index(random.draw_element<size_t>({1, 20, 300}));
}

void VersionChecker::run_step() {
  Random& random = replica_.random;
  if (reads_.size() >= kMaxPendingReadCount) return;
  if (random.draw_chance(read_percent_)) {
    for (int count = random.draw_integer(1, 6); count > 0; --count) start_read();
  }
  if (random.draw_chance(10)) advance_pin();
  if (random.draw_chance(5)) {
    const ReadId id = last_id_ - random.draw_index(std::min<ReadId>(last_id_ + 1, 8));
    reads_.erase(id);
    reader_.cancel_read(id);
  }
}

void VersionChecker::start_read() {
  const uint64_t clock = draw_clock();
  if (replica_.random.draw_chance(25)) {
    const ScanRequest request = store_checker_.draw_scan();
    reads_[++last_id_] = {clock, request};
    return reader_.start_scan(last_id_, request, clock);
  }
  RowKey key = store_checker_.draw_key();
  key.kind = RowKind::kItem;
  if (const std::optional<Value> value = reader_.read_cached(key, clock)) {
    check_value(key, clock, encode(*value));
    ++replica_.context.coverage.cached_clock_reads;
    if (replica_.random.draw_chance(70)) return;
  }
  reads_[++last_id_] = {clock, key};
  reader_.start_read(last_id_, key, clock);
}

void VersionChecker::advance_pin() {
  Random& random = replica_.random;
  const size_t index = random.draw_index(kMaxPinCount);
  if (index >= pins_.size()) {
    const Pin pin{++last_id_, draw_clock() + random.draw_element<uint64_t>({0, 50})};
    const bool is_created = reader_.create_pin(pin.id, pin.clock);
    replica_.require_condition(is_created == (pin.clock >= reader_.get_oldest_clock()),
                               "create_pin contradicts get_oldest_clock");
    if (is_created) pins_.push_back(pin);
    return;
  }
  Pin& pin = pins_[index];
  const bool was_sealed = pin.rows != nullptr;
  if (!was_sealed && pin.clock > get_resolved_clock()) return;
  was_sealed ? start_page(pin) : seal_pin(pin);
  if (pin.rows != nullptr && !random.draw_chance(10)) return;
  reader_.release_pin(pin.id);
  pins_.erase(pins_.begin() + static_cast<ptrdiff_t>(index));
}

void VersionChecker::seal_pin(Pin& pin) {
  pin.clock += replica_.random.draw_index(get_resolved_clock() - pin.clock + 1);
  if (!reader_.seal_pin(pin.id, pin.clock)) {
    if (!pin.has_seen_snapshot) check_pin_loss(pin);
    return;
  }
  replica_.record_event("seals pin {} at clock {}", pin.id, pin.clock);
  pin.has_seen_snapshot = false;
  RowMap rows;
  KeyEncoder encoder;
  for (const PageRow& row : model_.list_rows(pin.clock)) {
    rows.emplace(encoder.encode_key({RowKind::kItem, row.partition, row.item, hash_bytes(row.partition)}),
                 row);
  }
  pin.rows = std::make_shared<const RowMap>(std::move(rows));
}

void VersionChecker::start_page(const Pin& pin) {
  Random& random = replica_.random;
  PendingPage pending{pin};
  // A cursor from a client may be any bytes.
  if (random.draw_chance(10)) pending.pin.cursor = encode(random.draw_bits()).substr(0, random.draw_index(6));
  const RowKey key = store_checker_.draw_key();
  pending.request = {
      .content = random.draw_element({PageContent::kRows, PageContent::kPartitions, PageContent::kSum}),
      .partition_prefix = key.partition.substr(0, random.draw_element<size_t>({0, 0, 1, SIZE_MAX})),
      .max_bytes = random.draw_element<size_t>({0, 100, 50'000, size_t{1} << 20})};
  if (random.draw_chance(40)) pending.request.item = key.item;
  PageRequest request = pending.request;
  request.cursor = pending.pin.cursor;
  reader_.start_page(++last_id_, pin.id, request);
  reads_[last_id_] = {pin.clock, std::move(pending)};
}

bool VersionChecker::check_results() {
  std::vector<VersionedResult> results;
  reader_.poll_results(results);
  Coverage& coverage = replica_.context.coverage;
  for (const VersionedResult& result : results) {
    const auto entry = reads_.extract(result.id);
    replica_.require_condition(!entry.empty(), "versioned read {} completed, but is not pending", result.id);
    const auto& [clock, request] = entry.mapped();
    replica_.record_event("read {} at clock {} completed (is_too_old {})", result.id, clock,
                          result.is_too_old);
    if (const auto* page = std::get_if<PendingPage>(&request)) {
      check_page(*page, result);
    } else if (result.is_too_old) {
      replica_.require_condition(clock < reader_.get_oldest_clock(), "the retained clock {} is too old",
                                 clock);
      ++coverage.too_old_reads;
    } else if (const auto* key = std::get_if<RowKey>(&request)) {
      check_value(*key, clock, result.bytes);
      ++coverage.background_clock_reads;
    } else {
      const auto& scan = std::get<ScanRequest>(request);
      replica_.require_condition(result.bytes == model_.scan_rows(scan, clock),
                                 "the scan of partition {} at clock {} is wrong",
                                 describe_bytes(scan.partition), clock);
      ++coverage.clock_scans;
    }
  }
  return !results.empty();
}

void VersionChecker::check_value(const RowKey& key, uint64_t clock, std::string_view encoded_value) {
  replica_.require_condition(encoded_value == encode(model_.read_value(key, clock)),
                             "partition {} item {} at clock {} has the wrong value {}",
                             describe_bytes(key.partition), describe_bytes(key.item), clock,
                             describe_bytes(encoded_value));
  replica_.context.coverage.unlogged_values += model_.is_unlogged_value(key, clock);
}

// The model's page depends only on the two cursors, so they mean the same on every replica.
void VersionChecker::check_page(const PendingPage& pending, const VersionedResult& result) {
  const auto& [pin, request] = pending;
  if (result.is_too_old) return check_pin_loss(pin);
  const Page& page = result.page;
  replica_.require_condition(page.next_cursor.empty() || page.next_cursor > pin.cursor,
                             "a page of pin {} does not advance its cursor", pin.id);
  Page expected;
  std::optional<std::string_view> last_partition;
  for (auto entry = pin.rows->lower_bound(pin.cursor); entry != pin.rows->end(); ++entry) {
    const auto& [key, row] = *entry;
    if (!request.matches_row(row.partition, row.item)) continue;
    const bool is_listed = request.content == PageContent::kPartitions && last_partition == row.partition;
    if (!page.next_cursor.empty() && key >= page.next_cursor) {
      replica_.require_condition(!is_listed, "two pages of pin {} would list one partition", pin.id);
      break;
    }
    if (is_listed) continue;
    replica_.require_condition(!expected.is_full(request), "a page of pin {} exceeds max_bytes", pin.id);
    expected.add_row(request.content, row);
    last_partition = row.partition;
  }
  replica_.require_condition(page.entries == expected.entries && page.sum == expected.sum &&
                                 page.integer_count == expected.integer_count &&
                                 page.non_integer_count == expected.non_integer_count,
                             "a page of pin {} at clock {} is wrong", pin.id, pin.clock);
  for (Pin& live_pin : pins_) {
    if (live_pin.id == pin.id) live_pin.cursor = page.next_cursor;
  }
  Coverage& coverage = replica_.context.coverage;
  coverage.continued_pages += !pin.cursor.empty() && !page.entries.empty();
  coverage.pages_after_snapshot += pin.has_seen_snapshot;
}

void VersionChecker::check_pin_loss(const Pin& pin) {
  replica_.require_condition(replica_.cluster.storage_options.memory_budget_bytes < kAmpleMemoryBytes,
                             "pin {} was dropped within the memory budget", pin.id);
}

}  // namespace tideline::storage_sim
