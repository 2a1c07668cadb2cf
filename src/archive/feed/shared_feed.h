// The recent steps of one reader, which several streams share. It never waits for the slower ones.
#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <mutex>
#include <thread>

#include "archive/feed/step_source.h"

namespace tideline::archive {

// Thread-safe. Once the source has failed, wait_for_start and read_step throw.
class SharedFeed {
 public:
  // With `after_clock`, which must be that of `source`, it has only ordered transactions, and advances at the
  // pace of its fastest stream. Otherwise it follows the ends of the logs. It drops its oldest steps while
  // the transactions, including the unresolved ones, exceed the result of `get_max_bytes`.
  SharedFeed(std::unique_ptr<StepSource> source, std::optional<uint64_t> after_clock,
             std::function<size_t()> get_max_bytes);

  const StepSource& get_source() const { return *source_; }
  const std::optional<uint64_t>& get_after_clock() const { return after_clock_; }
  // Returns the highest of after_clock and the resolved clocks of its steps.
  uint64_t get_resolved_clock() const;
  bool has_failed() const;
  // Returns false if the source has not reached all shards within `timeout`.
  bool wait_for_start(Duration timeout) const;
  // Returns the number of the oldest step, if the `ordered` lists from there on, or else the `whole` ones,
  // have all transactions above `clock`.
  std::optional<uint64_t> find_first_step(uint64_t clock, bool is_ordered) const;
  // Returns the step `number`, or an empty one after `timeout`, or null if it is gone. Advances `number` in
  // the first case.
  std::shared_ptr<const FeedStep> read_step(uint64_t& number, Duration timeout);

 private:
  void run_thread(const std::stop_token& stop_token);
  void add_step(FeedStep step);
  uint64_t get_end_number() const { return first_step_number_ + steps_.size(); }

  const std::unique_ptr<StepSource> source_;
  const std::optional<uint64_t> after_clock_;
  const std::function<size_t()> get_max_bytes_;
  mutable std::mutex mutex_;
  mutable std::condition_variable step_added_;
  std::condition_variable_any step_read_;
  std::deque<std::shared_ptr<const FeedStep>> steps_;
  uint64_t first_step_number_ = 0;
  // The next step of the fastest stream.
  uint64_t unread_step_number_ = 0;
  uint64_t resolved_clock_ = 0;
  size_t ordered_bytes_ = 0;
  // The highest clocks of the transactions in the two kinds of lists of removed steps.
  uint64_t removed_ordered_clock_ = 0;
  uint64_t removed_whole_clock_ = 0;
  std::exception_ptr failure_;
  std::jthread thread_;
};

}  // namespace tideline::archive
