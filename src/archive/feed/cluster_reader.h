// Reads and decodes the logs of all shards on its own threads, and assembles their transactions.
#pragma once

#include <deque>

#include "archive/feed/assembler.h"
#include "archive/feed/read_ahead_window.h"
#include "archive/feed/shard_decoder.h"
#include "archive/feed/shard_log.h"
#include "archive/feed/step_source.h"
#include "archive/tasks.h"

namespace tideline::archive {

struct ReaderLimits {
  // A search for a shard's start needs little memory, so more threads may do that than read epochs.
  size_t max_search_thread_count = 0;
  size_t max_reading_thread_count = 0;
  // Once the transactions that take_step has not returned in order have this size, each shard that has more
  // than an equal share of it pauses.
  size_t max_transaction_bytes = 0;
  // Returns the current limit for the undecoded epochs of all shards. Above it, a shard keeps only an equal
  // share, and reads the others again later.
  std::function<size_t()> get_max_epoch_bytes;
};

class ClusterReader final : public StepSource {
 public:
  // It reads the transactions above `after_clock`, or without that, from the shards' current states on.
  ClusterReader(const LogSources& sources, std::optional<uint64_t> after_clock, ReaderLimits limits);
  ~ClusterReader() override { archive_.cancel_requests(); }

  std::optional<uint64_t> get_start_clock() const override;
  uint64_t get_search_progress() const override;
  uint64_t get_update_count() const override { return update_count_; }
  // Throws if a shard has a gap, cannot find `after_clock`, or has been unreadable for some seconds.
  FeedStep take_step(Duration timeout) override;

 private:
  struct Shard {
    ShardLog log;
    // It reads the transactions above this clock, or without that, from its current state on.
    std::optional<uint64_t> after_clock;
    ReadAheadWindow window;
    std::optional<ShardDecoder> decoder;
    // Epochs that have been read but not decoded.
    std::vector<Epoch> epochs;
    size_t epoch_bytes = 0;
    std::optional<Time> first_failure_time;
    uint64_t resolved_clock = 0;
  };

  void add_shard(std::optional<uint64_t> after_clock);
  // Adds the children of splits that the logs have had, once the topology has them. Needs mutex_.
  void add_children();
  // These return the delay before the shard's next task.
  Duration run_task(ShardId shard_id, const std::stop_token& stop_token);
  Duration advance_shard(ShardId shard_id, Shard& shard, const std::stop_token& stop_token);
  void start_shard(ShardId shard_id, Shard& shard);
  void decode_epochs(ShardId shard_id, Shard& shard);
  void drop_excess_epochs(Shard& shard);
  void release_epoch_bytes(Shard& shard, const Epoch& epoch);
  bool must_pause(Shard& shard) const;

  const LogSources sources_;
  // Without the children that are added later.
  const size_t first_shard_count_;
  const bool is_catching_up_;
  const ReaderLimits limits_;
  ArchiveReader archive_;
  WeightedSemaphore reading_semaphore_;
  // Its size needs mutex_. Each element is used only by its task.
  std::deque<Shard> shards_;
  // A shard is decoded under one of these, so that a poll of all shards does not take all cores at once.
  // Only the late shards of a live reader use more than a quarter of them.
  std::vector<std::mutex> decoding_mutexes_;
  // Only take_step uses it, and without mutex_, so that no task waits for it.
  Assembler assembler_;
  mutable std::mutex mutex_;
  std::condition_variable update_added_;
  std::vector<std::pair<ShardId, ShardUpdate>> pending_updates_;
  // The resolved clock of the last step, and the size of all decoded transactions that follow it.
  uint64_t step_clock_ = 0;
  size_t unresolved_bytes_ = 0;
  std::atomic<uint64_t> update_count_ = 0;
  // The sum of Shard::epoch_bytes.
  std::atomic<size_t> epoch_bytes_ = 0;
  size_t started_shard_count_ = 0;
  uint64_t start_clock_ = 0;
  std::exception_ptr error_;
  std::optional<TaskLoop> loop_;
};

}  // namespace tideline::archive
