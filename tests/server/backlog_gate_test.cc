#include "server/frontend/backlog_gate.h"

#include <gtest/gtest.h>

namespace tideline {
namespace {

using namespace std::chrono_literals;

TEST(BacklogGateTest, LetsABurstPassAndKeepsTheQueueShortDuringAnOverload) {
  const ServerLimits limits;
  BacklogGate gate;
  // Offers a send at `now` to a queue whose oldest send has waited for `delay`.
  const auto admit_send = [&](Duration now, Duration delay, size_t queued_bytes = size_t{1} << 20) {
    SendQueue queue;
    queue.push_batch({.arrival = Time(now - delay), .sends = std::string(queued_bytes, 'x')});
    return gate.admit_send(queue, limits, Time(now));
  };
  EXPECT_TRUE(admit_send(1000ms, 90ms));
  EXPECT_TRUE(admit_send(1010ms, 900ms, 1000));
  EXPECT_FALSE(admit_send(1020ms, 110ms));
  EXPECT_FALSE(admit_send(1060ms, 10ms));
  EXPECT_TRUE(admit_send(1070ms, 4ms));
  EXPECT_FALSE(admit_send(1100ms, 10ms));
  EXPECT_TRUE(admit_send(1160ms, 90ms));
}

}  // namespace
}  // namespace tideline
