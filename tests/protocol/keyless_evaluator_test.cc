// The paths that spare a transaction its keys: the keyless evaluation, and unindexed request rows.
#include <fmt/core.h>

#include "base/random.h"
#include "protocol/test_executor.h"

namespace tideline {
namespace {

Operation draw_operation(Random& random) {
  // The last item is long enough for a stamped put to create it.
  const auto item = random.draw_element<std::string_view>({"a", "b", "c", "d", "e", "f0123456789abcdefg"});
  const auto integer = random.draw_element<int64_t>({0, 1, -1, 5, -5, INT64_MAX, INT64_MIN});
  const Value value = random.draw_chance(80) ? Value::make_integer(integer) : Value::make_bytes("text");
  using enum OperationKind;
  const OperationKind kind = random.draw_element({kGet, kPut, kDelete, kAppend, kAdd, kAdd, kAdd, kStampedPut,
                                                  kCheckEquals, kCheckExists, kCheckAbsent});
  Operation operation = make_operation(kind, item);
  if (operation.has_value()) operation.value = kind == kAppend ? Value::make_bytes("x") : value;
  if (kind != kAdd) return operation;
  operation.amount = integer;
  operation.must_exist = random.draw_chance(30);
  operation.has_min = random.draw_chance(30);
  operation.has_max = random.draw_chance(30);
  operation.max = operation.has_max ? 5 : 0;
  return operation;
}

TEST(KeylessEvaluator, AgreesWithTheGeneralEvaluation) {
  TestExecutor keyless;
  TestExecutor general;
  // A piece that must load a row always gets its keys.
  general.store.has_cache = false;
  Random random(1);
  int keyless_count = 0;
  for (int index = 0; index < 3000; ++index) {
    Operations operations(random.draw_integer(1, 4));
    for (Operation& operation : operations) operation = draw_operation(random);
    const std::string id = fmt::format("id-{}", random.draw_chance(90) ? index : index / 2);
    const bool is_write = std::ranges::any_of(operations, &Operation::is_write);
    const PieceOptions options{.request_id = is_write ? std::string_view(id) : "",
                               .takes_locks = random.draw_chance(50)};
    PieceState& actual = keyless.run_piece(operations, options);
    PieceState& expected = general.run_piece(operations, options);
    ASSERT_EQ(actual.summary, expected.summary) << "piece " << index;
    ASSERT_EQ(actual.effect_hash, expected.effect_hash) << "piece " << index;
    ASSERT_TRUE(expected.had_keys);
    keyless_count += actual.had_keys ? 0 : 1;
    if (actual.locks.has_value()) {
      keyless.commit_piece(actual);
      general.commit_piece(expected);
    }
    if (!random.draw_chance(80)) continue;
    keyless.apply_epoch();
    general.apply_epoch();
  }
  EXPECT_GT(keyless_count, 500);
  const Operations scan{make_scan("", "")};
  EXPECT_EQ(keyless.run_piece(scan).summary, general.run_piece(scan).summary);
}

// Runs each step on an executor that defers keys, and on one that always has them.
class DeferredPeers : public testing::Test {
 protected:
  DeferredPeers() {
    // This lock keeps a key in the partition.
    general_.run_piece({make_get("unused")}, {.takes_locks = true});
    run_on_both([](TestExecutor& executor) {
      for (const std::string_view item : {"a", "b"}) executor.store_integer(item, 20);
    });
  }

  void run_on_both(const auto& step) {
    step(keyless_);
    step(general_);
  }

  Operation draw_add(std::string_view item) {
    Operation add = make_add(item, random_.draw_integer(-6, 6));
    add.must_exist = random_.draw_chance(50);
    add.has_min = add.amount < 0;
    add.has_max = add.amount > 0;
    add.max = add.has_max ? 40 : 0;
    return add;
  }

  DependencyVector draw_dependencies() {
    return random_.draw_chance(60) ? make_dependencies({{1, term_, last_index_ += 1}}) : DependencyVector();
  }

  void start_piece() {
    Operations operations{
        draw_add(random_.draw_element<std::string_view>({"a", "a", "a", "a", "a", "b", "b", "c"}))};
    if (random_.draw_chance(20) && operations[0].item != "b") operations.push_back(draw_add("b"));
    if (random_.draw_chance(50))
      operations.push_back(make_operation(OperationKind::kStampedPut, "history/", Value::make_integer(1)));
    const std::string id = fmt::format("id-{}", id_count_ += random_.draw_chance(97) ? 1 : 0);
    const PieceOptions options{
        .request_id = id, .takes_locks = random_.draw_chance(50), .dependencies = draw_dependencies()};
    pieces_.emplace_back(&keyless_.run_piece(operations, options), &general_.run_piece(operations, options));
    const bool has_peers = std::exchange(has_pending_piece_, true);
    peer_count_ += has_peers && !pieces_.back().first->had_keys ? 1 : 0;
  }

