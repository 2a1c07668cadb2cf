#include "protocol/durability/publisher.h"

#include <gmock/gmock.h>

#include <map>

#include "protocol/messages/commit.h"

namespace tideline {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;

// Node 0 of five. Nodes 1 and 2 have the other copies of both shards.
class PublisherTest : public testing::Test, private WorkerHost {
 protected:
  static constexpr size_t kNodeCount = 5;

  PublisherTest() { set_disconnected_node(kNoNode); }

  void set_disconnected_node(NodeId node) {
    std::vector<LinkState> links(kNodeCount, {.is_connected = true});
    if (node != kNoNode) links[node].is_connected = false;
    cluster_view_.set_links(links);
  }
  void publish_position(ShardId shard, EpochIndex index) {
    publisher_.publish_positions({.entries = {{{shard, 1, index}}}});
  }

  // Ends an iteration, and returns the receivers of a `Message`. `last_message` gets that of the last one.
  template <typename Message>
  std::vector<NodeId> take_receivers(Message* last_message = nullptr) {
    outbox_.send_packets(*this);
    publisher_.send_state(*this);
    std::vector<NodeId> receivers;
    for (const auto& [receiver, packet] : std::exchange(packets_, {})) {
      std::string_view bytes;
      for (Decoder messages(packet); !messages.is_empty() && messages.read(bytes);) {
        Decoder decoder(bytes);
        Envelope envelope;
        if (!decoder.read(envelope) || envelope.type != get_message_type<Message>()) continue;
        receivers.push_back(receiver);
        if (last_message == nullptr) continue;
        EXPECT_TRUE(decode(decoder.get_remainder(), *last_message = {}));
      }
    }
    return receivers;
  }

  static Topology make_topology() {
    Topology topology;
    topology.nodes.resize(kNodeCount);
    topology.shards.resize(2, {.replicas = {0, 1, 2}});
    return topology;
  }

  Time now_{1h};
  const Topology topology_ = make_topology();
  const ProtocolOptions options_;
  ClusterView cluster_view_{kNodeCount, 2, 1s};
  Outbox outbox_{cluster_view_,
                 std::make_shared<NodeMemory>(options_.memory_limits),
                 options_.memory_limits,
                 kNodeCount,
                 0,
                 0,
                 std::vector<uint16_t>{0, 0}};
  Publisher publisher_{topology_, 0, options_, cluster_view_, outbox_, now_};

 private:
  void send_packet(NodeId receiver, Lane /*lane*/, std::string packet) override {
    packets_[receiver] += packet;
  }
  void send_large_packet(NodeId /*receiver*/, Lane /*lane*/,
                         const std::shared_ptr<const SharedPacket>& /*packet*/) override {}
  void send_answer(ClientTag /*tag*/, const Answer& /*answer*/) override {}
  void report_event(ShardId /*shard*/, Term /*term*/, std::string_view /*event*/) override {}
  void stop_node(std::string_view /*reason*/) override {}

  std::map<NodeId, std::string> packets_;
};

TEST_F(PublisherTest, NodeWithoutACopyGetsPositionsOnlyWhileItDemandsThem) {
  publish_position(0, 1);
  EXPECT_THAT(take_receivers<Publications>(), ElementsAre(0, 1, 2));
  publisher_.record_demand(4);
  publish_position(0, 2);
  EXPECT_THAT(take_receivers<Publications>(), ElementsAre(0, 1, 2, 4));
  now_ += options_.election_timeout;
  publish_position(0, 3);
  EXPECT_THAT(take_receivers<Publications>(), ElementsAre(0, 1, 2));
}

TEST_F(PublisherTest, LateDemandGetsTheLastPositionOfEveryShard) {
  publish_position(1, 5);
  publish_position(0, 7);
  publish_position(1, 6);
  take_receivers<Publications>();
  publisher_.record_demand(3);
  Publications publications;
  EXPECT_THAT(take_receivers(&publications), ElementsAre(3));
  ASSERT_EQ(publications.entries.size(), 2);
  EXPECT_EQ(publications.entries[0].position.index, 7);
  EXPECT_EQ(publications.entries[1].position.index, 6);
  publisher_.record_demand(3);
  EXPECT_THAT(take_receivers<Publications>(), IsEmpty());
}

TEST_F(PublisherTest, NodeWhoseDemandMayNotArriveGetsPositions) {
  set_disconnected_node(3);
  publish_position(0, 1);
  EXPECT_THAT(take_receivers<Publications>(), ElementsAre(0, 1, 2, 3));
}

TEST_F(PublisherTest, EveryNodeGetsAStamp) {
  publish_position(0, 1);
  publisher_.announce_stamp(42);
  StampAnnouncement announcement;
  EXPECT_THAT(take_receivers(&announcement), ElementsAre(0, 1, 2, 3, 4));
  EXPECT_EQ(announcement.clock, 42);
}

TEST_F(PublisherTest, DemandIsSentAtTheFirstTransactionAndAtHeartbeatsUntilTheWorkerIsIdle) {
  publisher_.demand_publications();
  EXPECT_THAT(take_receivers<PublicationDemand>(), ElementsAre(0, 1, 2, 3, 4));
  publisher_.demand_publications();
  EXPECT_THAT(take_receivers<PublicationDemand>(), IsEmpty());
  now_ += Publisher::kDemandDuration - 1us;
  publisher_.on_heartbeat();
  EXPECT_THAT(take_receivers<PublicationDemand>(), ElementsAre(0, 1, 2, 3, 4));
  now_ += 1us;
  publisher_.on_heartbeat();
  EXPECT_THAT(take_receivers<PublicationDemand>(), IsEmpty());
}

}  // namespace
}  // namespace tideline
