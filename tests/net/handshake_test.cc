#include <set>

#include "net/certificates.h"
#include "net/link_pair.h"

namespace tideline::net {
namespace {

using testing::HasSubstr;
using testing::Not;

class HandshakeTest : public testing::Test, protected LinkPair {
 protected:
  TlsFiles make_tls_files(const std::string& authority, const CertificateIdentity& identity) {
    const std::filesystem::path directory = directory_.get_path() / authority;
    EXPECT_TRUE(create_certificates(directory, std::vector<CertificateRequest>{{identity}}).ok());
    return get_tls_files(directory, identity);
  }

  void enable_tls() {
    get_options(0).tls = make_tls_files("authority", {CertificateRole::kNode, "east"});
    get_options(1).tls = make_tls_files("authority", {CertificateRole::kNode, "west"});
  }

  void expect_refusal(const std::string& cause) {
    start_node(0);
    start_node(1);
    run_for(10s, [&] {
      for (const NodeId sender : {0, 1}) send_frame(sender, Lane::kControl, 16);
    });
    for (const NodeId node : {0, 1}) {
      EXPECT_TRUE(get_deliveries(node, Lane::kControl).empty());
      EXPECT_FALSE(get_statistics(node).is_connected);
    }
    EXPECT_GT(get_statistics(0).refused_handshakes + get_statistics(1).refused_handshakes, 0);
    EXPECT_THAT(log_.get_text(), HasSubstr(cause));
  }

