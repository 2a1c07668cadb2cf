// The recent steps of the feed, which all streams of an archiver share. It never waits for a stream.
#pragma once

#include "archive/feed/cluster_reader.h"

namespace tideline::archive {

// Thread-safe.
class LiveFeed {
 public:
  explicit LiveFeed(const LogSources& sources);

  bool has_failed() const;
  uint64_t get_update_count() const { return reader_.get_update_count(); }
  // Returns the number of the oldest step, if the steps from there on have all transactions above `clock`.
  // Waits up to `timeout` for the feed to start.
  std::optional<uint64_t> find_first_step(uint64_t clock, Duration timeout) const;
  // Returns the step `number`, or an empty one after `timeout`, or null if it is gone. Advances `number` in
  // the first case. Throws UnavailableError if the feed has failed.
  std::shared_ptr<const FeedStep> read_step(uint64_t& number, Duration timeout) const;

 private:
  void run_thread(const std::stop_token& stop_token);
  void add_step(FeedStep step);

  ClusterReader reader_;
  mutable std::mutex mutex_;
  mutable std::condition_variable step_added_;
  std::deque<std::shared_ptr<const FeedStep>> steps_;
  uint64_t first_step_number_ = 0;
  size_t memory_bytes_ = 0;
  // The highest clock of the transactions in removed steps.
  uint64_t removed_clock_ = 0;
  std::optional<std::string> failure_;
  std::jthread thread_;
};

}  // namespace tideline::archive
