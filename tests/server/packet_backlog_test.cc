// The packets that wait for a worker which does not run.
#include "server/runtime/packet_backlog.h"

#include "protocol/messages/commit.h"
#include "protocol/messages/status.h"
#include "server/runtime/node_runtime.h"
#include "server/test_client.h"

namespace tideline {
namespace {

using std::chrono::milliseconds;

constexpr NodeId kPeer = 1;
constexpr NodeId kLocalNode = 2;
constexpr size_t kLimitBytes = 35'000;
// The limit holds three batches of this size.
constexpr size_t kPacketBytes = 10'000;

using Packets = std::vector<std::pair<NodeId, std::string>>;

SharedPacketBatch make_peer_batch(std::string packet) {
  auto batch = std::make_shared<PacketBatch>();
  batch->frames.push_back({.sender = kPeer, .bytes = std::move(packet)});
  batch->packets.push_back({kPeer, batch->frames[0].bytes});
  return batch;
}

std::string make_packet(char content) { return std::string().append(kPacketBytes, content); }

std::string make_submit(ShardId shard, std::string_view transaction) {
  ByteBuffer packet;
  append_delimited(packet, Envelope{get_message_type<Submit>(), shard}, Submit{.transaction = transaction});
  return std::string(packet.get_view());
}

// The worker has shard 0.
PacketBacklog make_backlog(Duration election_timeout = milliseconds(450)) {
  return {kLimitBytes, Timeouts({.election_timeout = election_timeout}),
          [](const Envelope& envelope) { return envelope.target == 0; }};
}

void add_peer_batches(PacketBacklog& backlog, std::string_view contents, int time_ms) {
  for (const char content : contents)
    backlog.add_batch(make_peer_batch(make_packet(content)), Time(milliseconds(time_ms)));
}

Packets make_peer_packets(std::string_view contents) {
  Packets packets;
  for (const char content : contents) packets.emplace_back(kPeer, make_packet(content));
  return packets;
}

Packets take_packets(PacketBacklog& backlog, size_t expected_lost_count) {
  std::vector<SharedPacketBatch> batches;
  EXPECT_EQ(backlog.take_batches(batches), expected_lost_count);
  Packets packets;
  for (const SharedPacketBatch& batch : batches) {
    for (const ReceivedPacket& packet : batch->packets) packets.emplace_back(packet.sender, packet.bytes);
  }
  return packets;
}

TEST(PacketBacklogTest, LongStallWithinTheLimitLosesNothing) {
  PacketBacklog backlog = make_backlog();
  for (const int time_ms : {0, 100'000}) {
    add_peer_batches(backlog, "ab", time_ms);
    add_peer_batches(backlog, "c", time_ms + 60'000);
    EXPECT_EQ(take_packets(backlog, 0), make_peer_packets("abc"));
  }
}

TEST(PacketBacklogTest, BurstBeyondTheLimitLosesNothingBeforeTheTimeout) {
  for (const auto& [election_timeout_ms, stall_ms] : {std::pair(10, 999), std::pair(5000, 9999)}) {
    PacketBacklog backlog = make_backlog(milliseconds(election_timeout_ms));
    add_peer_batches(backlog, "abcde", 0);
    add_peer_batches(backlog, "f", stall_ms);
    EXPECT_EQ(take_packets(backlog, 0), make_peer_packets("abcdef"));
  }
}

TEST(PacketBacklogTest, PartialTakeLeavesTheLaterBatchesInOrder) {
  PacketBacklog backlog = make_backlog();
  add_peer_batches(backlog, "abcd", 0);
  std::vector<SharedPacketBatch> batches;
  backlog.take_batches(batches, 2 * kPacketBytes);
  EXPECT_EQ(batches.size(), 2);
  EXPECT_FALSE(backlog.is_empty());
  // The batches that were taken no longer count against the limit.
  add_peer_batches(backlog, "e", 1000);
  EXPECT_EQ(take_packets(backlog, 0), make_peer_packets("cde"));
}

TEST(PacketBacklogTest, StalledWorkerKeepsTheNewestPacketsOfPeers) {
  PacketBacklog backlog = make_backlog();
  add_peer_batches(backlog, "abcd", 0);
  add_peer_batches(backlog, "e", 1000);
  EXPECT_EQ(take_packets(backlog, 2), make_peer_packets("cde"));
  EXPECT_EQ(take_packets(backlog, 0), Packets());
}

TEST(PacketBacklogTest, StalledWorkerGetsItsOwnLocalMessagesOnceAndInOrder) {
  PacketBacklog backlog = make_backlog();
  const auto add_local_packet = [&](const std::string& packet, int time_ms) {
    backlog.add_batch(make_local_batch({{.receiver = kLocalNode, .body = packet}}),
                      Time(milliseconds(time_ms)));
  };
  const std::string other_submit = make_submit(1, std::string(kLimitBytes, 'x'));
  add_local_packet(make_submit(0, "a") + other_submit + make_submit(0, make_packet('b')), 0);
  add_local_packet(other_submit + make_submit(0, "c"), 0);
  add_local_packet(make_submit(0, "d"), 1000);
  const Packets expected_packets{
      {kLocalNode, make_submit(0, "a") + make_submit(0, make_packet('b')) + make_submit(0, "c")},
      {kLocalNode, make_submit(0, "d")}};
  EXPECT_EQ(take_packets(backlog, 0), expected_packets);
  EXPECT_EQ(take_packets(backlog, 0), Packets());
}

TEST(PacketBacklogTest, LocalHeartbeatsOfALongStallStayWithinTheLimit) {
  PacketBacklog backlog = make_backlog();
  ByteBuffer heartbeat;
  append_delimited(heartbeat, Envelope{get_message_type<LeaderStatus>()}, LeaderStatus());
  for (int count = 0; count < 100'000; ++count) {
    backlog.add_batch(make_local_batch({{.receiver = kLocalNode, .body = std::string(heartbeat.get_view())}}),
                      Time(milliseconds(50) * count));
  }
  size_t byte_count = 0;
  for (const auto& [sender, packet] : take_packets(backlog, 0)) byte_count += packet.size();
  EXPECT_GT(byte_count, 0U);
  EXPECT_LT(byte_count, kLimitBytes);
}

TEST(PacketBacklogTest, NodeFreesABatchThatItsWorkerNeverReads) {
  TestCluster cluster({.election_timeout = ProtocolOptions().election_timeout});
  NodeRuntime runtime(cluster.get_config(), {.limits = {.packet_backlog_bytes = kLimitBytes}});
  SharedPacketBatch batch = make_peer_batch(std::string(kLimitBytes, 'x'));
  const std::weak_ptr<const PacketBatch> first_batch = batch;
  runtime.get_worker(0).post_packets(std::move(batch));
  EXPECT_TRUE(wait_until([&] {
    runtime.get_worker(0).post_packets(make_peer_batch("heartbeat"));
    return first_batch.expired();
  }));
}

}  // namespace
}  // namespace tideline
