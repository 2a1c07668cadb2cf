#include "storage/store/purge.h"

#include <algorithm>
#include <deque>

#include "storage/io/checksum.h"
#include "storage/store/garbage_tracking.h"

namespace tideline {
namespace {

constexpr size_t kCallbackIntervalBytes = size_t{64} << 10;
// A table is rewritten if its dead rows, uncompressed, have at least its size divided by this. They take no
// more than that on the disk, however well the live rows compress.
constexpr uint64_t kMaxTableBytesPerDeadByte = 32;

// Yields the rows of `rows` whose index is not set in `is_dead`, which may end before them.
class LiveRowCursor final : public RowCursor {
 public:
  LiveRowCursor(std::unique_ptr<RowCursor> rows, const std::vector<bool>& is_dead)
      : rows_(std::move(rows)), is_dead_(is_dead) {}

  bool advance_row() override {
    do {
      if (!rows_->advance_row()) return false;
    } while (next_index_ < is_dead_.size() && is_dead_[next_index_++]);
    key_ = rows_->get_key();
    value_ = rows_->get_value();
    return true;
  }

 private:
  const std::unique_ptr<RowCursor> rows_;
  const std::vector<bool>& is_dead_;
  size_t next_index_ = 0;
};

// The position of a pass in one run.
class RunPurge {
 public:
  // Moves to the first row of the request.
  RunPurge(const Run& run, const PurgeRequest& request, const PurgeCallbacks& callbacks,
           PurgeOutcome& outcome)
      : request_(request), callbacks_(callbacks), outcome_(outcome), run_bytes_(run.get_size()) {
    for (const RunTable& entry : run.tables) {
      if (entry.table->get_info().last_key >= request.begin_key) tables_.push_back(entry.table);
    }
    advance_row();
    while (has_row() && get_row().get_key() < request.begin_key) pass_row(/*is_dead=*/false);
  }

  bool has_row() const { return !tables_.empty(); }
  const RowCursor& get_row() const { return *open_table_.rows; }
  bool has_tables() const { return run_bytes_ > 0; }
  // The sample has no garbage, since the pass has freed it. Returns null if the run is unchanged.
  std::shared_ptr<const RunSample> make_sample() const {
    return has_changed_ ? std::make_shared<const RunSample>(sampler_.make_sample()) : nullptr;
  }

  void pass_row(bool is_dead) {
    const RowCursor& row = get_row();
    open_table_.is_dead.push_back(is_dead);
    (is_dead ? open_table_.dead_bytes : open_table_.live_bytes) +=
        row.get_key().size() + row.get_value().size();
    if (!is_dead) sampler_.accept_row(row.get_key(), row.get_value());
    advance_row();
  }

  // Rewrites the open table if that is worthwhile. The rows that were not passed stay.
  void finish_table() {
    const OpenTable passed = std::exchange(open_table_, {});
    const std::shared_ptr<Table> table = std::move(tables_.front());
    tables_.pop_front();
    const uint64_t table_bytes = table->get_info().size;
    if (passed.dead_bytes <= (request_.is_exhaustive ? 0 : table_bytes / kMaxTableBytesPerDeadByte)) return;
    LiveRowCursor live_rows(make_table_cursor({table.get()}, kAllKeys, /*is_sequential=*/true),
                            passed.is_dead);
    const auto [is_committed, output_bytes] = callbacks_.rewrite_table(
        *table, live_rows, table_bytes * passed.live_bytes / (passed.live_bytes + passed.dead_bytes));
    if (is_committed) {
      run_bytes_ = run_bytes_ - table_bytes + output_bytes;
      has_changed_ = outcome_.has_removed_rows = true;
    } else {
      outcome_.required_bytes = std::min(output_bytes, outcome_.required_bytes.value_or(UINT64_MAX));
    }
  }

 private:
  struct OpenTable {
    std::unique_ptr<RowCursor> rows;
    // These describe the rows before the current one.
    std::vector<bool> is_dead;
    uint64_t live_bytes = 0;
    uint64_t dead_bytes = 0;
  };

  void advance_row() {
    while (!tables_.empty()) {
      if (!open_table_.rows)
        open_table_.rows = make_table_cursor({tables_.front().get()}, kAllKeys, /*is_sequential=*/true);
      if (open_table_.rows->advance_row()) return;
      finish_table();
    }
  }

  const PurgeRequest& request_;
  const PurgeCallbacks& callbacks_;
  PurgeOutcome& outcome_;
  uint64_t run_bytes_;
  bool has_changed_ = false;
  // The open table and the later ones.
  std::deque<std::shared_ptr<Table>> tables_;
  OpenTable open_table_;
  RunSampler sampler_{/*older_runs=*/{}, generate_unique_id()};
};

// Passes the rows of `runs` in key order. Returns the next key if it is interrupted.
std::optional<std::string> pass_rows(std::deque<RunPurge>& runs, const PurgeCallbacks& callbacks,
                                     PurgeOutcome& outcome) {
  // A heap of run indexes. Its front has the least key, and of equal keys the newest row.
  std::vector<size_t> heap;
  const auto get_position = [&](size_t index) { return std::pair(runs[index].get_row().get_key(), index); };
  for (size_t index = 0; index < runs.size(); ++index) {
    if (runs[index].has_row()) heap.push_back(index);
  }
  std::ranges::make_heap(heap, std::greater(), get_position);
  const auto pop_run = [&] {
    std::ranges::pop_heap(heap, std::greater(), get_position);
    const size_t index = heap.back();
    heap.pop_back();
    return index;
  };
  size_t row_bytes = 0;
  const auto pass_row = [&](size_t index, bool is_dead) {
    row_bytes += runs[index].get_row().get_key().size() + runs[index].get_row().get_value().size();
    runs[index].pass_row(is_dead);
    if (!runs[index].has_row()) return;
    heap.push_back(index);
    std::ranges::push_heap(heap, std::greater(), get_position);
  };
  while (!heap.empty()) {
    const size_t newest_index = pop_run();
    const RowCursor& newest_row = runs[newest_index].get_row();
    if (row_bytes >= kCallbackIntervalBytes && !callbacks.should_continue(std::exchange(row_bytes, 0)))
      return std::string(newest_row.get_key());
    bool has_older_row = false;
    while (!heap.empty() && runs[heap.front()].get_row().get_key() == newest_row.get_key()) {
      has_older_row = true;
      pass_row(pop_run(), /*is_dead=*/true);
    }
    outcome.has_kept_tombstones |= newest_row.is_tombstone() && has_older_row;
    pass_row(newest_index, /*is_dead=*/newest_row.is_tombstone() && !has_older_row);
  }
  return std::nullopt;
}

}  // namespace

PurgeResult purge_runs(std::vector<Run> runs, const PurgeRequest& request, const PurgeCallbacks& callbacks) {
  PurgeResult result;
  std::deque<RunPurge> positions;
  for (const Run& run : runs) positions.emplace_back(run, request, callbacks, result.outcome);
  runs.clear();
  result.outcome.next_key = pass_rows(positions, callbacks, result.outcome);
  for (RunPurge& position : positions) {
    if (position.has_row()) position.finish_table();
    if (position.has_tables()) result.samples.push_back(position.make_sample());
  }
  return result;
}

}  // namespace tideline
