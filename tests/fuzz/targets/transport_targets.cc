// The parsers of the peer transport. Each input gets a valid checksum, so that it reaches them.
#include <spdlog/spdlog.h>

#include "fuzz/targets/fuzz_target.h"
#include "net/link/handshaker.h"

namespace tideline::fuzz {
namespace {

using namespace std::chrono_literals;

constexpr Time kStartTime{1h};
constexpr int kMaxDatagramCount = 32;

class DatagramList final : public net::DatagramSink {
 public:
  char* reserve_datagram(size_t max_size) override {
    buffer_.assign(max_size, '\0');
    return buffer_.data();
  }
  void commit_datagram(size_t size) override { datagrams.push_back(buffer_.substr(0, size)); }

  Corpus datagrams;

 private:
  std::string buffer_;
};

TransportOptions make_options(NodeId node) {
  return {.node = node, .nodes = {{"first"}, {"second"}}, .cluster_id = "cluster"};
}

std::string append_checksum(std::string_view input) {
  const auto protection = net::make_checksum_protection();
  std::string datagram(input);
  datagram.resize(std::max(datagram.size(), sizeof(net::DatagramHeader)) + protection->get_trailer_size());
  protection->seal_datagram(datagram.data(), datagram.size() - protection->get_trailer_size());
  return datagram;
}

Corpus remove_checksums(Corpus datagrams) {
  for (std::string& datagram : datagrams)
    datagram.resize(datagram.size() - net::make_checksum_protection()->get_trailer_size());
  return datagrams;
}

struct HandshakeEndpoint {
  explicit HandshakeEndpoint(NodeId node) : options(make_options(node)) {}

  Corpus write_datagrams(bool needs_session) {
    DatagramList sink;
    handshaker.write_datagrams(needs_session, false, kStartTime, sink);
    return sink.datagrams;
  }

  TransportOptions options;
  net::KeyExchangeFactory make_key_exchange = net::make_key_exchange_factory(options, options.tls).value();
  PeerStatistics statistics;
  net::HelloLimiter hello_limiter;
  net::Handshaker handshaker{options, static_cast<NodeId>(1 - options.node), make_key_exchange, hello_limiter,
                             statistics};
};

bool run_handshake_datagram(std::string_view input) {
  spdlog::set_level(spdlog::level::err);
  HandshakeEndpoint endpoint(1);
  endpoint.write_datagrams(true);
  endpoint.handshaker.receive_datagram(append_checksum(input), kStartTime);
  return !endpoint.write_datagrams(true).empty();
}

Corpus record_handshake() {
  HandshakeEndpoint initiator(0);
  HandshakeEndpoint responder(1);
  Corpus corpus = initiator.write_datagrams(true);
  for (HandshakeEndpoint* endpoint : {&responder, &initiator}) {
    endpoint->handshaker.receive_datagram(corpus.back(), kStartTime);
    corpus.push_back(endpoint->write_datagrams(false).at(0));
  }
  return remove_checksums(corpus);
}

struct SessionEndpoint {
  explicit SessionEndpoint(NodeId node) : options(make_options(node)) {}

  Corpus send_frames(Time now) {
    for (const auto& [lane, size] :
         {std::pair{Lane::kControl, 30}, {Lane::kReplication, 2000}, {Lane::kBulk, 300}}) {
      session.queue_frame({static_cast<NodeId>(1 - options.node), lane, "header", std::string(size, 'x')});
    }
    DatagramList sink;
    session.write_datagrams(now, sink);
    return sink.datagrams;
  }

  TransportOptions options;
  net::UplinkPacer uplink_pacer;
  PeerStatistics statistics;
  net::Session session{options,
                       static_cast<NodeId>(1 - options.node),
                       {1, net::make_checksum_protection(), net::make_checksum_protection()},
                       uplink_pacer,
                       statistics};
  std::vector<IncomingFrame> frames;
};

// The input is a sequence of length-prefixed datagrams, since parity and reassembly span several.
bool run_session_datagrams(std::string_view input) {
  SessionEndpoint endpoint(1);
  Time now = kStartTime;
  Decoder decoder(input);
  std::string_view datagram;
  for (int count = 0; count < kMaxDatagramCount && decoder.read(datagram); ++count, now += 10ms) {
    // Sending costs far more than receiving, and a few datagrams in flight suffice for acknowledgements.
    if (count % 4 == 0) endpoint.send_frames(now);
    endpoint.session.receive_datagram(append_checksum(datagram), now, endpoint.frames);
  }
  endpoint.send_frames(now + 10s);
  return !endpoint.frames.empty();
}

// Records a link that loses every fifth datagram, which causes retransmissions and parity.
Corpus record_session() {
  SessionEndpoint sender(0);
  SessionEndpoint receiver(1);
  Corpus corpus = {""};
  int datagram_count = 0;
  for (Time now = kStartTime; now < kStartTime + 100ms; now += 10ms) {
    corpus.push_back(corpus.back());
    for (const std::string& datagram : remove_checksums(sender.send_frames(now))) {
      if (++datagram_count % 5 == 0) continue;
      receiver.session.receive_datagram(append_checksum(datagram), now, receiver.frames);
      append_encoded(corpus.back(), datagram);
    }
    for (const std::string& datagram : receiver.send_frames(now))
      sender.session.receive_datagram(datagram, now, sender.frames);
  }
  return corpus;
}

}  // namespace

const FuzzTarget kHandshakeDatagramTarget = {"handshake_datagram", run_handshake_datagram, record_handshake};
const FuzzTarget kSessionDatagramTarget = {"session_datagrams", run_session_datagrams, record_session};

}  // namespace tideline::fuzz
