#include "protocol/session/peer_channel.h"

#include <gtest/gtest.h>

namespace tideline {
namespace {

Time make_time(int seconds) { return Time(std::chrono::seconds(seconds)); }

TEST(PeerChannel, ReplacedProcessIsChosenAgainOnlyByAReplyAndRepeatsNoFrame) {
  PeerChannel channel;
  channel.record_frame(1, make_time(1));
  EXPECT_TRUE(channel.accept_frame(1, {.sequence = 5}));
  channel.record_frame(2, make_time(3));
  EXPECT_TRUE(channel.accept_frame(2, {.sequence = 1}));

  channel.record_frame(1, make_time(4));
  channel.record_reply(1, /*sent_at=*/make_time(2), make_time(4));
  EXPECT_FALSE(channel.accept_frame(1, {.sequence = 6}));
  EXPECT_EQ(channel.make_header(Lane::kReplication).receiver, 2);

  channel.record_reply(1, /*sent_at=*/make_time(4), make_time(5));
  EXPECT_FALSE(channel.accept_frame(1, {.sequence = 5}));
  EXPECT_TRUE(channel.accept_frame(1, {.sequence = 6}));
  EXPECT_EQ(channel.make_header(Lane::kReplication).receiver, 1);
}

}  // namespace
}  // namespace tideline
