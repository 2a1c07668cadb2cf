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

class UnindexedRequest : public testing::Test, protected TestExecutor {
 protected:
  // Its unconfirmed write keeps the partition in use.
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
