// Tells `archive status` that the uploads of a shard lag while the cluster's clock is in the future. The
// status then dates an instant by its upload, which does not show how long the instant has waited for that.
#pragma once

#include "archive/format/archive.h"

namespace tideline::archive {

class LagReporter {
 public:
  // It reports a lag above `max_lag`, and makes at most one request per `max_lag` while that does not change.
  LagReporter(Archive& archive, ShardId shard, Duration max_lag)
      : archive_(archive), shard_(shard), max_lag_(max_lag) {}

  // For an upload that extends the archived log to `clock`, which the replicas had reached `lag` ago.
  void record_upload(uint64_t clock, Duration lag);

 private:
  Archive& archive_;
  const ShardId shard_;
  const Duration max_lag_;
  bool has_report_ = false;
  Time next_request_time_ = Time::min();
};

}  // namespace tideline::archive
