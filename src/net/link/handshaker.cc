#include "net/link/handshaker.h"

#include <absl/strings/escaping.h>
#include <openssl/rand.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/check.h"

namespace tideline::net {
namespace {

using namespace std::chrono_literals;

constexpr Duration kRetransmissionInterval = 100ms;
// The time until this node initiates after a failure, or after it answered a hello.
constexpr Duration kAttemptDelay = 1s;
constexpr size_t kMaxAnsweredCount = 4;
constexpr size_t kMaxLoggedBytes = 200;

uint64_t generate_nonce() {
  uint64_t nonce = 0;
  TIDELINE_CHECK(RAND_bytes(reinterpret_cast<unsigned char*>(&nonce), sizeof nonce) == 1);
  return nonce;
}

std::string escape_peer_text(const std::string& text) {
  return absl::CHexEscape(text.substr(0, kMaxLoggedBytes));
}

}  // namespace

Handshaker::Handshaker(const TransportOptions& options, NodeId peer,
                       const KeyExchangeFactory& make_key_exchange, PeerStatistics& statistics)
    : options_(options), peer_(peer), make_key_exchange_(make_key_exchange), statistics_(statistics) {}

std::optional<SessionKeys> Handshaker::receive_datagram(std::string_view datagram, Time now) {
  const std::optional<std::string_view> payload = checksum_->open_datagram(datagram);
  if (!payload) return std::nullopt;
  if (const uint8_t version = load_value<DatagramHeader>(datagram).version; version != kProtocolVersion) {
    const std::string cause = fmt::format("protocol version is {}, expected {}", version, kProtocolVersion);
    refuse_message({.step = HandshakeStep::kRefusal}, absl::FailedPreconditionError(cause), now);
    return std::nullopt;
  }
  HandshakeMessage message;
  if (!decode(*payload, message)) return std::nullopt;

  if (message.step == HandshakeStep::kRefusal) {
    if (peer_refusal_log_.admit_message(now)) {
      spdlog::warn("peer {} refused this node: {}", options_.nodes[peer_].name,
                   escape_peer_text(message.bytes));
    }
  } else if (const absl::Status status = check_compatibility(message); !status.ok()) {
    refuse_message(message, status, now);
  } else if (message.step == HandshakeStep::kHello) {
    receive_hello(message, now);
  } else {
    return message.step == HandshakeStep::kReply ? receive_reply(message, now) : receive_finish(message, now);
  }
  return std::nullopt;
}

absl::Status Handshaker::check_compatibility(const HandshakeMessage& message) const {
  const auto make_error = [](std::string_view field, const auto& actual, const auto& expected) {
    return absl::FailedPreconditionError(fmt::format("{} is {}, expected {}", field, actual, expected));
  };
  if (message.cluster_id != options_.cluster_id) {
    return make_error("cluster id", escape_peer_text(message.cluster_id), options_.cluster_id);
  }
  if (message.topology_fingerprint != options_.topology_fingerprint) {
    return make_error("topology fingerprint", message.topology_fingerprint, options_.topology_fingerprint);
  }
  if (message.receiver != options_.node)
    return make_error("receiver node id", message.receiver, options_.node);
  if (message.uses_tls != options_.tls.has_value()) {
    return make_error("use of TLS", message.uses_tls, options_.tls.has_value());
  }
  return absl::OkStatus();
}

uint64_t Handshaker::get_responder_nonce() const {
  return answered_.empty() ? 0 : answered_.front().message.responder_nonce;
}

void Handshaker::start_attempt(Time now) {
  std::unique_ptr<KeyExchange> key_exchange = make_key_exchange_(peer_, /*is_initiator=*/true);
  absl::StatusOr<std::string> flight = key_exchange->exchange_flight({});
  TIDELINE_CHECK(flight.ok());
  HandshakeMessage hello =
      make_message(HandshakeStep::kHello, generate_nonce(), get_responder_nonce(), *flight);
  hello.proof = key_exchange->make_hello_proof(encode(hello));
  initiated_ = {std::move(key_exchange), std::move(hello)};
  unconfirmed_finish_.reset();
  retransmission_time_ = now;
}

void Handshaker::receive_hello(const HandshakeMessage& hello, Time now) {
  std::unique_ptr<KeyExchange> key_exchange = make_key_exchange_(peer_, /*is_initiator=*/false);
  HandshakeMessage content = hello;
  content.proof.clear();
  if (const absl::Status status = key_exchange->check_hello_proof(encode(content), hello.proof); !status.ok())
    return refuse_message(hello, status, now);
  const bool is_peer_awaiting_finish =
      unconfirmed_finish_ && unconfirmed_finish_->responder_nonce == hello.responder_nonce;
  if (is_peer_awaiting_finish || (initiated_ && options_.node < peer_)) {
    retransmission_time_ = now;
    return;
  }
  for (const Attempt& attempt : answered_) {
    if (attempt.message.initiator_nonce != hello.initiator_nonce) continue;
    response_ = attempt.message;
    return;
  }
  absl::StatusOr<std::string> flight = key_exchange->exchange_flight(hello.bytes);
  if (!flight.ok()) return refuse_message(hello, flight.status(), now);
  const uint64_t responder_nonce = answered_.empty() ? generate_nonce() : get_responder_nonce();
  response_ = make_message(HandshakeStep::kReply, hello.initiator_nonce, responder_nonce, *flight);
  answered_.push_back({std::move(key_exchange), *response_});
  if (answered_.size() > kMaxAnsweredCount) answered_.pop_front();
  initiated_.reset();
  next_attempt_time_ = now + kAttemptDelay;
}

std::optional<SessionKeys> Handshaker::receive_reply(const HandshakeMessage& reply, Time now) {
  if (!initiated_ || initiated_->message.initiator_nonce != reply.initiator_nonce) return std::nullopt;
  const Attempt attempt = *std::exchange(initiated_, std::nullopt);
  std::string flight;
  std::optional<SessionKeys> keys = complete_exchange(*attempt.key_exchange, reply, flight, now);
  if (keys) {
    unconfirmed_finish_ =
        make_message(HandshakeStep::kFinish, reply.initiator_nonce, reply.responder_nonce, flight);
    retransmission_time_ = now;
  }
  return keys;
}

std::optional<SessionKeys> Handshaker::receive_finish(const HandshakeMessage& finish, Time now) {
  const auto entry = std::ranges::find(answered_, finish.initiator_nonce, [](const Attempt& attempt) {
    return attempt.message.initiator_nonce;
  });
  if (entry == answered_.end() || finish.responder_nonce != get_responder_nonce()) return std::nullopt;
  const Attempt attempt = std::move(*entry);
  answered_.erase(entry);
  std::string unused_flight;
  return complete_exchange(*attempt.key_exchange, finish, unused_flight, now);
}

std::optional<SessionKeys> Handshaker::complete_exchange(KeyExchange& key_exchange,
                                                         const HandshakeMessage& message, std::string& output,
                                                         Time now) {
  next_attempt_time_ = now + kAttemptDelay;
  // The context binds the keys to the fields of the handshake that TLS does not cover.
  const auto make_protection = [&](NodeId sender, NodeId receiver) {
    return key_exchange.make_protection(encode(kProtocolVersion, options_.cluster_id,
                                               options_.topology_fingerprint, message.initiator_nonce,
                                               message.responder_nonce, sender, receiver));
  };
  absl::StatusOr<std::string> flight = key_exchange.exchange_flight(message.bytes);
  auto sending = make_protection(options_.node, peer_);
  auto receiving = make_protection(peer_, options_.node);
  for (const absl::Status& status : {flight.status(), sending.status(), receiving.status()}) {
    if (status.ok()) continue;
    refuse_message(message, status, now);
    return std::nullopt;
  }
  output = *std::move(flight);
  initiated_.reset();
  answered_.clear();
  unconfirmed_finish_.reset();
  const auto session_id = static_cast<uint32_t>(message.initiator_nonce ^ message.responder_nonce);
  return SessionKeys{session_id, *std::move(sending), *std::move(receiving)};
}

void Handshaker::refuse_message(const HandshakeMessage& message, const absl::Status& cause, Time now) {
  const std::string text(cause.message());
  ++statistics_.refused_handshakes;
  if (refusal_log_.admit_message(now)) spdlog::warn("refused peer {}: {}", options_.nodes[peer_].name, text);
  // A forged message must not displace the reply to a genuine hello.
  if (message.step == HandshakeStep::kRefusal || response_) return;
  response_ = make_message(HandshakeStep::kRefusal, message.initiator_nonce, message.responder_nonce, text);
}

HandshakeMessage Handshaker::make_message(HandshakeStep step, uint64_t initiator_nonce,
                                          uint64_t responder_nonce, std::string bytes) const {
  return {step,
          options_.cluster_id,
          options_.topology_fingerprint,
          peer_,
          options_.tls.has_value(),
          initiator_nonce,
          responder_nonce,
          std::move(bytes)};
}

Time Handshaker::write_datagrams(bool needs_session, bool is_session_confirmed, Time now,
                                 DatagramSink& sink) {
  if (response_) write_message(*std::exchange(response_, std::nullopt), sink);
  if (is_session_confirmed) unconfirmed_finish_.reset();
  if (!needs_session) initiated_.reset();
  if (needs_session && !initiated_) {
    if (now < next_attempt_time_) return next_attempt_time_;
    start_attempt(now);
  }
  if (!initiated_ && !unconfirmed_finish_) return Time::max();
  if (now >= retransmission_time_) {
    write_message(initiated_ ? initiated_->message : *unconfirmed_finish_, sink);
    retransmission_time_ = now + kRetransmissionInterval;
  }
  return retransmission_time_;
}

void Handshaker::write_message(const HandshakeMessage& message, DatagramSink& sink) {
  const DatagramHeader header{.type = DatagramType::kHandshake, .sender = options_.node};
  const std::string payload = encode(message);
  const size_t size = sizeof header + payload.size() + checksum_->get_trailer_size();
  char* datagram = sink.reserve_datagram(size);
  std::memcpy(datagram, &header, sizeof header);
  payload.copy(datagram + sizeof header, payload.size());
  checksum_->seal_datagram(datagram, sizeof header + payload.size());
  sink.commit_datagram(size);
}

}  // namespace tideline::net
