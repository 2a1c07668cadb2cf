// A key whose writes are all skipped by their guards is only read.
#include <gtest/gtest.h>

#include "model/expression.h"
#include "protocol/test_executor.h"

namespace tideline {
namespace {

std::vector<EffectKind> list_effect_kinds(const EffectList& effects) {
  std::vector<EffectKind> kinds;
  EXPECT_TRUE(visit_effects(effects, [&](const Effect& effect, uint64_t) { kinds.push_back(effect.kind); }));
  return kinds;
}

TEST(SkippedWrite, LogsNoValueAndKeepsTheReadLock) {
  TestExecutor test;
  test.store_integer("document", 7);
  const std::string guard = encode(Expression{ExpressionRole::kGuard, {{NodeKind::kConstant, 0}}});
  Operation skipped_delete = make_operation(OperationKind::kDelete, "document");
  skipped_delete.expressions = guard;
  PieceState& prepared = test.run_piece({make_get("document"), skipped_delete}, {.takes_locks = true});
  EXPECT_EQ(list_effect_kinds(prepared.effects), std::vector{EffectKind::kRead});
  const PieceState& writer = test.run_piece({make_put("document", 8)});
  EXPECT_EQ(writer.summary, "waiting");
  test.commit_piece(prepared);
  EXPECT_EQ(test.run_piece({make_get("document")}).summary, "passed 0:8");
}

}  // namespace
}  // namespace tideline
