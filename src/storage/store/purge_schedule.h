// Decides when a family of items is purged. It has no clock and does no I/O.
#pragma once

#include <chrono>
#include <optional>
#include <string>

#include "model/horizons.h"
#include "storage/store/compaction_policy.h"

namespace tideline {

struct PurgeRequest {
  // An earlier pass has been interrupted before this key.
  std::string begin_key;
  // Rewrites a table even for a single dead row.
  bool is_exhaustive = false;
  // The pass cannot rewrite any table with less free space.
  uint64_t required_bytes = 0;
};

struct PurgeOutcome {
  bool has_removed_rows = false;
  // They hid older rows, so only a later pass can remove them.
  bool has_kept_tombstones = false;
  // The least free space that one of the tables that did not fit needs.
  std::optional<uint64_t> required_bytes;
  // Set if the pass was interrupted.
  std::optional<std::string> next_key;
};

// Samples weigh rows by their uncompressed size, so they can miss most of the garbage on the disk. A family
// that has changed is therefore also purged periodically, and while disk space is low.
class PurgeSchedule {
 public:
  using TimePoint = std::chrono::steady_clock::time_point;

  static constexpr std::chrono::days kPeriod{7};
  // After a pass that removes nothing, the next waits this many times its duration.
  static constexpr int kBackoffFactor = 10;

  explicit PurgeSchedule(TimePoint now) : periodic_time_(now + kPeriod) {}

  // Reports new rows.
  void record_change() { has_changed_ = true; }
  // Makes exhaustive passes over all keys due, unless they have covered `scope`. The tables have its writes.
  void request_purge(const PurgeScope& scope) { requested_scope_ = scope; }
  // Reports other tables, which have been purged of `scope`.
  void reset_requests(const PurgeScope& scope) { requested_scope_ = active_scope_ = purged_scope_ = scope; }
  const PurgeScope& get_purged_scope() const { return purged_scope_; }
  // Returns the pass that is due.
  std::optional<PurgeRequest> find_request(const GarbageSummary& garbage, size_t run_count,
                                           TimePoint now) const;
  void record_start();
  void record_end(const PurgeOutcome& outcome, TimePoint start_time, TimePoint now);

 private:
  // Since the last pass began at the first key. The garbage of a store that was just opened is unknown.
  bool has_changed_ = true;
  // That of the last pass, including its parts before an interruption.
  PurgeOutcome outcome_;
  TimePoint backoff_end_time_;
  TimePoint periodic_time_;
  PurgeScope requested_scope_;
  // Above purged_scope_ while the passes of a request are in progress.
  PurgeScope active_scope_;
  PurgeScope purged_scope_;
  // The first of those passes has ended, and has left tombstones for the second.
  bool is_second_pass_ = false;
};

}  // namespace tideline
