// Decides when a stream may start a read, which here is any send with results.
//
// Reads are paced by their answers, and those that wait for a failed shard give none. So reads are grouped by
// the set of shards that they touch. A group with few reads in flight may use a reserve of the window, and a
// group that has stalled no longer counts against the others.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "model/answer.h"
#include "server/frontend/send_window.h"

namespace tideline {

// A hash of a set of shards.
using ReadGroupId = uint32_t;

class ReadPacer {
 public:
  enum class Decision : uint8_t { kStart, kDefer, kRefuse };

  // What is known about a read from its earlier answers.
  struct ReadState {
    bool has_answer = false;
    // The node keeps its large results until they are confirmed.
    bool has_retained_results = false;
  };

  // `window` counts the same reads, and the stream's other sends.
  explicit ReadPacer(const SendWindow& window) : window_(window) {}

  Decision decide_read(ReadGroupId id) const;
  // True if reads have to wait for sends that have not stalled.
  bool is_pacing() const;

  void add_read(ReadGroupId id, Time now);
  // `state` is that before this answer, and `retains_results` is ReadState::has_retained_results after it.
  void record_provisional_answer(ReadGroupId id, ReadState state, bool retains_results);
  void remove_read(ReadGroupId id, ReadState state, Cause cause, Time now);
  // Marks the groups that have finished no read for kStallTimeout, until they finish one.
  void mark_stalled_groups(Time now);

 private:
  // It exceeds a round trip to any region.
  static constexpr Duration kStallTimeout = std::chrono::milliseconds(500);

  struct Group {
    size_t read_count = 0;
    // These two count the reads with the fields of ReadState.
    size_t answered_count = 0;
    size_t retained_count = 0;
    // The time of the last final answer that was no abort, or the start of the wait.
    Time progress_time;
    bool is_stalled = false;
  };

  // Sums over the groups that are stalled, or over the others.
  struct Totals {
    size_t read_count = 0;
    size_t retained_count = 0;
  };

  Totals& get_totals(const Group& group) { return group.is_stalled ? stalled_ : active_; }
  // Calls `update` on `group`, and keeps the Totals true.
  void update_group(Group& group, const auto& update);

  const SendWindow& window_;
  absl::flat_hash_map<ReadGroupId, Group> groups_;
  Totals active_;
  Totals stalled_;
  bool has_result_ = false;
  // True from a refusal of results until the stream releases some. A refusal frees its slot at once, so a
  // stream would otherwise have its whole batch executed and refused while one confirmation is late.
  bool is_awaiting_memory_ = false;
};

}  // namespace tideline
