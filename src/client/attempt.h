// The reads and buffered writes of one execution of an interactive transaction's body. Not thread-safe.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <tuple>
#include <vector>

#include "client/dispatcher.h"

namespace tideline::client {

// A ScanRange that owns its bytes.
struct OwnedRange {
  std::string partition;
  std::string start;
  std::string end;
  uint64_t limit = 0;
  bool is_reverse = false;

  ScanRange get_view() const { return {start, end, limit, is_reverse}; }
  bool operator<(const OwnedRange& other) const {
    return std::tie(partition, start, end, limit, is_reverse) <
           std::tie(other.partition, other.start, other.end, other.limit, other.is_reverse);
  }
};

// The combined effect of the buffered writes to one key.
struct BufferedWrite {
  // Set after a put or a delete, which make the stored value irrelevant.
  std::optional<Value> base;
  // Integers to add and bytes to append, in order.
  std::vector<Value> deltas;

  bool is_delete() const { return base && !base->is_present() && deltas.empty(); }
  // A delta that would reject the transaction has no effect.
  Value apply_to(const Value& stored_value) const;
};

class Attempt {
 public:
  using Key = std::pair<std::string, std::string>;

  using Values = std::map<Key, Value>;

  // `read_submission` has the deadline of all reads, and the delay of the first. The keys of `reused_values`
  // are checked like any others, but not read.
  Attempt(Dispatcher& dispatcher, const Submission& read_submission, Values reused_values);

  // Makes the body's reads return `reads` in order, whatever their keys are. Any further read fails.
  void replay_reads(const std::vector<ReadResult>& reads) { replayed_reads_.emplace(reads); }

  // These return nothing if they lack stored data, and then queue the read of that data or set the failure.
  std::optional<Value> try_get(const Key& key);
  std::optional<std::vector<Row>> try_scan(const OwnedRange& range);
  void queue_get(const Key& key);

  // Sends the queued reads until `is_done` returns true or a read fails, and then calls `on_end`. Both run on
  // the dispatcher's thread. Each partition has a request of its own, because a read of several shards would
  // hold locks for a round trip.
  void fetch_until(std::function<bool()> is_done, std::function<void()> on_end);
  // The result of the read that failed.
  const std::optional<Result>& get_failure() const { return failure_; }
  // The operations of that read.
  const Transaction& get_failed_read() const { return failed_read_; }
  Dispatcher& get_dispatcher() const { return dispatcher_; }

  // The caller appends each write to get_writes(), and describes it with one of these.
  void buffer_value(Key key, Value value) { buffered_writes_[std::move(key)] = {std::move(value)}; }
  void buffer_delta(Key key, Value delta) {
    buffered_writes_[std::move(key)].deltas.push_back(std::move(delta));
  }
  Transaction& get_writes() { return writes_; }

  // One check for each read whose result the body has seen, in the order of the reads. The caller may add a
  // check before the body runs. The commit executes first at the shard of the first check.
  Transaction& get_checks() { return checks_; }
  // Returns a get or scan for each check of a read, or none if the commit would then exceed a limit. A commit
  // that has them stores what the body read with its request id.
  Transaction get_recording_reads() const;
  bool has_reads() const { return recording_reads_.get_operation_count() > 0; }
  // Returns the key of a check, or nothing if it checks a scan.
  std::optional<Key> find_checked_key(size_t check_index) const;
  // Moves out the stored values that the body has seen.
  Values take_observed_values();

 private:
  struct StoredValue {
    std::optional<Value> value;
    // A prefetched value that the body never reads needs no check.
    std::optional<size_t> check_index;
  };
  // A read request, and where the result of each of its operations goes.
  struct QueuedRead {
    Transaction operations;
    std::vector<std::function<void(const ReadResult&)>> handlers;
  };
  // The state of the concurrent requests of one fetch_until.
  struct Fetch {
    std::map<std::string, QueuedRead> reads;
    size_t result_count = 0;
    std::function<bool()> is_done;
    std::function<void()> on_end;
  };
  using StoredRows = std::optional<std::vector<Row>>;

  const ReadResult* take_replayed_read(bool is_scan);
  void check_rows(const OwnedRange& range, const std::vector<Row>& rows);
  const std::vector<Row>* find_or_queue_scan(const OwnedRange& range);
  // Returns the pair of iterators that bounds the buffered writes to the items of `range`.
  auto get_writes_in(const OwnedRange& range) const;
  size_t count_deletes_in(const OwnedRange& range) const;
  void append_merged_rows(const OwnedRange& range, const std::vector<Row>& stored_rows,
                          std::vector<Row>& rows) const;
  void store_reads(const QueuedRead& read, const Result& result);

  Dispatcher& dispatcher_;
  Submission read_submission_;
  std::map<Key, StoredValue> values_;
  std::map<OwnedRange, StoredRows> scans_;
  // The limit of the first page that was read of each range, whose own limit is 0 here. A scan over buffered
  // deletes continues after those pages, so the commit checks each deleted row once.
  std::map<OwnedRange, uint64_t> first_page_limits_;
  // By partition.
  std::map<std::string, QueuedRead> queued_reads_;
  std::optional<Result> failure_;
  Transaction failed_read_;
  std::map<Key, BufferedWrite> buffered_writes_;
  Transaction checks_;
  Transaction recording_reads_;
  size_t scan_count_ = 0;
  Transaction writes_;
  // Those that the body has yet to read. The caller of replay_reads owns them.
  std::optional<std::span<const ReadResult>> replayed_reads_;
};

}  // namespace tideline::client
