// An id of one kind cannot stand for one of another.
#include "model/ids.h"

#include <gtest/gtest.h>

namespace tideline {
namespace {

template <typename Left, typename Right>
constexpr bool kCanMix = std::is_constructible_v<Left, Right> || requires(Left left, Right right) {
  left == right;
}
|| requires(Left left, Right right) { left < right; };

static_assert(kCanMix<NodeId, NodeId> && kCanMix<NodeId, size_t>);
static_assert(!kCanMix<NodeId, SiteId> && !kCanMix<SiteId, ShardId> && !kCanMix<ShardId, NodeId>);

TEST(DistinctIdTest, FormatsAndEncodesAsItsInteger) {
  EXPECT_EQ(fmt::format("{:04}", ShardId{300}), "0300");
  EXPECT_EQ(encode(ShardId{300}), encode(uint16_t{300}));
}

}  // namespace
}  // namespace tideline
