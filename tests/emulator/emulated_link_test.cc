#include "emulator/emulated_link.h"

#include <gtest/gtest.h>

namespace tideline::emulator {
namespace {

using namespace std::chrono_literals;

constexpr Time kStart{1000s};

class EmulatedLinkTest : public testing::Test {
 protected:
  void add_datagrams(size_t count, Time time) {
    link_.add_batch({{}, std::string(count * 1000, 'x'), 1000}, time);
  }

  size_t take_datagrams(Time time) {
    size_t byte_count = 0;
    while (link_.get_next_delivery_time() <= time) byte_count += link_.take_batch().bytes.size();
    return byte_count / 1000;
  }

  EmulatedLink link_{1};
};

TEST_F(EmulatedLinkTest, JitterSpansItsRangeAboveDelay) {
  link_.set_conditions({.delay = 50ms, .jitter = 10ms});
  size_t early_count = 0;
  for (Time time = kStart; time < kStart + 1000s; time += 1s) {
    add_datagrams(1, time);
    ASSERT_EQ(take_datagrams(time + 50ms - 1us), 0);
    early_count += take_datagrams(time + 55ms);
    take_datagrams(time + 60ms);
    ASSERT_EQ(link_.get_next_delivery_time(), Time::max());
  }
  EXPECT_NEAR(early_count, 500, 80);
}

TEST_F(EmulatedLinkTest, LossAppliesToEachDatagramOfBatch) {
  link_.set_conditions({.loss_probability = 0.1});
  size_t delivered_count = 0;
  for (int batch = 0; batch < 200; ++batch) {
    add_datagrams(50, kStart);
    const size_t count = take_datagrams(kStart);
    ASSERT_GT(count, 30);
    delivered_count += count;
  }
  EXPECT_NEAR(delivered_count, 9000, 150);
}

TEST_F(EmulatedLinkTest, BandwidthLimitSpreadsDatagramsAndDropsOverflow) {
  link_.set_conditions({.delay = 5ms, .bytes_per_second = 1'000'000});
  for (int batch = 0; batch < 10; ++batch) add_datagrams(50, kStart);
  EXPECT_EQ(take_datagrams(kStart + 25ms), 20);
  EXPECT_EQ(take_datagrams(kStart + 10s), 81);
}

TEST_F(EmulatedLinkTest, BlockingDropsDatagramsInFlight) {
  link_.set_conditions({.delay = 50ms});
  add_datagrams(3, kStart);
  link_.set_conditions({.is_blocked = true});
  add_datagrams(5, kStart);
  link_.set_conditions({});
  add_datagrams(1, kStart);
  EXPECT_EQ(take_datagrams(kStart + 1s), 1);
}

TEST(LinkConditionsTest, CombinesRulesThatSelectLink) {
  const EmulatedNode east1{"east1", "east"};
  const EmulatedNode east2{"east2", "east"};
  const EmulatedNode west1{"west1", "west"};
  const std::vector<LinkRule> rules{
      {.is_wan_only = true, .delay = 10ms, .loss_probability = 0.5, .bytes_per_second = 100},
      {.from = "east", .to = "west", .is_bidirectional = true, .delay = 5ms, .loss_probability = 0.5},
      {.from = "west1", .to = "east2", .bytes_per_second = 50, .is_blocked = true}};
  const LinkConditions conditions = combine_rules(rules, west1, east2);
  EXPECT_EQ(conditions.delay, 15ms);
  EXPECT_EQ(conditions.loss_probability, 0.75);
  EXPECT_EQ(conditions.bytes_per_second, 50);
  EXPECT_TRUE(conditions.is_blocked);
  EXPECT_FALSE(combine_rules(rules, east2, west1).is_blocked);
  EXPECT_FALSE(combine_rules(rules, west1, east1).is_blocked);
  EXPECT_EQ(combine_rules(rules, east1, east2).delay, 0ms);
}

}  // namespace
}  // namespace tideline::emulator
