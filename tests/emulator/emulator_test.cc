#include "emulator/emulator.h"

#include "emulator/control_socket.h"
#include "emulator/emulator_client.h"
#include "net/test_support.h"

namespace tideline::net {
namespace {

using testing::ElementsAre;

class EmulatorTest : public testing::Test {
 protected:
  EmulatorTest() {
    std::filesystem::create_directory(control_socket_.parent_path());
    for (const std::string name : {"east", "west"}) {
      const UdpSocket& socket = sockets_.emplace_back(bind_loopback_socket());
      options_.nodes.push_back({name + "1", name, socket.get_local_address().format_text()});
    }
    const std::vector<std::string> proxy_addresses = find_free_addresses(2);
    for (const size_t node : {0, 1}) options_.nodes[node].proxy_address = proxy_addresses[node];
    emulator_ =
        Emulator::create_emulator(parse_emulator_options(format_emulator_options(options_)).value()).value();
  }

  void send_datagram(size_t sender, std::string_view bytes) {
    const SocketAddress address =
        SocketAddress::resolve_address(options_.nodes[1 - sender].proxy_address).value();
    sockets_[sender].send_batches(std::array{DatagramBatch{address, bytes, bytes.size()}});
  }

  std::string receive_datagrams(size_t receiver) {
    std::string bytes;
    EXPECT_TRUE(wait_until([&] {
      sockets_[receiver].receive_batches([&](const DatagramBatch& batch, Duration) { bytes += batch.bytes; });
      return !bytes.empty();
    }));
    return bytes;
  }

  const TemporaryDirectory directory_;
  // Longer than the address of a Unix socket can be.
  const std::filesystem::path control_socket_ = directory_.get_path() / std::string(120, 'd') / "control";
  EmulatorOptions options_{.base_rules = {{.from = "east", .delay = 30ms}},
                           .control_socket = control_socket_};
  std::vector<UdpSocket> sockets_;
  std::unique_ptr<Emulator> emulator_;
  const EmulatorClient client_{control_socket_};
};

TEST_F(EmulatorTest, DelayedDatagramArrivesAfterSenderHasClosed) {
  ASSERT_TRUE(client_.set_rule({.name = "slow", .delay = 20ms}).ok());
  const Time start = read_monotonic_clock();
  send_datagram(0, "delayed");
  { const UdpSocket closed_socket = std::move(sockets_[0]); }
  EXPECT_EQ(receive_datagrams(1), "delayed");
  EXPECT_GE(read_monotonic_clock() - start, 50ms - 10us);
}

// ThreadSanitizer reports it if the threads share the list of polled sockets.
TEST_F(EmulatorTest, DeliversToNodesThatAreAddedWhileItWaits) {
  for (const std::string& proxy_address : find_free_addresses(12)) {
    const UdpSocket& socket = sockets_.emplace_back(bind_loopback_socket());
    const std::string name = "added" + std::to_string(sockets_.size());
    ASSERT_TRUE(
        client_.add_node({name, "west", socket.get_local_address().format_text(), proxy_address}).ok());
    sockets_[1].send_batches(
        std::array{DatagramBatch{SocketAddress::resolve_address(proxy_address).value(), name, name.size()}});
    EXPECT_EQ(receive_datagrams(sockets_.size() - 1), name);
  }
}

TEST_F(EmulatorTest, BlockedDirectionDropsDatagramsInFlight) {
  ASSERT_TRUE(client_.set_rule({.name = "fault", .from = "east", .delay = 60s}).ok());
  send_datagram(0, "in flight");
  ASSERT_TRUE(client_.set_rule({.name = "fault", .from = "east1", .is_blocked = true}).ok());
  send_datagram(0, "blocked");
  send_datagram(1, "opposite");
  EXPECT_EQ(receive_datagrams(0), "opposite");
  ASSERT_TRUE(client_.remove_rule("fault").ok());
  send_datagram(0, "healed");
  EXPECT_EQ(receive_datagrams(1), "healed");
}

TEST_F(EmulatorTest, RulesAreListedRemovedAndReset) {
  const LinkRule first{"first", "east", "west1", true, true, 1ms, 2ms, 0.25, 1000, true};
  const LinkRule second{.name = "second"};
  ASSERT_TRUE(client_.set_rules({first, second}).ok());
  EXPECT_THAT(client_.list_rules().value(), ElementsAre(first, second));
  ASSERT_TRUE(client_.remove_rule("second").ok());
  EXPECT_TRUE(absl::IsNotFound(client_.remove_rule("second")));
  EXPECT_THAT(client_.list_rules().value(), ElementsAre(first));
  ASSERT_TRUE(client_.reset_rules().ok());
  EXPECT_THAT(client_.list_rules().value(), ElementsAre());
}

TEST_F(EmulatorTest, InvalidRequestChangesNothing) {
  EXPECT_THAT(client_.set_rules({{.name = "valid"}, {.to = "north"}}),
              HasErrorText("\"north\" is not a node"));
  EXPECT_THAT(client_.set_rule({.delay = -1ms}), HasErrorText("delay is -1000 us"));
  EXPECT_THAT(client_.set_rule({.loss_probability = 2}), HasErrorText("loss_probability is 2"));
  EXPECT_THAT(emulator::send_control_request(control_socket_, "\xff{").value(),
              testing::HasSubstr("invalid control request"));
  EXPECT_THAT(client_.list_rules().value(), ElementsAre());
}

TEST_F(EmulatorTest, ControlSocketIsExclusiveUnlessStale) {
  EXPECT_THAT(Emulator::create_emulator(options_).status(), HasErrorText("Address already in use"));
  EXPECT_TRUE(client_.list_rules().ok());
  emulator_.reset();
  EXPECT_THAT(client_.list_rules().status(), HasErrorText("cannot reach"));
  ASSERT_TRUE(emulator::bind_control_socket(control_socket_).ok());
  EXPECT_TRUE(Emulator::create_emulator(options_).ok());
}

TEST_F(EmulatorTest, RejectsInvalidOptions) {
  EXPECT_THAT(parse_emulator_options("{").status(), HasErrorText("invalid emulator options"));
  EXPECT_THAT(parse_emulator_options(R"({"version": 2})").status(), HasErrorText("format version is 2"));
  emulator_.reset();
  options_.nodes[0].proxy_address = "0.0.0.0:0";
  EXPECT_THAT(Emulator::create_emulator(options_).status(), HasErrorText("is not loopback"));
}

}  // namespace
}  // namespace tideline::net