  LogCapture log_;
  TemporaryDirectory directory_;
};

class HandshakeModeTest : public HandshakeTest, public testing::WithParamInterface<bool> {
 protected:
  void SetUp() override {
    if (GetParam()) enable_tls();
  }
};
INSTANTIATE_TEST_SUITE_P(UsesTls, HandshakeModeTest, testing::Bool());

TEST_P(HandshakeModeTest, FramesFromBeforeHandshakeArriveDespiteLoss) {
  set_conditions({.loss_probability = 0.3});
  for (const NodeId node : {0, 1}) {
    start_node(node);
    send_frame(node, Lane::kControl, 5000);
  }
  run_for(5s);
  for (const NodeId node : {0, 1}) expect_all_delivered(node, Lane::kControl);
}

TEST_P(HandshakeModeTest, RestartedNodeConnectsOverARoundTripAboveThePeerTimeout) {
  connect_nodes();
  for (const Duration delay : {1600ms, 4000ms, 9000ms}) {
    set_conditions({.delay = delay});
    for (const NodeId restarted_node : {0, 1}) {
      start_node(restarted_node);
      run_for(10 * delay);
      for (const NodeId node : {0, 1}) send_frame(node, Lane::kControl, 16);
      run_for(2 * delay);
      for (const NodeId node : {0, 1})
        EXPECT_TRUE(is_last_frame_delivered(node, Lane::kControl)) << delay.count();
      EXPECT_TRUE(get_statistics(restarted_node).is_connected) << delay.count();
    }
  }
}

// The responder starts a second handshake after 1 s, while the initiator's session already holds a frame.
TEST_P(HandshakeModeTest, FramesArriveAfterFinishIsLostForTwoSeconds) {
  const std::unique_ptr<Protection> checksum = make_checksum_protection();
  std::set<uint64_t> initiator_nonces;
  intercept_datagram = [&](NodeId sender, std::string& datagram) {
    HandshakeMessage message;
    if (load_value<DatagramHeader>(datagram).type != DatagramType::kHandshake) return;
    ASSERT_TRUE(decode(checksum->open_datagram(datagram).value_or(""), message));
    initiator_nonces.insert(message.initiator_nonce);
    if (sender == 0 && message.step == HandshakeStep::kFinish) datagram.clear();
  };
  for (const NodeId node : {0, 1}) {
    start_node(node);
    send_frame(node, Lane::kControl, 5000);
  }
  run_for(2s);
  ASSERT_EQ(initiator_nonces.size(), 3) << "expected one hello from node 0 and two from node 1";
  intercept_datagram = [](NodeId, std::string&) {};
  run_for(2s);
  for (const NodeId node : {0, 1}) {
    expect_all_delivered(node, Lane::kControl);
    EXPECT_EQ(get_statistics(node).dropped_frames, 0);
  }
}

TEST_P(HandshakeModeTest, FramesArriveAfterHandshakesWithRandomDelayLossAndReordering) {
  std::mt19937 random(1);
  std::vector<std::pair<NodeId, std::string>> in_flight;
  for (int round = 0; round < 100; ++round) {
    for (const NodeId node : {0, 1}) {
      get_options(node).peer_timeout = 100s;
      start_node(node);
      send_frame(node, Lane::kControl, 100);
    }
    intercept_datagram = [&](NodeId sender, std::string& datagram) {
      in_flight.emplace_back(sender, std::exchange(datagram, {}));
    };
    for (int step = 0; step < 8; ++step) {
      run_for(1ms * (random() % 1500));
      std::ranges::shuffle(in_flight, random);
      for (size_t count = random() % 4; count > 0 && !in_flight.empty(); --count, in_flight.pop_back()) {
        inject_datagram(1 - in_flight.back().first, in_flight.back().second);
      }
    }
    in_flight.clear();
    intercept_datagram = [](NodeId, std::string&) {};
    run_for(3s);
    for (const NodeId node : {0, 1}) expect_all_delivered(node, Lane::kControl);
    ASSERT_FALSE(HasFailure()) << "round " << round;
    // Discards the datagrams that are in flight.
    set_conditions({.is_blocked = true});
    set_conditions({});
  }
}

TEST_P(HandshakeModeTest, ResponderThatRestartsBeforeFinishConnectsWithinTwoRoundTrips) {
  for (const NodeId node : {0, 1}) start_node(node);
  run_for(2 * kDelay + 10ms);
  start_node(1);
  send_frame(1, Lane::kControl, 100);
  run_for(3 * kDelay + 1ms);
  expect_all_delivered(1, Lane::kControl);
}

TEST_P(HandshakeModeTest, RestartedNodeExchangesFramesWithinTwoRoundTrips) {
  connect_nodes();
  for (const NodeId node : {0, 1, 1, 0}) {
    start_node(node);
    send_frame(node, Lane::kControl, 100);
    run_for(3 * kDelay + 1ms);
    expect_all_delivered(node, Lane::kControl);
    send_frame(1 - node, Lane::kControl, 100);
    run_for(kDelay + 1ms);
    expect_all_delivered(1 - node, Lane::kControl);
  }
}

TEST_P(HandshakeModeTest, NodesConnectAfterRandomRestartsAndPartitions) {
  std::mt19937 random(1);
  connect_nodes();
  for (int round = 0; round < 30; ++round) {
    for (int step = 0; step < 4; ++step) {
      set_conditions(random() % 2, {.loss_probability = 0.3, .is_blocked = random() % 4 == 0});
      start_node(random() % 2);
      run_for(1ms * (random() % 500));
    }
    set_conditions({});
    run_for(5s);
    for (const NodeId node : {0, 1}) {
      get_deliveries(node, Lane::kControl).clear();
      send_frame(node, Lane::kControl, 100);
    }
    run_for(1s);
    for (const NodeId node : {0, 1}) ASSERT_EQ(get_deliveries(node, Lane::kControl).size(), 1) << round;
  }
}

TEST_P(HandshakeModeTest, DelayedDuplicatesOfEarlierSessionDoNotDisturbSession) {
  std::vector<std::pair<NodeId, std::string>> recorded;
  intercept_datagram = [&](NodeId sender, std::string& datagram) { recorded.emplace_back(sender, datagram); };
  connect_nodes();
  send_frame(0, Lane::kControl, 100);
  run_for(1s);
  start_node(1);
  run_for(1s);
  for (const auto& [sender, datagram] : std::vector(recorded)) inject_datagram(1 - sender, datagram);
  run_for(2s, [&] { send_frame(0, Lane::kControl, 100); });
  run_for(1s);
  expect_all_delivered(0, Lane::kControl);
  EXPECT_EQ(get_statistics(1).reconnections, 0);
}

TEST_P(HandshakeModeTest, OnlyTlsHidesFrameContent) {
  connect_nodes();
  std::string traffic;
  intercept_datagram = [&](NodeId, std::string& datagram) { traffic += datagram; };
  send_frame(0, Lane::kControl, 100);
  run_for(1s);
  expect_all_delivered(0, Lane::kControl);
  EXPECT_EQ(traffic.find(make_random_bytes(32, 0)) == std::string::npos, GetParam());
}

TEST_F(HandshakeTest, RefusesOtherCluster) {
  get_options(1).cluster_id = "other\n";
  expect_refusal("refused peer west: cluster id is other\\n, expected cluster");
}

TEST_F(HandshakeTest, RefusesOtherTopology) {
  get_options(1).topology_fingerprint = 7;
  expect_refusal("topology fingerprint is 7, expected 0");
}

TEST_F(HandshakeTest, RefusesOtherDatagramFormat) {
  char format = 9;
  intercept_datagram = [&](NodeId, std::string& datagram) {
    datagram[0] = format;
    make_checksum_protection()->seal_datagram(datagram.data(), datagram.size() - sizeof(uint32_t));
  };
  expect_refusal("datagram format is 9, expected 5");
  EXPECT_THAT(log_.get_text(), Not(HasSubstr("must be upgraded")));
  format = 4;
  run_for(1s);
  expect_refusal("datagram format is 4, expected 5: the peer runs a release before 0.3.0");
}

TEST_P(HandshakeModeTest, NegotiatesTheNewestCommonVersion) {
  const auto expect_version = [&](ClusterVersions first, ClusterVersions second, ClusterVersion expected) {
    get_options(0).versions = first;
    get_options(1).versions = second;
    connect_nodes();
    for (const NodeId node : {0, 1}) EXPECT_EQ(get_statistics(node).negotiated_version, expected);
  };
  expect_version({5, 5, 5}, {5, 5, 6}, 5);
  expect_version({5, 5, 6}, {5, 5, 5}, 5);
  expect_version({5, 5, 6}, {5, 5, 6}, 6);
  expect_version({5, 6, 6}, {5, 5, 6}, 6);
  expect_version({5, 6, 6}, {6, 6, 7}, 6);
}

TEST_F(HandshakeTest, RefusesPeerThatDoesNotSupportTheActiveVersion) {
  get_options(0).versions = {5, 6, 6};
  get_options(1).versions = {5, 5, 5};
  const std::string cause =
      "west uses cluster version 5 and supports 5 to 5, but east uses cluster version 6 and supports 5 to 6";
  expect_refusal(cause);
  EXPECT_EQ(get_statistics(0).refusal_cause, cause);

  get_options(1).versions = {5, 5, 6};
  start_node(1);
  run_for(5s);
  EXPECT_TRUE(get_statistics(0).is_connected);
  EXPECT_EQ(get_statistics(0).refusal_cause, "");
}

TEST_F(HandshakeTest, RefusesPeerThatHasSkippedAVersion) {
  get_options(0).versions = {5, 5, 6};
  get_options(1).versions = {6, 6, 7};
  expect_refusal("west uses cluster version 6 and supports 6 to 7, but east uses cluster version 5");
}

class DowngradeTest : public HandshakeTest, public testing::WithParamInterface<std::set<HandshakeStep>> {};
INSTANTIATE_TEST_SUITE_P(AlteredSteps, DowngradeTest,
                         testing::Values(std::set{HandshakeStep::kHello}, std::set{HandshakeStep::kReply},
                                         std::set{HandshakeStep::kFinish},
                                         std::set{HandshakeStep::kReply, HandshakeStep::kFinish}),
                         [](const auto& info) { return "Case" + std::to_string(info.index); });

TEST_P(DowngradeTest, AlteredVersionsYieldNoConnectionWithTls) {
  enable_tls();
  intercept_datagram = [](NodeId, std::string& datagram) {
    const std::unique_ptr<Protection> checksum = make_checksum_protection();
    HandshakeMessage message;
    if (!decode(checksum->open_datagram(datagram).value_or(""), message) ||
        !GetParam().contains(message.step))
      return;
    message.versions.newest = 5;
    datagram = datagram.substr(0, sizeof(DatagramHeader)) + encode(message) + "crc.";
    checksum->seal_datagram(datagram.data(), datagram.size() - checksum->get_trailer_size());
  };
  for (const NodeId node : {0, 1}) {
    get_options(node).versions = {5, 5, 6};
    start_node(node);
  }
  bool was_connected = false;
  run_for(10s, [&] { was_connected |= get_statistics(0).is_connected || get_statistics(1).is_connected; });
  EXPECT_FALSE(was_connected);

  intercept_datagram = [](NodeId, std::string&) {};
  run_for(10s);
  for (const NodeId node : {0, 1}) {
    EXPECT_TRUE(get_statistics(node).is_connected);
    EXPECT_EQ(get_statistics(node).negotiated_version, 6);
  }
}

// Every later release must send these bytes.
TEST(HandshakeMessageTest, KeepsItsEncoding) {
  const HandshakeMessage message{.step = HandshakeStep::kReply,
                                 .cluster_id = "id",
                                 .topology_fingerprint = 2,
                                 .receiver = 3,
                                 .uses_tls = true,
                                 .initiator_nonce = 4,
                                 .responder_nonce = 8,
                                 .bytes = "tls",
                                 .proof = "proof",
                                 .challenge = 9,
                                 .versions = {.oldest = 5, .active = 6, .newest = 7}};
  EXPECT_EQ(encode(message), "\x01\x02id\x02\x03\x01\x04\x08\x03tls\x05proof\x09\x05\x06\x07");
}

TEST_F(HandshakeTest, RefusesPeerWithoutTls) {
  enable_tls();
  get_options(1).tls.reset();
  expect_refusal("use of TLS is false, expected true");
}

// Each forgery is an earlier hello of the peer with a new nonce, so its certificate is genuine.
class ForgedHelloTest : public HandshakeTest {
 protected:
  void SetUp() override {
    enable_tls();
    intercept_datagram = [&](NodeId sender, std::string& datagram) {
      if (hellos_[sender].empty()) hellos_[sender] = datagram;
    };
    connect_nodes();
  }

