#include "client/attempt.h"

#include <algorithm>
#include <utility>

#include "model/limits.h"

namespace tideline::client {
namespace {

// The recorded reads stay stored for as long as the request id.
constexpr size_t kMaxRecordedBytes = size_t{1} << 20;

}  // namespace

Value BufferedWrite::apply_to(const Value& stored_value) const {
  Value value = base.value_or(stored_value);
  for (const Value& delta : deltas) {
    int64_t sum = 0;
    if (value.is_present() && value.kind != delta.kind) continue;
    if (__builtin_add_overflow(value.integer, delta.integer, &sum)) continue;
    value.kind = delta.kind;
    value.integer = sum;
    value.bytes += delta.bytes;
  }
  return value;
}

Attempt::Attempt(Dispatcher& dispatcher, const Submission& read_submission, Values reused_values)
    : dispatcher_(dispatcher), read_submission_(read_submission) {
  for (auto& [key, value] : reused_values) values_[key].value = std::move(value);
}

std::optional<Attempt::Key> Attempt::find_checked_key(size_t check_index) const {
  for (const auto& [key, stored] : values_) {
    if (stored.check_index == check_index) return key;
  }
  return std::nullopt;
}

Attempt::Values Attempt::take_observed_values() {
  Values values;
  for (auto& [key, stored] : values_) {
    if (stored.value && stored.check_index) values.emplace(key, std::move(*stored.value));
  }
  return values;
}

Transaction Attempt::get_recording_reads() const {
  size_t operation_count = 0;
  size_t byte_count = 0;
  for (const Transaction* part : {&checks_, &recording_reads_, &writes_}) {
    operation_count += part->get_operation_count();
    byte_count += part->get_encoded_operations().size();
  }
  // A commit without writes gets one more operation.
  const bool fits = operation_count < kMaxOperationCount && byte_count <= kMaxTransactionBytes &&
                    2 * scan_count_ <= kMaxRangeOperationCount &&
                    checks_.get_encoded_operations().size() <= kMaxRecordedBytes;
  return fits ? recording_reads_ : Transaction();
}

const ReadResult* Attempt::take_replayed_read(bool is_scan) {
  if (replayed_reads_->empty() || replayed_reads_->front().is_scan != is_scan) {
    failure_ = Result{.outcome = Outcome::kIdConflict};
    return nullptr;
  }
  return &std::exchange(*replayed_reads_, replayed_reads_->subspan(1)).front();
}

void Attempt::check_rows(const OwnedRange& range, const std::vector<Row>& rows) {
  checks_.check_range(range.partition, range.get_view(), rows);
  recording_reads_.scan(range.partition, range.get_view());
  ++scan_count_;
}

void Attempt::queue_get(const Key& key) {
  const auto [entry, is_new] = values_.try_emplace(key);
  if (!is_new) return;
  QueuedRead& queued = queued_reads_[key.first];
  queued.operations.get(key.first, key.second);
  queued.handlers.emplace_back(
      [&stored = entry->second](const ReadResult& read) { stored.value = read.value; });
}

std::optional<Value> Attempt::try_get(const Key& key) {
  const auto write = buffered_writes_.find(key);
  const bool is_written = write != buffered_writes_.end();
  if (is_written && write->second.base) return write->second.apply_to({});
  queue_get(key);
  StoredValue& stored = values_.at(key);
  if (!stored.value && replayed_reads_) {
    if (const ReadResult* read = take_replayed_read(/*is_scan=*/false)) stored.value = read->value;
  }
  if (!stored.value) return std::nullopt;
  if (!stored.check_index) {
    stored.check_index = checks_.get_operation_count();
    checks_.check_equals(key.first, key.second, *stored.value);
    recording_reads_.get(key.first, key.second);
  }
  return is_written ? write->second.apply_to(*stored.value) : *stored.value;
}

const std::vector<Row>* Attempt::find_or_queue_scan(const OwnedRange& range) {
  const auto [entry, is_new] = scans_.try_emplace(range);
  StoredRows& rows = entry->second;
  if (is_new && replayed_reads_) {
    if (const ReadResult* read = take_replayed_read(/*is_scan=*/true))
      check_rows(range, rows.emplace(read->rows));
  } else if (is_new) {
    QueuedRead& queued = queued_reads_[range.partition];
    queued.operations.scan(range.partition, range.get_view());
    queued.handlers.emplace_back([this, &rows, &range = entry->first](const ReadResult& read) {
      check_rows(range, rows.emplace(read.rows));
    });
  }
  return rows ? &*rows : nullptr;
}

auto Attempt::get_writes_in(const OwnedRange& range) const {
  const Key end_key = range.end.empty() ? Key(range.partition + '\0', "")
                                        : Key(range.partition, std::max(range.start, range.end));
  return std::pair(buffered_writes_.lower_bound({range.partition, range.start}),
                   buffered_writes_.lower_bound(end_key));
}

size_t Attempt::count_deletes_in(const OwnedRange& range) const {
  const auto [first_write, writes_end] = get_writes_in(range);
  return std::count_if(first_write, writes_end, [](const auto& write) { return write.second.is_delete(); });
}

void Attempt::append_merged_rows(const OwnedRange& range, const std::vector<Row>& stored_rows,
                                 std::vector<Row>& rows) const {
  std::map<std::string_view, Value> values;
  for (const Row& row : stored_rows) values.emplace(row.item, row.value);
  for (auto [write, end] = get_writes_in(range); write != end; ++write) {
    Value& value = values[write->first.second];
    value = write->second.apply_to(value);
  }
  const auto first_index = std::ssize(rows);
  for (auto& [item, value] : values) {
    if (value.is_present()) rows.push_back({std::string(item), std::move(value)});
  }
  if (range.is_reverse) std::reverse(rows.begin() + first_index, rows.end());
}

std::optional<std::vector<Row>> Attempt::try_scan(const OwnedRange& range) {
  // A scan takes a further page only after this many hidden rows, which keeps a transaction's pages within
  // its limit of scans.
  constexpr size_t kMinWideningRowCount = 64;
  std::vector<Row> rows;
  const size_t limit = range.limit;
  if (limit == 0) {
    const std::vector<Row>* stored_rows = find_or_queue_scan(range);
    if (stored_rows == nullptr) return std::nullopt;
    append_merged_rows(range, *stored_rows, rows);
    return rows;
  }
  const bool reuses_pages = limit <= kMaxScanLimit && count_deletes_in(range) > 0;
  const auto is_visible = [&](const Row& row) {
    const auto write = buffered_writes_.find({range.partition, row.item});
    return write == buffered_writes_.end() || !write->second.is_delete();
  };
  std::vector<Row> visible_rows;
  OwnedRange remainder = range;
  bool has_more = true;
  size_t stored_count = 0;
  while (has_more && visible_rows.size() < limit) {
    remainder.limit = 0;
    const auto [first_limit, is_new] = first_page_limits_.try_emplace(remainder);
    // A buffered delete may lie beyond the scan, so pages grow with the rows that were hidden. A limit
    // that is too large is left for the node to refuse.
    const size_t extra_count = std::min(count_deletes_in(remainder),
                                        std::max(stored_count - visible_rows.size(), kMinWideningRowCount));
    // The next scan of a loop that deletes one row each time continues in this page.
    const size_t missing_count = std::max(limit - visible_rows.size(), std::min(limit, kMinWideningRowCount));
    remainder.limit = reuses_pages && !is_new
                          ? first_limit->second
                          : std::max(missing_count, std::min(missing_count + extra_count, kMaxScanLimit));
    if (is_new) first_limit->second = remainder.limit;
    const std::vector<Row>* page = find_or_queue_scan(remainder);
    if (page == nullptr) return std::nullopt;
    stored_count += page->size();
    std::ranges::copy_if(*page, std::back_inserter(visible_rows), is_visible);
    // An empty end means no bound, so a reverse scan that reached the empty item cannot be continued.
    has_more = page->size() == remainder.limit && !(range.is_reverse && page->back().item.empty());
    if (has_more && range.is_reverse) remainder.end = page->back().item;
    if (has_more && !range.is_reverse) remainder.start = page->back().item + '\0';
  }
  // A buffered write beyond the pages follows `limit` visible rows, so it is cut off.
  append_merged_rows(range, visible_rows, rows);
  if (rows.size() > limit) rows.resize(limit);
  return rows;
}

void Attempt::fetch_until(std::function<bool()> is_done, std::function<void()> on_end) {
  // The last answer may destroy this object, on another thread, while the loop below still runs.
  const auto fetch = std::make_shared<Fetch>(
      Fetch{std::exchange(queued_reads_, {}), 0, std::move(is_done), std::move(on_end)});
  const Submission submission = read_submission_;
  read_submission_.delay = {};
  for (const auto& [partition, read] : fetch->reads) {
    auto handle_result = [this, fetch, &read = read](const Result& result) {
      store_reads(read, result);
      if (++fetch->result_count < fetch->reads.size()) return;
      if (failure_ || fetch->is_done()) return fetch->on_end();
      fetch_until(fetch->is_done, fetch->on_end);
    };
    dispatcher_.submit_request(read.operations, submission, {.on_final = std::move(handle_result)});
  }
}

void Attempt::store_reads(const QueuedRead& read, const Result& result) {
  if (!result.is_committed()) {
    failure_ = result;
    failed_read_ = read.operations;
  } else if (result.reads.size() != read.handlers.size()) {
    failure_ = Result{.message = "the node did not return one result for each read"};
  } else {
    for (size_t index = 0; index < read.handlers.size(); ++index) read.handlers[index](result.reads[index]);
  }
}

}  // namespace tideline::client
