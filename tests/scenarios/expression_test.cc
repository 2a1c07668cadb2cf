// Operations that are computed from earlier gets.
#include "model/expression.h"

#include "scenarios/scenario.h"

namespace tideline::sim {
namespace {

using enum NodeKind;
using Role = ExpressionRole;

Operation add_expression(Operation operation, const Expression& expression) {
  operation.expressions = intern_string(std::string(operation.expressions) + encode(expression));
  return operation;
}

class Expressions : public Scenario {
 protected:
  // Pays the amount of the hold at `hold_` to Tokyo, and removes the hold.
  Operations make_capture() const {
    return {make_get(hold_), make_delete(hold_),
            add_expression(make_add(tokyo_wallet_, 0), {Role::kAmount, {{kValue, 0}}})};
  }

  const Key hold_ = virginia_wallet_.with_item("hold-1");
  const Key limit_ = virginia_wallet_.with_item("limit");
  const Key spent_ = virginia_wallet_.with_item("spent");
};

TEST_F(Expressions, StoredLimitBoundsAnAdd) {
  ASSERT_EQ(execute_request(kVirginia, {make_put(limit_, 50)}), "committed");
  const Operations payment = {make_get(limit_),
                              add_expression(make_add(spent_, 30), {Role::kMax, {{kValue, 0}}}),
                              make_debit(virginia_wallet_, 30), make_add(tokyo_wallet_, 30)};
  EXPECT_EQ(execute_request(kVirginia, payment), "committed 50");
  EXPECT_EQ(execute_request(kVirginia, payment), "rejected above_max at 1");
  EXPECT_EQ(read_values({spent_, virginia_wallet_, tokyo_wallet_}), "30 70 130");
}

TEST_F(Expressions, CaptureAcrossRegionsTakesOneRoundTrip) {
  const SendHandle transfer =
      submit_transaction(kVirginia, make_transfer(virginia_wallet_, tokyo_wallet_, 1));
  ASSERT_EQ(execute_request(kVirginia, {make_put(hold_, 25)}), "committed");
  ASSERT_EQ(await_answer(transfer), "committed");
  const SendHandle capture = submit_transaction(kVirginia, make_capture());
  EXPECT_EQ(await_answer(capture), "committed 25");
  EXPECT_LT(capture->provisional.value().latency, 10ms);
  EXPECT_LT(capture->final->latency, transfer->final->latency + 10ms);
  EXPECT_EQ(read_values({hold_, tokyo_wallet_}), "absent 126");
}

TEST_F(Expressions, HoldIsCapturedOnceThroughAnyGateway) {
  ASSERT_EQ(execute_request(kVirginia, {make_put(hold_, 25)}), "committed");
  const auto captures =
      run_sends(kSiteCount, 0ms, [&](int site) { return submit_transaction(site, make_capture()); });
  const std::vector<std::string> answers = await_answers(captures);
  EXPECT_EQ(std::ranges::count(answers, "committed 25"), 1);
  EXPECT_EQ(std::ranges::count(answers, "rejected missing_key at 2"), kSiteCount - 1);
  for (const SendHandle& capture : captures)
    EXPECT_EQ(get_provisional_answer(capture), get_final_answer(capture));
  EXPECT_EQ(read_values({tokyo_wallet_}), "125");
}

TEST_F(Expressions, SweepOfABusyAccountConservesTheMoney) {
  const Operations sweep = {make_add(oregon_wallet_, 0), make_get(tokyo_wallet_), make_put(tokyo_wallet_, 0),
                            add_expression(make_add(oregon_wallet_, 0), {Role::kAmount, {{kValue, 1}}})};
  const auto sends = run_sends(90, 10ms, [&](int index) {
    return index % 10 == 9 ? submit_transaction(kOregon, sweep)
                           : submit_transaction(kVirginia, make_transfer(virginia_wallet_, tokyo_wallet_, 1));
  });
  EXPECT_THAT(await_answers(sends), Each(StartsWith("committed")));
  ASSERT_THAT(execute_request(kOregon, sweep), StartsWith("committed"));
  EXPECT_EQ(read_values({virginia_wallet_, tokyo_wallet_, oregon_wallet_}), "19 0 281");
}

TEST_F(Expressions, GuardSkipsAWriteAndConditionRejects) {
  const Expression is_above_100{Role::kGuard, {{kConstant, 100}, {kValue, 0}, {kLess}}};
  const Operations top_up = {make_get(virginia_wallet_),
                             add_expression(make_add(tokyo_wallet_, 5), is_above_100)};
  const Operations check = {
      make_get(virginia_wallet_),
      add_expression(make_operation(OperationKind::kCheckCondition, tokyo_wallet_.with_item("")),
                     {Role::kCondition, is_above_100.nodes})};
  EXPECT_EQ(execute_request(kTokyo, top_up), "committed 100");
  EXPECT_EQ(execute_request(kTokyo, check), "rejected check_failed at 1");
  ASSERT_EQ(execute_request(kVirginia, {make_add(virginia_wallet_, 1)}), "committed");
  EXPECT_EQ(execute_request(kTokyo, top_up), "committed 101");
  EXPECT_EQ(execute_request(kTokyo, check), "committed 101");
  EXPECT_EQ(read_values({tokyo_wallet_}), "105");
}

TEST_F(Expressions, FailedExpressionRejectsTheWholeTransaction) {
  const auto execute = [&](const decltype(Expression::nodes)& nodes) {
    return execute_request(kVirginia, {make_get(virginia_wallet_), make_add(virginia_wallet_, 1),
                                       add_expression(make_add(tokyo_wallet_, 0), {Role::kAmount, nodes})});
  };
  EXPECT_EQ(execute({{kValue, 0}, {kConstant, 1}, {kConstant, 0}, {kMultiplyDivide}}),
            "rejected division_by_zero at 2");
  EXPECT_EQ(execute({{kValue, 0}, {kConstant, INT64_MAX}, {kAdd}}), "rejected overflow at 2");
  EXPECT_EQ(read_values({virginia_wallet_, tokyo_wallet_}), "100 100");
}

}  // namespace
}  // namespace tideline::sim
