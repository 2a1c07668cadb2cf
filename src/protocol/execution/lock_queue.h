// The queues that keep a blocked piece from starving. A piece takes all its locks at once, so a stream of
// younger holders on any of its keys could exclude it forever. While it waits, it is therefore queued on all
// its keys, and a younger piece that would take a conflicting lock waits behind it.
#pragma once

#include <vector>

#include "protocol/execution/piece.h"

namespace tideline {

// One blocked piece in the queues of its keys. Destroying it leaves them.
class QueueEntry {
 public:
  explicit QueueEntry(const Piece& piece) : piece_(piece) {}
  QueueEntry(const QueueEntry&) = delete;
  QueueEntry& operator=(const QueueEntry&) = delete;

  // Queues the piece on the keys of its operations, unless it is already.
  void join_queues();
  // Also queues it as a writer of `key`, so that no holder of any mode joins.
  void request_exclusion(Key& key);
  // Leaves all queues, and moves the pieces that waited behind this one to `ready`.
  void leave_queues(WaiterList& ready);
  void add_follower(Waiter& follower) { followers_.push_back(follower); }

  // Sets when the piece should be able to run: at `time`, or once the holders of its keys are decided.
  void estimate_start(Time time);
  Time get_expected_start() const { return expected_start_; }
  const LockPlan& get_lock_plan() const { return piece_.lock_plan; }
  // The piece waits for holders, and not behind another piece.
  void record_wait_for_holders(Time now) { holder_wait_start_ = std::min(holder_wait_start_, now); }
  // Returns Time::max() if it has never waited for holders.
  Time get_holder_wait_start() const { return holder_wait_start_; }

 private:
  struct Request {
    KeyRef key;
    LockMode mode = LockMode::kRead;
    LockRequest request;
  };

  void add_request(Key& key, LockMode mode, const ItemRange& range);

  const Piece& piece_;
  std::forward_list<Request> requests_;
  bool is_queued_ = false;
  Time expected_start_;
  Time holder_wait_start_ = Time::max();
  WaiterList followers_;
};

// Returns the entry of the oldest piece that `piece` would delay by taking its locks now, if that is older.
// `piece` delays nobody whose present holders should be decided after it.
// `follow_start` is as in WaitState. If it is set, only the pieces count that then waited for holders
// already, and whose wait prolongs locks on other shards.
QueueEntry* find_older_request(const Piece& piece, Time now, std::optional<Time> follow_start);

// What the scheduler keeps about a piece that has had to wait.
struct WaitState final : SetHook, Recycled<WaitState> {
  explicit WaitState(Piece& piece) : piece(piece), queue_entry(piece) {}
  bool operator<(const WaitState& other) const { return wakeup_time < other.wakeup_time; }

  Piece& piece;
  QueueEntry queue_entry;
  // The key whose waiter it is.
  KeyRef blocker;
  // When it is evaluated again at the latest.
  Time wakeup_time;
  // What it waits for, which is reported if its deadline passes.
  Cause timeout_cause = Cause::kLockTimeout;
  // These three serve the log of slow requests. `unreported_duration` adds up the waits for `wait_cause`.
  Time wait_start;
  WaitCause wait_cause = WaitCause::kOther;
  Duration unreported_duration{0};
  // Set if it has released its scanned rows, and waits for an overdue holder of `blocker` that conflicts with
  // this mode. Its timer then does not start an evaluation, which would load the rows again.
  std::optional<LockMode> overdue_mode;
  bool has_waited_for_holders = false;
  // When it first waited behind another piece.
  std::optional<Time> follow_start;
  // If it still waits behind that piece at this time, it aborts.
  Time abort_time;
};

}  // namespace tideline
