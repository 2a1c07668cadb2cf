#include "protocol/execution/key_locks.h"

#include <gtest/gtest.h>

namespace tideline {
namespace {

Time make_time(int milliseconds) { return Time() + std::chrono::milliseconds(milliseconds); }

TEST(KeyLocks, OnlyReadsWithReadsAndDeltasWithDeltasAreCompatible) {
  const LockOwner owner;
  for (const LockMode held : kLockModes) {
    KeyLocks locks;
    Lock lock{.owner = &owner, .mode = held};
    locks.add_holder(lock);
    for (const LockMode requested : kLockModes)
      EXPECT_EQ(locks.is_locked_against(requested), held != requested || held == LockMode::kWrite);
    locks.remove_holder(lock);
    EXPECT_FALSE(locks.is_locked_against(LockMode::kWrite));
  }
}

TEST(KeyLocksDeathTest, ConflictingHolderStopsTheProcess) {
  const LockOwner reader;
  const LockOwner writer;
  KeyLocks locks;
  Lock read_lock{.owner = &reader, .mode = LockMode::kRead};
  Lock write_lock{.owner = &writer, .mode = LockMode::kWrite};
  locks.add_holder(read_lock);
  EXPECT_DEATH(locks.add_holder(write_lock), "are_conflicting");
}

TEST(KeyLocks, OlderTransactionAndLaterAttemptOfTheSameAgeOutrankAHolder) {
  const LockOwner owners[] = {{{100, {0, 1, 5}}}, {{200, {0, 1, 6}}}};
  KeyLocks locks;
  Lock first{.owner = &owners[0], .mode = LockMode::kDelta};
  Lock second{.owner = &owners[1], .mode = LockMode::kDelta};
  locks.add_holder(second);
  locks.add_holder(first);
  EXPECT_TRUE(locks.outranks_holders({99, {0, 1, 1}}, LockMode::kRead));
  EXPECT_TRUE(locks.outranks_holders({100, {0, 1, 7}}, LockMode::kRead));
  EXPECT_FALSE(locks.outranks_holders({100, {0, 1, 4}}, LockMode::kRead));
  EXPECT_FALSE(locks.outranks_holders({150, {0, 1, 7}}, LockMode::kRead));
  EXPECT_TRUE(locks.outranks_holders({300, {0, 1, 7}}, LockMode::kDelta));
}

TEST(KeyLocks, ExpectedReleasesCoverOnlyConflictingHolders) {
  const LockOwner owners[] = {{.expected_release = make_time(70)}, {.expected_release = make_time(220)}};
  KeyLocks locks;
  Lock early{.owner = &owners[0]};
  Lock late{.owner = &owners[1]};
  locks.add_holder(early);
  locks.add_holder(late);
  EXPECT_EQ(locks.get_first_expected_release(LockMode::kDelta), make_time(70));
  EXPECT_EQ(locks.get_last_expected_release(LockMode::kDelta), make_time(220));
  EXPECT_EQ(locks.get_first_expected_release(LockMode::kRead), Time::max());
  EXPECT_EQ(locks.get_last_expected_release(LockMode::kRead), Time::min());
  locks.remove_holder(early);
  locks.remove_holder(late);
  locks.add_holder(early);
  EXPECT_EQ(locks.get_last_expected_release(LockMode::kDelta), make_time(70));
}

TEST(KeyLocks, BoundOfADeltaHolderEndsWithItsLock) {
  const LockOwner owner;
  KeyLocks locks;
  Lock credit{.owner = &owner, .mode = LockMode::kDelta, .amount = 5};
  Lock debit{.owner = &owner, .mode = LockMode::kDelta, .amount = -30, .permitted_values = {.low = 0}};
  locks.add_holder(credit);
  locks.add_holder(debit);
  EXPECT_TRUE(locks.get_undecided_sums().positive == 5 && locks.get_undecided_sums().negative == -30);
  EXPECT_TRUE(locks.permits_amount({70, 105}, -70));
  EXPECT_FALSE(locks.permits_amount({70, 105}, -71));
  locks.remove_holder(debit);
  EXPECT_TRUE(locks.permits_amount({100, 105}, -1000));
}

TEST(KeyLocks, ChangeWakesAReleaseWaiterOnlyWithoutConflictingHolders) {
  const LockOwner owner;
  KeyLocks locks;
  Lock first{.owner = &owner};
  Lock second{.owner = &owner};
  locks.add_holder(first);
  locks.add_holder(second);
  EXPECT_FALSE(locks.record_change());
  Waiter release_waiter;
  Waiter change_waiter;
  locks.wait_for_release(release_waiter, LockMode::kWrite);
  locks.wait_for_change(change_waiter);
  for (const auto& [lock, expected] : {std::pair(&first, &change_waiter), {&second, &release_waiter}}) {
    locks.remove_holder(*lock);
    EXPECT_TRUE(locks.record_change());
    EXPECT_FALSE(locks.record_change());
    WaiterList ready;
    locks.take_waiters(ready);
    ASSERT_EQ(ready.size(), 1);
    EXPECT_EQ(&ready.front(), expected);
  }
}

TEST(KeyLocks, RequestsAreOrderedByAgeUntilTheyAreDestroyed) {
  KeyLocks locks;
  LockRequest younger{.start_timestamp = 9};
  locks.add_request(younger, LockMode::kRead);
  {
    LockRequest older{.start_timestamp = 4};
    locks.add_request(older, LockMode::kRead);
    EXPECT_EQ(locks.get_requests(LockMode::kRead).begin()->start_timestamp, 4);
    EXPECT_TRUE(locks.get_requests(LockMode::kWrite).empty());
  }
  EXPECT_EQ(locks.get_requests(LockMode::kRead).begin()->start_timestamp, 9);
}

}  // namespace
}  // namespace tideline
