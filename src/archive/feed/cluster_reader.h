// Reads and decodes the logs of all shards on its own threads, and assembles their transactions.
#pragma once

#include <deque>

#include "archive/feed/assembler.h"
#include "archive/feed/shard_decoder.h"
#include "archive/feed/shard_log.h"
#include "archive/tasks.h"

namespace tideline::archive {

// Thread-safe.
class ClusterReader {
 public:
  // It reads the transactions above `after_clock`, or without that, from the shards' current states on. It
  // pauses once it holds `max_bytes` and a second of transactions that take_step has not returned in order.
  ClusterReader(const LogSources& sources, std::optional<uint64_t> after_clock, size_t max_bytes);

  // Returns the clock above which the steps have every transaction, once all shards have been reached.
  std::optional<uint64_t> get_start_clock() const;
  // Waits up to `timeout` for news, so the step may be empty. Throws if a shard has a gap, or has been
  // unreadable for some seconds.
  FeedStep take_step(Duration timeout);

 private:
  struct Shard {
    ShardLog log;
    // It reads the transactions above this clock, or without that, from its current state on.
    std::optional<uint64_t> after_clock;
    std::optional<ShardDecoder> decoder;
    // Epochs that have been read but not decoded.
    std::deque<Epoch> epochs;
    std::optional<Time> first_failure_time;
    uint64_t resolved_clock = 0;
    uint64_t logged_clock = 0;
  };

  // Adds the children of splits that the logs have had, once the topology has them. Needs mutex_.
  void add_children();
  // These return the delay before the shard's next task.
  Duration run_task(ShardId shard_id);
  Duration advance_shard(ShardId shard_id, Shard& shard);
  void start_shard(ShardId shard_id, Shard& shard);
  void decode_epochs(ShardId shard_id, Shard& shard);
  bool must_pause(const Shard& shard) const;

  const LogSources sources_;
  // Without the children that are added later.
  const size_t first_shard_count_;
  const size_t max_bytes_;
  // Its size needs mutex_. Each element is used only by its task.
  std::deque<Shard> shards_;
  // A shard is decoded under one of these, so that a poll of all shards does not take all cores at once.
  std::vector<std::mutex> decoding_mutexes_;
  mutable std::mutex mutex_;
  std::condition_variable update_added_;
  Assembler assembler_;
  bool has_update_ = false;
  size_t started_shard_count_ = 0;
  uint64_t start_clock_ = 0;
  std::exception_ptr error_;
  std::optional<TaskLoop> loop_;
};

}  // namespace tideline::archive