  void forge_hellos(const std::string& proof = "") {
    const std::unique_ptr<Protection> checksum = make_checksum_protection();
    for (const NodeId sender : {0, 1}) {
      HandshakeMessage hello;
      ASSERT_TRUE(decode(checksum->open_datagram(hellos_[sender]).value_or(""), hello));
      hello.initiator_nonce = ++forgery_count_;
      if (!proof.empty()) hello.proof = proof;
      std::string datagram = hellos_[sender].substr(0, sizeof(DatagramHeader)) + encode(hello) + "crc.";
      checksum->seal_datagram(datagram.data(), datagram.size() - checksum->get_trailer_size());
      inject_datagram(1 - sender, datagram);
    }
  }

  std::array<std::string, 2> hellos_;
  uint64_t forgery_count_ = 0;
};

TEST_F(ForgedHelloTest, ForgedHellosDoNotPreventHandshake) {
  start_node(1);
  send_frame(1, Lane::kControl, 100);
  run_for(3 * kDelay + 1ms, [&] { forge_hellos(); });
  expect_all_delivered(1, Lane::kControl);
  EXPECT_EQ(get_statistics(0).refused_handshakes + get_statistics(1).refused_handshakes, forgery_count_);
}

TEST_F(ForgedHelloTest, FloodCausesFewSignatureChecksAndDelaysHandshakeByOneRoundTrip) {
  const auto send_flood = [&] {
    for (int count = 0; count < 10; ++count) forge_hellos();
  };
  run_for(1s, send_flood);
  // Each signature check ends in a refusal. The limit is a burst of 512, and then 100 a second.
  EXPECT_LE(get_statistics(0).refused_handshakes, 512 + 100);
  start_node(1);
  send_frame(1, Lane::kControl, 100);
  run_for(5 * kDelay + 1ms, send_flood);
  expect_all_delivered(1, Lane::kControl);
}

TEST_F(ForgedHelloTest, RefusesALongChainBeforeItDecodesACertificate) {
  forge_hellos(encode(std::vector<std::string>(6, "certificate"), std::string("signature")));
  EXPECT_THAT(log_.get_text(), HasSubstr("the proof of the hello exceeds 5 certificates"));
}

TEST_F(ForgedHelloTest, ExpensiveChecksCountByTheirCpuTime) {
  get_hello_limiter(0).read_cpu_time = [time = Duration(0)]() mutable { return time += 50ms; };
  run_for(1s, [&] { forge_hellos(); });
  // A tenth of the burst of 5.12 s and of that second.
  EXPECT_LE(get_statistics(0).refused_handshakes, 13);
  start_node(1);
  send_frame(1, Lane::kControl, 100);
  run_for(5 * kDelay + 1ms, [&] { forge_hellos(); });
  expect_all_delivered(1, Lane::kControl);
}

TEST_F(HandshakeTest, ReplayedHellosDoNotPreventHandshake) {
  enable_tls();
  std::array<std::set<std::string>, 2> hellos;
  intercept_datagram = [&](NodeId sender, std::string& datagram) {
    hellos[sender].insert(std::exchange(datagram, {}));
  };
  for (int count = 0; count < 10; ++count) {
    for (const NodeId node : {0, 1}) start_node(node);
    run_for(1ms);
  }
  intercept_datagram = [](NodeId, std::string&) {};
  const auto replay_hellos = [&] {
    for (const NodeId sender : {0, 1}) {
      for (const std::string& hello : hellos[sender]) inject_datagram(1 - sender, hello);
    }
  };
  for (const NodeId node : {0, 1, 1, 0}) {
    start_node(node);
    send_frame(node, Lane::kControl, 100);
    run_for(2s, replay_hellos);
    expect_all_delivered(node, Lane::kControl);
  }
}

TEST_F(HandshakeTest, ReportsOnlyASessionThatFollowsAnother) {
  std::vector<NodeId> peers;
  get_options(0).on_new_session = [&](NodeId peer) { peers.push_back(peer); };
  connect_nodes();
  EXPECT_THAT(peers, testing::IsEmpty());
  start_node(1);
  run_for(5s);
  EXPECT_THAT(peers, testing::ElementsAre(1));
}

TEST_F(HandshakeTest, SessionEndsWhenCertificateExpires) {
  enable_tls();
  connect_nodes();
  EXPECT_THAT(log_.get_text(), Not(HasSubstr("certificate")));
  skip_time(std::chrono::days(kDefaultValidityDays) - 150min);
  run_for(1s);
  EXPECT_THAT(log_.get_text(), HasSubstr("the certificate of peer west expires in 2 hours"));
  EXPECT_TRUE(get_statistics(0).is_connected);
  skip_time(150min);
  run_for(1ms);
  EXPECT_THAT(log_.get_text(), HasSubstr("the certificate of peer west has expired"));
  EXPECT_FALSE(get_statistics(0).is_connected);
}

class CertificateCheckTest : public HandshakeTest, public testing::WithParamInterface<NodeId> {};
// Node 0 is the TLS client, and node 1 the server.
INSTANTIATE_TEST_SUITE_P(RefusedNode, CertificateCheckTest, testing::Values(0, 1));

TEST_P(CertificateCheckTest, RefusesCertificateOfOtherAuthority) {
  enable_tls();
  TransportOptions& options = get_options(GetParam());
  const std::filesystem::path trusted_authority = options.tls->ca_certificate;
  options.tls = make_tls_files("other", {CertificateRole::kNode, options.nodes[GetParam()].name});
  options.tls->ca_certificate = trusted_authority;
  expect_refusal("certificate verify failed");
}

TEST_P(CertificateCheckTest, RefusesCertificateOfOtherNode) {
  enable_tls();
  TransportOptions& options = get_options(GetParam());
  options.nodes[GetParam()].name = "north";
  options.tls = make_tls_files("authority", {CertificateRole::kNode, "north"});
  expect_refusal("the certificate names node \"north\", not node");
}

TEST_F(HandshakeTest, RejectsUnusableTlsFilesAtStart) {
  TransportOptions& options = get_options(0);
  options.tls = make_tls_files("authority", {CertificateRole::kAdmin, "east"});
  EXPECT_THAT(make_key_exchange_factory(options, options.tls).status(), HasErrorText("names admin \"east\""));
  options.tls->private_key = make_tls_files("authority", {CertificateRole::kNode, "west"}).private_key;
  EXPECT_THAT(make_key_exchange_factory(options, options.tls).status(), HasErrorText("node-west.key"));
  options.tls->ca_certificate = directory_.get_path() / "missing.crt";
  EXPECT_THAT(make_key_exchange_factory(options, options.tls).status(),
              HasErrorText("missing.crt: No such file"));
}

}  // namespace
}  // namespace tideline::net
