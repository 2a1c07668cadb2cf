#include "protocol/messaging/outbox.h"

#include <gtest/gtest.h>

#include "protocol/messages/commit.h"
#include "protocol/messages/relay.h"
#include "protocol/messages/replication.h"

namespace tideline {
namespace {

// Node 0 of four. Its host keeps every large packet, as if no peer acknowledged it.
class OutboxTest : public testing::Test, protected WorkerHost {
 protected:
  static constexpr size_t kNodeCount = 4;
  static constexpr size_t kPoolBytes = size_t{1} << 20;

  OutboxTest() { set_connected_nodes({0, 1, 2, 3}); }

  void set_connected_nodes(std::initializer_list<NodeId> nodes) {
    std::vector<LinkState> links(kNodeCount);
    for (const NodeId node : nodes) links[node].is_connected = true;
    cluster_view_.set_links(links);
  }
  void queue_message(NodeId receiver, size_t size, char byte = 'x') {
    outbox_.send_encoded(receiver, {get_message_type<Submit>(), 0}, std::string(size, byte));
  }

  void send_packet(NodeId /*receiver*/, Lane /*lane*/, std::string packet) override { sent_bytes_ += packet; }
  void send_large_packet(NodeId /*receiver*/, Lane /*lane*/,
                         const std::shared_ptr<const SharedPacket>& packet) override {
    sent_bytes_ += packet->join_parts();
    large_packets_.push_back(packet);
  }
  void send_answer(ClientTag /*tag*/, const Answer& /*answer*/) override {}
  void report_event(ShardId /*shard*/, Term /*term*/, std::string_view /*event*/) override {}
  void stop_node(std::string_view /*reason*/) override {}

  const NodeMemoryLimits limits_{.control_packet_bytes = kPoolBytes};
  const std::shared_ptr<NodeMemory> memory_ = std::make_shared<NodeMemory>(limits_);
  ClusterView cluster_view_{kNodeCount, 1, std::chrono::seconds(1)};
  Outbox outbox_{cluster_view_,
                 memory_,
                 limits_,
                 kNodeCount,
                 0,
                 0,
                 std::vector<uint16_t>{0},
                 {.active = kNewestClusterVersion}};
  std::string sent_bytes_;
  std::vector<std::shared_ptr<const SharedPacket>> large_packets_;
};

TEST_F(OutboxTest, KeepsTheOrderOfSmallAndLargeMessages) {
  std::vector<std::string> messages;
  for (const size_t last_size : {size_t{20}, limits_.uncharged_packet_bytes + 1}) {
    for (const size_t size : {size_t{20}, kPoolBytes, kPoolBytes, size_t{20}, last_size}) {
      messages.emplace_back(size, static_cast<char>('a' + messages.size()));
      queue_message(1, size, messages.back()[0]);
    }
    outbox_.send_packets(*this);
  }
  size_t offset = 0;
  for (const std::string& message : messages) {
    offset = sent_bytes_.find(message, offset);
    ASSERT_NE(offset, std::string::npos) << "message " << message[0];
  }
}

TEST_F(OutboxTest, LargeEpochIsSentWithoutACopy) {
  const auto payload = std::make_shared<const std::string>(limits_.open_packet_bytes + 1, 'p');
  const Append append{.term = 3, .previous_index = 7, .payload = *payload, .is_missed = true};
  outbox_.send_message(1, 0, Append{.term = 2}, Lane::kReplication);
  outbox_.send_epoch(1, 0, append, payload, Lane::kReplication);
  outbox_.send_packets(*this);

  std::string expected_bytes;
  for (const Append& message : {Append{.term = 2}, append})
    append_delimited(expected_bytes, Envelope{get_message_type<Append>(), 0}, message);
  EXPECT_TRUE(sent_bytes_ == expected_bytes);
  ASSERT_EQ(large_packets_.size(), 1);
  EXPECT_EQ(large_packets_[0]->payload, payload);
  EXPECT_GE(memory_->epoch_packets.get_total_bytes(), limits_.open_packet_bytes);
}

TEST_F(OutboxTest, BulkLaneWithItsOwnPoolLeavesThatOfTheEpochsFree) {
  const auto memory = std::make_shared<NodeMemory>(
      NodeMemoryLimits{.epoch_packet_bytes = kPoolBytes, .bulk_packet_bytes = 4 * kPoolBytes});
  const Outbox outbox(cluster_view_, memory, limits_, kNodeCount, 0, 0, std::vector<uint16_t>{0});
  MemoryCharge chunks(memory->bulk_packets, 1, kPoolBytes);
  EXPECT_TRUE(outbox.has_capacity(1, Lane::kBulk));
  chunks.set_bytes(2 * kPoolBytes);
  EXPECT_FALSE(outbox.has_capacity(1, Lane::kBulk));
  EXPECT_TRUE(outbox.has_capacity(1, Lane::kReplication));
}

TEST_F(OutboxTest, LargeMessageCountsFromItsQueueingUntilTheHostReleasesIt) {
  queue_message(1, kPoolBytes);
  EXPECT_FALSE(outbox_.has_capacity(1, Lane::kControl));
  outbox_.send_packets(*this);
  EXPECT_FALSE(outbox_.has_capacity(1, Lane::kControl));
  large_packets_.clear();
  EXPECT_TRUE(outbox_.has_capacity(1, Lane::kControl));
  EXPECT_TRUE(memory_->control_packets.is_empty());
}

TEST_F(OutboxTest, DisconnectedPeersDoNotBlockAConnectedOne) {
  queue_message(1, kPoolBytes);
  queue_message(2, kPoolBytes);
  outbox_.send_packets(*this);
  EXPECT_FALSE(outbox_.has_capacity(3, Lane::kControl));
  set_connected_nodes({0, 3});
  EXPECT_TRUE(outbox_.has_capacity(3, Lane::kControl));
  EXPECT_FALSE(outbox_.has_capacity(1, Lane::kControl));
  queue_message(3, kPoolBytes / 2);
  outbox_.send_packets(*this);
  EXPECT_FALSE(outbox_.has_capacity(3, Lane::kControl));
}

TEST_F(OutboxTest, RelayedMessagesCountForTheirReceiver) {
  std::vector<LinkState> links(kNodeCount, {.is_connected = true});
  links[1] = {.relay = 2};
  cluster_view_.set_links(links);
  queue_message(1, kPoolBytes * 3 / 4);
  outbox_.send_packets(*this);
  EXPECT_FALSE(outbox_.has_capacity(1, Lane::kResult));
}

TEST_F(OutboxTest, RelayDropsOnlyLargePacketsBeyondItsMemory) {
  const std::string results(kPoolBytes / 3, 'x');
  for (int count = 0; count < 30; ++count) outbox_.forward_packet({1, 2, results, Lane::kResult});
  outbox_.forward_packet({1, 2, "payment", Lane::kTransaction});
  outbox_.send_packets(*this);
  EXPECT_EQ(large_packets_.size(), 2);
  EXPECT_NE(sent_bytes_.find("payment"), std::string::npos);
}

}  // namespace
}  // namespace tideline