  void decide_pieces(int percent) {
    for (const auto& [actual, expected] : pieces_) {
      ASSERT_EQ(actual->locks.has_value(), expected->locks.has_value());
      if (!actual->locks.has_value() || !random_.draw_chance(percent)) continue;
      if (random_.draw_chance(25)) {
        keyless_.abort_piece(*actual);
        general_.abort_piece(*expected);
      } else {
        const DependencyVector dependencies = draw_dependencies();
        keyless_.commit_piece(*actual, dependencies);
        general_.commit_piece(*expected, dependencies);
      }
    }
  }

  // Confirms the writes up to `index`, and rolls the later ones back.
  void settle_writes(EpochIndex index) {
    cuts_.push_back({term_++, index});
    run_on_both([&](TestExecutor& executor) {
      executor.services.tracker.record_cut_table(1, {term_, cuts_}, true);
      executor.run_until_idle();
    });
    last_index_ = index;
  }

  void apply_epoch() {
    run_on_both([](TestExecutor& executor) { executor.apply_epoch(); });
  }

  TestExecutor keyless_;
  TestExecutor general_;
  Random random_{2};
  std::vector<std::pair<PieceState*, PieceState*>> pieces_;
  std::vector<Cut> cuts_;
  Term term_ = 1;
  EpochIndex last_index_ = 0;
  int id_count_ = 0;
  bool has_pending_piece_ = false;
  int peer_count_ = 0;
};

TEST_F(DeferredPeers, AgreeWithTheGeneralEvaluation) {
  for (int round = 0; round < 2000; ++round) {
    for (int step = random_.draw_integer(1, 6); step > 0; --step) {
      const EpochIndex first_index = ++last_index_;
      for (int count = random_.draw_integer(1, 2); count > 0; --count) start_piece();
      ASSERT_NO_FATAL_FAILURE(decide_pieces(40));
      if (random_.draw_chance(40))
        settle_writes(first_index + random_.draw_index(last_index_ - first_index + 1));
      if (random_.draw_chance(30)) apply_epoch();
    }
    // Each pass lets at least one waiting piece run.
    for (size_t pass = 0; pass < pieces_.size(); ++pass) ASSERT_NO_FATAL_FAILURE(decide_pieces(100));
    settle_writes(++last_index_);
    apply_epoch();
    for (const auto& [actual, expected] : std::exchange(pieces_, {})) {
      ASSERT_EQ(actual->summary, expected->summary) << "round " << round;
      ASSERT_EQ(actual->dependencies, expected->dependencies) << "round " << round;
    }
    const Operations reads{make_get("a"), make_get("b"), make_get("c")};
    ASSERT_EQ(keyless_.run_piece(reads).summary, general_.run_piece(reads).summary) << "round " << round;
    has_pending_piece_ = false;
  }
  EXPECT_GT(peer_count_, 2500);
}

class UnindexedRequest : public testing::Test, protected TestExecutor {
 protected:
  // Its unconfirmed write creates the item, so the later adds need keys.
  void SetUp() override { run_piece({make_add("a", 1)}, {.dependencies = make_dependencies({{2, 1, 1}})}); }

  const Operations credit_{make_add("a", 10)};
};

TEST_F(UnindexedRequest, StopsAResendAtEachStageOfItsWrite) {
  for (const int stage_count : {0, 1, 2}) {
    const std::string id = fmt::format("id-{}", stage_count);
    const Position vote{1, 1, static_cast<EpochIndex>(stage_count + 1)};
    ASSERT_EQ(run_piece(credit_, {.request_id = id, .dependencies = make_dependencies({vote})}).summary,
              "passed");
    if (stage_count >= 1) services.tracker.record_watermark(vote);
    run_until_idle();
    if (stage_count >= 2) apply_epoch();
    const PieceState& resend = run_piece(credit_, {.request_id = id});
    EXPECT_EQ(resend.summary, "stored");
    EXPECT_EQ(resend.dependencies, (std::array{"0:1:1 1:1:1", "0:1:1", ""}[stage_count]));
  }
  EXPECT_EQ(run_piece({make_get("a")}).summary, "passed 0:31");
}

TEST_F(UnindexedRequest, IsFreeAfterARollback) {
  run_piece(credit_, {.request_id = "id", .dependencies = make_dependencies({{1, 1, 6}})});
  services.tracker.record_cut_table(1, {2, {{1, 5}}}, true);
  run_until_idle();
  EXPECT_EQ(run_piece(credit_, {.request_id = "id"}).summary, "passed");
  EXPECT_EQ(run_piece({make_get("a")}).summary, "passed 0:11");
}

TEST_F(UnindexedRequest, IsFoundByAPieceThatHasWaitedSinceItWasAbsent) {
  PieceState& holder = run_piece({make_put("b", 1)}, {.takes_locks = true});
  const PieceState& waiter = run_piece({make_put("b", 2)}, {.request_id = "id"});
  ASSERT_EQ(waiter.summary, "waiting");
  ASSERT_EQ(run_piece(credit_, {.request_id = "id"}).summary, "passed");
  abort_piece(holder);
  EXPECT_EQ(waiter.summary, "id conflict");
}

}  // namespace
}  // namespace tideline
