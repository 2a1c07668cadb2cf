#include "protocol/messaging/packet_router.h"

#include <gmock/gmock.h>

#include <deque>
#include <random>

#include "protocol/messages/commit.h"
#include "protocol/messages/durability.h"

namespace tideline {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;

constexpr size_t kWorkerCount = 3;
constexpr NodeId kPeer = 1;
constexpr NodeId kOtherPeer = 2;

template <typename Message>
std::string encode_message(const Message& message, uint16_t target = 0,
                           ClusterVersion version = kNewestClusterVersion) {
  std::string packet;
  append_delimited(packet, Envelope{get_message_type<Message>(), target, version}, message);
  return packet;
}

std::string encode_publication(const Position& position, VoterSlot slot) {
  return encode_message(Publications{{{position, slot}}});
}

std::vector<uint16_t> assign_workers() {
  std::vector<uint16_t> workers(kMaxShardCount);
  for (size_t shard = 0; shard < workers.size(); ++shard) workers[shard] = shard % kWorkerCount;
  return workers;
}

class PacketRouterTest : public testing::Test {
 protected:
  // Routes one batch, whose packets alternate between the two peers.
  void route_packets(const std::vector<std::string>& packets) {
    std::vector<ReceivedPacket> received;
    for (const std::string& packet : packets)
      received.push_back({received.size() % 2 == 0 ? kPeer : kOtherPeer, packets_.emplace_back(packet)});
    routed_ = router_.route_packets(received);
  }

  std::vector<std::pair<NodeId, std::string>> get_packets(size_t worker_index) const {
    std::vector<std::pair<NodeId, std::string>> packets;
    for (const auto& [sender, bytes] : routed_.get_input(worker_index).packets)
      packets.emplace_back(sender, bytes);
    return packets;
  }

  // Returns the shard and the index of each.
  std::vector<std::pair<int, EpochIndex>> get_watermarks() const {
    std::vector<std::pair<int, EpochIndex>> watermarks;
    for (const Position& position : routed_.get_input(0).watermarks)
      watermarks.emplace_back(position.shard, position.index);
    return watermarks;
  }

  std::deque<std::string> packets_;
  PacketRouter router_{assign_workers(), kWorkerCount};
  RoutedPackets routed_;
};

TEST_F(PacketRouterTest, EachWorkerGetsItsMessagesAndTheBroadcastsInOrder) {
  const std::string first = encode_message(Submit{.transaction = "first"}, 3);
  const std::string second = encode_message(Submit{.transaction = "second"}, 0);
  const std::string report = encode_message(Report{.send_id = 7}, 1);
  const std::string broadcast = encode_message(PublicationDemand());
  route_packets({first + report + broadcast + second, first});
  EXPECT_THAT(get_packets(0),
              ElementsAre(Pair(kPeer, first), Pair(kPeer, broadcast + second), Pair(kOtherPeer, first)));
  EXPECT_THAT(get_packets(1), ElementsAre(Pair(kPeer, report + broadcast)));
  EXPECT_THAT(get_packets(2), ElementsAre(Pair(kPeer, broadcast)));
}

TEST_F(PacketRouterTest, MessageForNoWorkerIsDropped) {
  route_packets({encode_message(Report(), kWorkerCount) + encode_message(Submit(), kMaxShardCount)});
  for (size_t index = 0; index < kWorkerCount; ++index) EXPECT_TRUE(routed_.get_input(index).is_empty());
}

TEST_F(PacketRouterTest, EveryWorkerGetsWhatIsMalformed) {
  const std::string packet = encode_publication({0, 1, 1}, kVoterCount) +
                             encode_publication({kMaxShardCount, 1, 1}, 0) +
                             encode_message(StampAnnouncement{5}, 0, kNewestClusterVersion + 1) + "\x7F cut";
  route_packets({packet});
  for (size_t index = 0; index < kWorkerCount; ++index) {
    EXPECT_THAT(get_packets(index), ElementsAre(Pair(kPeer, packet)));
    EXPECT_THAT(routed_.get_input(index).publications, IsEmpty());
    EXPECT_EQ(routed_.get_input(index).stamp_clock, 0);
  }
}

TEST_F(PacketRouterTest, OwnerGetsPublicationsAndAllGetTheHighestWatermark) {
  route_packets({encode_publication({1, 2, 9}, 0)});
  EXPECT_TRUE(routed_.get_input(0).is_empty());
  EXPECT_EQ(routed_.get_input(1).publications.size(), 1);
  route_packets({encode_publication({1, 2, 7}, 1), encode_publication({1, 2, 8}, 2)});
  EXPECT_THAT(get_watermarks(), ElementsAre(Pair(1, 8)));
  EXPECT_THAT(routed_.get_input(0).publications, IsEmpty());
  route_packets({encode_publication({1, 2, 8}, 1)});
  EXPECT_THAT(get_watermarks(), IsEmpty());
}

TEST_F(PacketRouterTest, RepeatedPublicationRepeatsTheWatermarkAndTheStamp) {
  route_packets({encode_message(StampAnnouncement{50}) + encode_publication({1, 2, 9}, 0),
                 encode_message(StampAnnouncement{40}) + encode_publication({1, 2, 7}, 1)});
  EXPECT_EQ(routed_.get_input(2).stamp_clock, 50);
  route_packets({encode_publication({1, 2, 9}, 0)});
  EXPECT_THAT(get_watermarks(), ElementsAre(Pair(1, 7)));
  EXPECT_EQ(routed_.get_input(2).stamp_clock, 50);
}

TEST_F(PacketRouterTest, WatermarksAgreeWithATrackerThatGetsAllPublications) {
  constexpr size_t kShardCount = 4;
  DurabilityTracker expected(kShardCount);
  DurabilityTracker actual(kShardCount);
  std::mt19937 random(1);
  for (uint32_t step = 0; step < 2000; ++step) {
    Publications publications;
    for (size_t count = random() % 6; count > 0; --count) {
      const Position position{static_cast<ShardId>(random() % kShardCount),
                              static_cast<Term>(1 + (step + random() % 20) / 100), 1 + step + random() % 9};
      const auto slot = static_cast<VoterSlot>(random() % kVoterCount);
      publications.entries.push_back({position, slot});
      expected.record_publication(slot, position);
    }
    route_packets({encode_message(publications)});
    actual.record_watermarks(routed_.get_input(0).watermarks, kShardCount);
    for (ShardId shard = 0; shard < kShardCount; ++shard)
      ASSERT_EQ(actual.get_durable_end(shard), expected.get_durable_end(shard)) << "at step " << step;
  }
}

}  // namespace
}  // namespace tideline
