// Selects the transactions of one consumer from the steps of the feed, and cuts them into batches.
#pragma once

#include <functional>

#include "archive/feed/transaction.h"
#include "model/token.h"
#include "server/access/permissions.h"
#include "tideline/v1/feed.pb.h"

namespace tideline::archive {

class BatchBuilder {
 public:
  // It sends the transactions of `request` above `after_clock` and up to `end_clock`. It omits the changes
  // that `permissions` may not read, unless that is null. Both must outlive it.
  BatchBuilder(const v1::FeedRequest& request, const Permissions* permissions, const TokenCodec& token_codec,
               uint64_t after_clock, uint64_t end_clock,
               std::function<void(const v1::FeedBatch&)> send_batch);

  // Every selected transaction up to this clock has been sent.
  uint64_t get_cursor_clock() const { return cursor_clock_; }
  bool has_reached_end() const { return cursor_clock_ >= end_clock_; }

  // Sends the transactions of `step.ordered`, or else of `step.whole`. Sends nothing if it selects none.
  void add_step(const FeedStep& step, bool is_ordered);
  // Sends the cursor, with any pending transactions.
  void flush_batch();

 private:
  bool is_selected(const Change& change) const;
  void add_transaction(const FeedTransaction& transaction);

  const v1::FeedRequest& request_;
  const Permissions* const permissions_;
  const TokenCodec token_codec_;
  uint64_t cursor_clock_;
  const uint64_t end_clock_;
  const std::function<void(const v1::FeedBatch&)> send_batch_;
  v1::FeedBatch batch_;
  size_t batch_bytes_ = 0;
  std::vector<Change> changes_;
};

}  // namespace tideline::archive
