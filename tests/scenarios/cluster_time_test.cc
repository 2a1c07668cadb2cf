// The expression NodeKind::kNow.
#include "model/expression.h"
#include "scenarios/snapshot_reads.h"

namespace tideline::sim {
namespace {

using ClusterTime = SnapshotReads;

TEST_F(ClusterTime, ExpiryThatAReadHasSeenSurvivesAFailoverAndSlowerClocks) {
  const auto expiry =
      static_cast<int64_t>(commit_write(kTokyo, {make_put(tokyo_wallet_, 1)})) + Duration(1h).count();
  const std::string condition = encode(Expression{
      ExpressionRole::kCondition, {{NodeKind::kNow}, {NodeKind::kConstant, expiry}, {NodeKind::kLess}}});
  const Operation check{
      .kind = OperationKind::kCheckCondition, .partition = tokyo_wallet_.partition, .expressions = condition};
  EXPECT_EQ(execute_request(kTokyo, {check}), "committed");
  set_wall_clock_offsets(2h);
  EXPECT_THAT(execute_request(kTokyo, {check}), StartsWith("rejected"));
  isolate_node(kTokyo);
  set_wall_clock_offsets(0h);
  EXPECT_THAT(execute_request(kOregon, {make_put(oregon_wallet_, 2), check}), StartsWith("rejected"));
}

}  // namespace
}  // namespace tideline::sim
