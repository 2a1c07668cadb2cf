#pragma once

#include <optional>

#include "archive/feed/transaction.h"
#include "base/time.h"

namespace tideline::archive {

// Produces the steps of a feed. Only one thread calls take_step; the other methods are thread-safe.
class StepSource {
 public:
  virtual ~StepSource() = default;

  // Returns the clock above which the steps have every transaction, once all shards have been reached.
  virtual std::optional<uint64_t> get_start_clock() const = 0;
  // It grows when a shard starts, or a request to the archive succeeds.
  virtual uint64_t get_search_progress() const = 0;
  // It grows while the log of any shard advances.
  virtual uint64_t get_update_count() const = 0;
  // Waits up to `timeout` for news, so the step may be empty.
  virtual FeedStep take_step(Duration timeout) = 0;
};

}  // namespace tideline::archive
