// The locks of one key: who holds them, who is queued for them, and who waits for a change. Only this class
// changes them.
#pragma once

#include <array>
#include <boost/intrusive/set.hpp>

#include "base/object_memory.h"
#include "base/time.h"
#include "protocol/execution/delta_sums.h"
#include "protocol/execution/range_index.h"
#include "protocol/intrusive_list.h"
#include "protocol/records/attempt.h"

namespace tideline {

enum class LockMode : uint8_t { kRead, kWrite, kDelta };
constexpr std::array kLockModes{LockMode::kRead, LockMode::kWrite, LockMode::kDelta};

constexpr bool are_conflicting(LockMode left, LockMode right) {
  return left != right || left == LockMode::kWrite;
}

// The total order of attempts in wait-die.
struct Priority {
  // Of two attempts with one timestamp the later wins, so that a retry waits for the locks of its own
  // predecessor instead of aborting on them.
  bool outranks(const Priority& other) const {
    return start_timestamp != other.start_timestamp ? start_timestamp < other.start_timestamp
                                                    : attempt > other.attempt;
  }

  // When the transaction's first send began, in microseconds since the Unix epoch.
  uint64_t start_timestamp = 0;
  AttemptId attempt;
};

// What the locks of one prepared piece share.
struct LockOwner {
  Priority priority;
  // When its decision should arrive.
  Time expected_release;
};

struct Lock : ListHook<Lock> {
  const LockOwner* owner = nullptr;
  LockMode mode = LockMode::kRead;
  // For a delta: its amount, and the values of the key, with that amount undecided, that its bounds permit.
  int64_t amount = 0;
  Interval permitted_values;
  // Empty unless the lock is on a partition's range key.
  ItemRange range;
};

// A piece that waits. It is in at most one WaiterList.
struct Waiter : ListHook<Waiter> {};
using WaiterList = IntrusiveList<Waiter, Waiter>;

using SetHook = boost::intrusive::set_base_hook<boost::intrusive::optimize_size<true>,
                                                boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;
template <typename Element>
using IntrusiveMultiset = boost::intrusive::multiset<Element, boost::intrusive::constant_time_size<false>>;

class QueueEntry;

// A blocked piece's claim on one of its keys. Destroying it leaves the queue.
struct LockRequest : SetHook {
  bool operator<(const LockRequest& other) const { return start_timestamp < other.start_timestamp; }

  uint64_t start_timestamp = 0;
  QueueEntry* entry = nullptr;
  // For a request on a partition's range key.
  ItemRange range;
};

class KeyLocks final : public Recycled<KeyLocks> {
 public:
  using HolderList = IntrusiveList<Lock, Lock>;
  using RequestQueue = IntrusiveMultiset<LockRequest>;

  // `lock` must not conflict with any other owner's.
  void add_holder(Lock& lock);
  void remove_holder(Lock& lock);
  // In order of acquisition.
  const HolderList& get_holders(LockMode mode) const { return get_state(mode).holders; }
  bool is_locked_against(LockMode mode) const {
    return std::ranges::any_of(
        kLockModes, [&](LockMode held) { return are_conflicting(mode, held) && !get_holders(held).empty(); });
  }
  // Returns the ranges of all holders.
  const RangeIndex& get_locked_ranges() const { return locked_ranges_; }
  bool outranks_holders(const Priority& priority, LockMode mode) const;
  // Returns when the holders that conflict with `mode` should all be decided, or Time::min() if there are
  // none.
  Time get_last_expected_release(LockMode mode) const;
  // Returns when the longest holder that conflicts with `mode` should be decided, or Time::max().
  Time get_first_expected_release(LockMode mode) const;

  const DeltaSums& get_undecided_sums() const { return undecided_; }
  // True if `amount` keeps every one of `values` within the bounds of all delta holders.
  bool permits_amount(const Interval& values, int64_t amount);

  // Reserved amounts were answered provisionally before their pieces ran. They only delay provisional
  // answers.
  void reserve_amount(int64_t amount) { reserved_.add_amount(amount); }
  void release_amount(int64_t amount) { reserved_.remove_amount(amount); }
  const DeltaSums& get_reserved_sums() const { return reserved_; }

  void add_request(LockRequest& request, LockMode mode) { get_state(mode).requests.insert(request); }
  // Oldest first.
  const RequestQueue& get_requests(LockMode mode) const { return get_state(mode).requests; }

  // Keeps `waiter` until no holder conflicts with `mode`.
  void wait_for_release(Waiter& waiter, LockMode mode) { get_state(mode).waiters.push_back(waiter); }
  // Keeps `waiter` until the next change of the key's locks or value.
  void wait_for_change(Waiter& waiter) { change_waiters_.push_back(waiter); }
  // Records a change. Returns true if it is the first since take_waiters, and something waits.
  bool record_change();
  // Moves the waiters whose condition holds to `ready`.
  void take_waiters(WaiterList& ready);

 private:
  struct ModeState {
    HolderList holders;
    // At least as late as that of every holder.
    Time last_expected_release;
    RequestQueue requests;
    WaiterList waiters;
  };

  ModeState& get_state(LockMode mode) { return modes_[static_cast<size_t>(mode)]; }
  const ModeState& get_state(LockMode mode) const { return modes_[static_cast<size_t>(mode)]; }

  std::array<ModeState, kLockModes.size()> modes_;
  RangeIndex locked_ranges_;
  DeltaSums undecided_;
  // At least as strict as Lock::permitted_values of every delta holder.
  Interval permitted_values_;
  DeltaSums reserved_;
  WaiterList change_waiters_;
  bool has_change_ = false;
};

}  // namespace tideline
