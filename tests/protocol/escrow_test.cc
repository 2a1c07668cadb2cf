#include "protocol/execution/escrow.h"

#include <gtest/gtest.h>

#include <list>
#include <random>
#include <set>

#include "protocol/test_write.h"

namespace tideline {
namespace {

std::string describe_result(const EscrowResult& result) {
  if (result.is_undecided) return "waits";
  return std::string(result.reject_reason == RejectReason::kNone ? "passes" : "fails") +
         (result.depends_on_deltas ? " and depends" : "");
}

Operation make_debit(int64_t amount) {
  return {.kind = OperationKind::kAdd, .amount = -amount, .has_min = true};
}

struct Account {
  explicit Account(Value base) { key.versions.set_base(base); }
  explicit Account(int64_t balance) : Account(Value::make_integer(balance)) {}

  // The key has no overlay that could account for the memory of its locks.
  KeyLocks& find_or_create_locks() {
    if (key.locks == nullptr) key.locks = std::make_unique<KeyLocks>();
    return *key.locks;
  }
  void add_unconfirmed_delta(int64_t amount) {
    key.versions.append_write(writes.emplace_back(writes.size() + 1, Value::make_integer(amount), true));
  }
  void add_undecided_delta(int64_t amount, Interval permitted_values = {}) {
    find_or_create_locks().add_holder(locks.emplace_back(Lock{
        .owner = &owner, .mode = LockMode::kDelta, .amount = amount, .permitted_values = permitted_values}));
  }
  EscrowResult test_add(const Operation& add) const {
    return test_bounds(key, add, get_allowed_values(add, 0));
  }

  Key key;
  LockOwner owner;
  std::list<TestWrite> writes;
  std::list<Lock> locks;
};

TEST(Escrow, DebitDependsOrWaitsOnlyIfItsResultTurnsOnOtherDeltas) {
  Account account(100);
  account.add_unconfirmed_delta(50);
  account.add_undecided_delta(20);
  EXPECT_EQ(describe_result(account.test_add(make_debit(100))), "passes");
  EXPECT_EQ(describe_result(account.test_add(make_debit(101))), "passes and depends");
  EXPECT_EQ(describe_result(account.test_add(make_debit(150))), "passes and depends");
  EXPECT_EQ(describe_result(account.test_add(make_debit(151))), "waits");
  EXPECT_EQ(describe_result(account.test_add(make_debit(170))), "waits");
  EXPECT_EQ(describe_result(account.test_add(make_debit(171))), "fails");
}

TEST(Escrow, RejectionNamesTheBoundOrTheOverflow) {
  const auto get_reason = [](int64_t balance, Operation add) {
    return Account(balance).test_add(add).reject_reason;
  };
  EXPECT_EQ(get_reason(0, make_debit(1)), RejectReason::kBelowMin);
  EXPECT_EQ(get_reason(5, {.amount = 6, .has_max = true, .max = 10}), RejectReason::kAboveMax);
  EXPECT_EQ(get_reason(INT64_MAX, {.amount = 1}), RejectReason::kOverflow);
  EXPECT_EQ(get_reason(-1, {.amount = INT64_MIN}), RejectReason::kOverflow);
  EXPECT_EQ(get_reason(0, {.amount = INT64_MIN}), RejectReason::kNone);
}

TEST(Escrow, EarlierAddsOfThePieceShiftTheBound) {
  EXPECT_TRUE(get_allowed_values(make_debit(30), /*offset=*/10).low == 20);
}

TEST(Escrow, UnboundedAddRespectsTheBoundOfAnUndecidedHolder) {
  Account account(100);
  account.add_unconfirmed_delta(50);
  account.add_undecided_delta(-80, {.low = 0});
  EXPECT_EQ(describe_result(test_holders(account.key, -20)), "passes");
  EXPECT_EQ(describe_result(test_holders(account.key, -70)), "passes and depends");
  EXPECT_EQ(describe_result(test_holders(account.key, -71)), "waits");
  EXPECT_EQ(describe_result(test_holders(account.key, 1000)), "passes");
}

TEST(Escrow, ExistenceTurnsOnTheDeltasThatCreateTheKey) {
  EXPECT_EQ(describe_result(test_existence(Account(0).key)), "passes");
  Account account{Value()};
  EXPECT_EQ(test_existence(account.key).reject_reason, RejectReason::kMissingKey);
  account.add_undecided_delta(0);
  EXPECT_EQ(describe_result(test_existence(account.key)), "waits");
  account.add_unconfirmed_delta(0);
  EXPECT_EQ(describe_result(test_existence(account.key)), "passes and depends");
}

TEST(Escrow, ReservedAmountAffectsNoResult) {
  Account account(100);
  account.find_or_create_locks().reserve_amount(-60);
  EXPECT_TRUE(fits_reservations(account.key, get_allowed_values(make_debit(40), 0)));
  EXPECT_FALSE(fits_reservations(account.key, get_allowed_values(make_debit(41), 0)));
  EXPECT_EQ(describe_result(account.test_add(make_debit(100))), "passes");
}

TEST(Escrow, ResultHoldsForEveryOutcomeOfTheDeltasThatItDoesNotDependOn) {
  std::mt19937 random(1);
  const auto draw_amount = [&] { return static_cast<int64_t>(random() % 41) - 20; };
  const auto add_optional_amount = [](std::set<int64_t>& values, int64_t amount) {
    for (const int64_t value : std::set(values)) values.insert(value + amount);
  };
  std::set<std::string> seen_results;
  for (int round = 0; round < 5000; ++round) {
    Account account(0);
    // The key's values with any subset of the deltas, and with all unconfirmed ones.
    std::set<int64_t> possible_values{0};
    int64_t unconfirmed_sum = 0;
    for (size_t count = random() % 3; count > 0; --count) {
      const int64_t amount = draw_amount();
      account.add_unconfirmed_delta(amount);
      add_optional_amount(possible_values, amount);
      unconfirmed_sum += amount;
    }
    std::set<int64_t> expected_values{unconfirmed_sum};
    for (size_t count = random() % 3; count > 0; --count) {
      const int64_t amount = draw_amount();
      account.add_undecided_delta(amount);
      add_optional_amount(possible_values, amount);
      add_optional_amount(expected_values, amount);
    }
    const Operation add{.amount = draw_amount(), .has_min = true, .has_max = true, .min = -15, .max = 15};
    const EscrowResult result = account.test_add(add);
    seen_results.insert(describe_result(result));
    if (result.is_undecided) {
      ASSERT_GT(expected_values.size(), 1) << "round " << round;
      continue;
    }
    for (const int64_t value : result.depends_on_deltas ? expected_values : possible_values) {
      ASSERT_EQ(std::abs(value + add.amount) <= 15, result.reject_reason == RejectReason::kNone)
          << "round " << round;
    }
  }
  EXPECT_EQ(seen_results.size(), 5);
}

}  // namespace
}  // namespace tideline
