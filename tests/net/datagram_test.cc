// The parts that encode and parse datagrams.
#include <numeric>

#include "net/link/session.h"
#include "net/link_pair.h"

namespace tideline::net {
namespace {

TEST(ParityTest, RecoversAnyLossesUpToParityCount) {
  std::mt19937 random(1);
  ParityEncoder encoder;
  ParityDecoder decoder;
  for (uint64_t first_number = 1; first_number < 50'000; first_number += 100) {
    const auto data_count = static_cast<uint8_t>(1 + random() % kMaxGroupDataCount);
    std::vector<std::string> shards;
    while (shards.size() < data_count) {
      encoder.add_payload(shards.emplace_back(make_random_bytes(1 + random() % 300, random())));
    }
    for (const std::string& parity : encoder.finish_group(1 + random() % kMaxGroupParityCount)) {
      shards.push_back(parity);
    }
    std::vector<uint8_t> indexes(shards.size());
    std::iota(indexes.begin(), indexes.end(), 0);
    std::ranges::shuffle(indexes, random);
    std::vector<std::string> received(shards.size());
    for (const uint8_t index : std::span(indexes).first(data_count)) {
      const DatagramHeader header{
          .type = index < data_count ? DatagramType::kGroupedRecords : DatagramType::kParity,
          .number = first_number + index,
          .group_index = index,
          .group_data_count = data_count};
      received[index] = shards[index];
      for (auto& [number, payload] : decoder.add_datagram(header, shards[index])) {
        received.at(number - first_number) = payload;
      }
    }
    for (size_t index = 0; index < data_count; ++index) {
      shards[index].resize(std::max(shards[index].size(), received[index].size()));
      ASSERT_EQ(received[index], shards[index]);
    }
  }
}

TEST(ParityTest, ParityCountGrowsWithLoss) {
  EXPECT_EQ(choose_parity_count(48, 0), 0);
  EXPECT_EQ(choose_parity_count(48, 0.001), 3);
  EXPECT_EQ(choose_parity_count(48, 0.01), 7);
  EXPECT_EQ(choose_parity_count(48, 0.5), kMaxGroupParityCount);
}

TEST(ProtectionTest, RejectsEveryChangedByteAndOtherSecrets) {
  for (const bool is_cipher : {false, true}) {
    const auto sender = is_cipher ? make_cipher_protection("secret") : make_checksum_protection();
    const auto receiver = is_cipher ? make_cipher_protection("secret") : make_checksum_protection();
    // The numbers select different keys.
    for (const uint64_t number : {uint64_t{1}, uint64_t{1} << 30, uint64_t{2}}) {
      const DatagramHeader header{.number = number};
      std::string datagram = std::string(reinterpret_cast<const char*>(&header), sizeof header) + "payload";
      const size_t size = datagram.size();
      datagram.resize(size + sender->get_trailer_size());
      sender->seal_datagram(datagram.data(), size);
      for (size_t index = 0; index < datagram.size(); ++index) {
        std::string changed = datagram;
        changed[index] ^= 1;
        EXPECT_FALSE(receiver->open_datagram(changed)) << index;
        EXPECT_FALSE(receiver->open_datagram(datagram.substr(0, index))) << index;
      }
      EXPECT_EQ(receiver->open_datagram(datagram), "payload");
      EXPECT_FALSE(make_cipher_protection("other")->open_datagram(datagram));
    }
  }
}

TEST(ReceiveStreamTest, RefusesChunkBeyondWindowAndOversizedFrame) {
  ReceiveStream stream(0, Lane::kControl);
  std::vector<IncomingFrame> frames;
  EXPECT_FALSE(stream.add_chunk(kStreamWindowBytes + 1, "x", frames));
  EXPECT_TRUE(stream.add_chunk(0, "\xff\xff\xff\xff", frames));
  EXPECT_TRUE(stream.is_malformed());
  EXPECT_TRUE(frames.empty());
}

struct DiscardingSink final : DatagramSink {
  char* reserve_datagram(size_t max_size) override {
    buffer = std::vector<char>(max_size);
    return buffer.data();
  }
  void commit_datagram(size_t size) override { ASSERT_LE(size, buffer.size()); }

  std::vector<char> buffer;
};

// Real traffic is mutated and gets valid checksums, so that it reaches every parser. Sanitizers check the
// rest.
TEST(MalformedInputTest, SessionSurvivesMutatedDatagrams) {
  const LogCapture log;
  LinkPair pair;
  std::vector<std::string> datagrams;
  pair.intercept_datagram = [&](NodeId sender, std::string& datagram) {
    if (sender == 1) datagrams.push_back(datagram);
  };
  pair.connect_nodes();
  pair.set_conditions({.loss_probability = 0.05});
  pair.run_for(600ms, [&] {
    for (const NodeId sender : {0, 1}) pair.send_frame(sender, Lane::kControl, 2000);
  });

  std::mt19937 random(1);
  PeerStatistics statistics;
  DiscardingSink sink;
  const KeyExchangeFactory factory =
      make_key_exchange_factory(pair.get_options(0), pair.get_options(0).tls).value();
  for (int round = 0; round < 100; ++round) {
    UplinkPacer uplink_pacer;
    Session session(pair.get_options(0), 1, {0, make_checksum_protection(), make_checksum_protection()},
                    uplink_pacer, statistics);
    HelloLimiter hello_limiter;
    Handshaker handshaker(pair.get_options(0), 1, factory, hello_limiter, statistics);
    Time now{1000s};
    for (std::string datagram : datagrams) {
      const size_t size = datagram.size() - sizeof(uint32_t);
      while (random() % (2 + round) == 0)
        datagram[random() % std::min<size_t>(size, 90)] = static_cast<char>(random());
      make_checksum_protection()->seal_datagram(datagram.data(), size);
      std::vector<IncomingFrame> frames;
      session.queue_frame({1, Lane::kControl, "header", std::string(1000, 'x')});
      session.receive_datagram(datagram, now += 300us, frames);
      session.write_datagrams(now, sink);
      handshaker.receive_datagram(datagram, now);
      handshaker.write_datagrams(/*needs_session=*/false, /*is_session_confirmed=*/false, now, sink);
    }
  }
  EXPECT_GT(statistics.received_frames, 0);
  EXPECT_GT(statistics.recovered_datagrams, 0);
  EXPECT_GT(statistics.refused_handshakes, 0);
}

}  // namespace
}  // namespace tideline::net
