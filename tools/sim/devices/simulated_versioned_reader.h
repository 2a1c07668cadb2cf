// The versions of a SimulatedStore. It throws Violation if the replica reads at a clock that is not resolved.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "ports/versioned_reader.h"
#include "sim/devices/disk.h"

namespace tideline::sim {

class SimulatedVersionedReader final : public VersionedReader {
 public:
  // `rows` are the store's latest rows.
  SimulatedVersionedReader(const StorageContext& context, ShardId shard, const Rows& rows, Task wake_worker)
      : context_(context), shard_(shard), rows_(rows), wake_worker_(std::move(wake_worker)) {}

  // Precedes the write to `rows`.
  void record_write(const RowKey& key, const Value& value, const RowVersion& version);
  void record_checkpoint();
  // A snapshot has replaced `rows`.
  void discard_versions();

  void set_checkpoint_clock(uint64_t clock) override { oldest_clock_ = clock; }
  uint64_t get_oldest_clock() const override { return oldest_clock_; }
  std::optional<Value> read_cached(const RowKey& key, uint64_t clock) override;
  void start_read(ReadId id, const RowKey& key, uint64_t clock) override;
  void start_scan(ReadId id, const ScanRequest& request, uint64_t clock) override;
  bool create_pin(PinId id, uint64_t min_clock) override;
  bool seal_pin(PinId id, uint64_t clock) override;
  void release_pin(PinId id) override { pins_.erase(id); }
  void start_page(ReadId id, PinId pin, const PageRequest& request) override;
  void cancel_read(ReadId id) override { pending_read_ids_.erase(id); }
  void poll_results(std::vector<VersionedResult>& results) override;

 private:
  struct Write {
    RowVersion version;
    // Encoded Values.
    std::string previous_value;
    std::string value;
  };
  // The writes between two checkpoints, by partition and row key.
  struct Interval {
    std::map<std::string, std::map<std::string, std::vector<Write>>, std::less<>> writes;
    uint64_t max_clock = 0;
    Time end_time = Time::max();
  };
  struct Pin {
    uint64_t min_clock = 0;
    // Present once the pin is sealed.
    std::optional<Rows> rows;
  };

  void check_contract(bool condition, std::string_view description) const;
  bool is_too_old(uint64_t clock) const { return oldest_clock_ == kNoReadableClock || clock < oldest_clock_; }
  // Changes the latest rows of `partition` in `rows` to those at `clock`.
  void rewind_partition(std::string_view partition, uint64_t clock, Rows& rows) const;
  Rows read_partition(std::string_view partition, uint64_t clock);
  void drop_oldest_interval();
  void schedule_result(VersionedResult result);

  const StorageContext& context_;
  ShardId shard_;
  const Rows& rows_;
  Task wake_worker_;

  uint64_t oldest_clock_ = kNoReadableClock;
  // Oldest first. The last one is open.
  std::deque<Interval> intervals_{1};
  std::map<PinId, Pin> pins_;
  // The highest clocks at which each partition, and the whole shard, have been read.
  std::map<std::string, uint64_t, std::less<>> partition_read_clocks_;
  std::optional<uint64_t> shard_read_clock_;
  std::string cached_value_;
  std::set<ReadId> pending_read_ids_;
  std::vector<VersionedResult> results_;
};

}  // namespace tideline::sim
