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
// A refused peer that still runs tries again within this time.
constexpr Duration kRefusalLifetime = 3 * kAttemptDelay;
constexpr size_t kMaxAnsweredCount = 4;
// As many datagrams as the transport usually receives between two writes.
constexpr size_t kMaxChallengedCount = 512;
constexpr size_t kMaxLoggedBytes = 200;

uint64_t generate_nonce() {
  uint64_t nonce = 0;
  TIDELINE_CHECK(RAND_bytes(reinterpret_cast<unsigned char*>(&nonce), sizeof nonce) == 1);
  return nonce;
}

std::string escape_peer_text(const std::string& text) {
  return absl::CHexEscape(text.substr(0, kMaxLoggedBytes));
}

std::string describe_versions(std::string_view node_name, const ClusterVersions& versions) {
  return fmt::format("{} uses cluster version {} and supports {} to {}", node_name, versions.active,
                     versions.oldest, versions.newest);
}

}  // namespace

Handshaker::Handshaker(const TransportOptions& options, NodeId peer,
                       const KeyExchangeFactory& make_key_exchange, HelloLimiter& hello_limiter,
                       PeerStatistics& statistics)
    : options_(options),
      peer_(peer),
      make_key_exchange_(make_key_exchange),
      hello_limiter_(hello_limiter),
      statistics_(statistics),
      challenge_(generate_nonce()) {}

std::optional<SessionKeys> Handshaker::receive_datagram(std::string_view datagram, Time now) {
  const std::optional<std::string_view> payload = checksum_->open_datagram(datagram);
  if (!payload) return std::nullopt;
  if (const uint8_t format = load_value<DatagramHeader>(datagram).format; format != kDatagramFormat) {
    const std::string cause = fmt::format(
        "datagram format is {}, expected {}{}", format, kDatagramFormat,
        format < kDatagramFormat ? ": the peer runs a release before 0.3.0 and must be upgraded" : "");
    refuse_message({.step = HandshakeStep::kRefusal}, absl::FailedPreconditionError(cause), now);
    return std::nullopt;
  }
  HandshakeMessage message;
  if (!decode(*payload, message)) return std::nullopt;

  if (message.step == HandshakeStep::kRefusal) {
    if (peer_refusal_log_.admit_event(now)) {
      spdlog::warn("peer {} refused this node: {}", options_.nodes[peer_].name,
                   escape_peer_text(message.bytes));
    }
  } else if (const absl::Status status = check_compatibility(message); !status.ok()) {
    refuse_message(message, status, now);
  } else if (message.step == HandshakeStep::kHello) {
    receive_hello(message, now);
  } else if (message.step == HandshakeStep::kChallenge) {
    receive_challenge(message, now);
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
  if (options_.nodes[peer_].is_removed) {
    return absl::FailedPreconditionError(
        fmt::format("node {} was removed from the cluster", options_.nodes[peer_].name));
  }
  if (!message.versions.is_compatible_with(options_.versions)) {
    return absl::FailedPreconditionError(
        fmt::format("{}, but {}", describe_versions(options_.nodes[peer_].name, message.versions),
                    describe_versions(options_.nodes[options_.node].name, options_.versions)));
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
  initiated_ = {std::move(key_exchange),
                make_message(HandshakeStep::kHello, generate_nonce(), get_responder_nonce(), *flight), now};
  unconfirmed_finish_.reset();
  prepare_hello(/*challenge=*/0, now);
}

void Handshaker::prepare_hello(uint64_t challenge, Time now) {
  HandshakeMessage& hello = initiated_->message;
  hello.challenge = challenge;
  hello.proof.clear();
  hello.proof = initiated_->key_exchange->make_hello_proof(encode(hello));
  retransmission_time_ = now;
}

void Handshaker::receive_challenge(const HandshakeMessage& message, Time now) {
  if (initiated_ && initiated_->message.initiator_nonce == message.initiator_nonce &&
      initiated_->message.challenge != message.challenge) {
    prepare_hello(message.challenge, now);
  }
}

std::unique_ptr<KeyExchange> Handshaker::authenticate_hello(const HandshakeMessage& hello, Time now) {
  const bool is_challenged = hello.challenge == challenge_;
  RateLimiter& limiter = is_challenged ? challenged_hello_limiter_ : hello_limiter_;
  if (is_challenged) {
    if (!limiter.admit_event(now)) return nullptr;
  } else if (answered_.size() == kMaxAnsweredCount || !limiter.admit_event(now)) {
    if (challenged_nonces_.size() < kMaxChallengedCount) challenged_nonces_.push_back(hello.initiator_nonce);
    return nullptr;
  }
  const Duration start_cpu_time = hello_limiter_.read_cpu_time();
  std::unique_ptr<KeyExchange> key_exchange = make_key_exchange_(peer_, /*is_initiator=*/false);
  HandshakeMessage content = hello;
  content.proof.clear();
  const absl::Status status = key_exchange->check_hello_proof(encode(content), hello.proof);
  limiter.extend_last_event((hello_limiter_.read_cpu_time() - start_cpu_time) * HelloLimiter::kCpuTimeFactor);
  if (status.ok()) return key_exchange;
  refuse_message(hello, status, now);
  return nullptr;
}

void Handshaker::receive_hello(const HandshakeMessage& hello, Time now) {
  const auto answered = std::ranges::find(answered_, hello.initiator_nonce, &Attempt::get_initiator_nonce);
  std::unique_ptr<KeyExchange> key_exchange;
  if (answered == answered_.end()) {
    key_exchange = authenticate_hello(hello, now);
    if (key_exchange == nullptr) return;
  }
  const bool is_peer_awaiting_finish =
      unconfirmed_finish_ && unconfirmed_finish_->responder_nonce == hello.responder_nonce;
  if (is_peer_awaiting_finish || (initiated_ && options_.node < peer_)) {
    retransmission_time_ = now;
    return;
  }
  if (answered != answered_.end()) {
    answered->is_reply_due = true;
    return;
  }
  absl::StatusOr<std::string> flight = key_exchange->exchange_flight(hello.bytes);
  if (!flight.ok()) return refuse_message(hello, flight.status(), now);
  const uint64_t responder_nonce = answered_.empty() ? generate_nonce() : get_responder_nonce();
  answered_.push_back({std::move(key_exchange),
                       make_message(HandshakeStep::kReply, hello.initiator_nonce, responder_nonce, *flight),
                       now,
                       /*is_reply_due=*/true});
  if (answered_.size() > kMaxAnsweredCount) answered_.pop_front();
  initiated_.reset();
  next_attempt_time_ = now + kAttemptDelay;
}

std::optional<SessionKeys> Handshaker::receive_reply(const HandshakeMessage& reply, Time now) {
  if (!initiated_ || initiated_->message.initiator_nonce != reply.initiator_nonce) return std::nullopt;
  const Attempt attempt = *std::exchange(initiated_, std::nullopt);
  std::string flight;
  std::optional<SessionKeys> keys = complete_exchange(attempt, reply, flight, now);
  if (keys) {
    unconfirmed_finish_ =
        make_message(HandshakeStep::kFinish, reply.initiator_nonce, reply.responder_nonce, flight);
    retransmission_time_ = now;
  }
  return keys;
}

std::optional<SessionKeys> Handshaker::receive_finish(const HandshakeMessage& finish, Time now) {
  const auto entry = std::ranges::find(answered_, finish.initiator_nonce, &Attempt::get_initiator_nonce);
  if (entry == answered_.end() || finish.responder_nonce != get_responder_nonce()) return std::nullopt;
  const Attempt attempt = std::move(*entry);
  answered_.erase(entry);
  std::string unused_flight;
  return complete_exchange(attempt, finish, unused_flight, now);
}

std::optional<SessionKeys> Handshaker::complete_exchange(const Attempt& attempt,
                                                         const HandshakeMessage& message, std::string& output,
                                                         Time now) {
  KeyExchange& key_exchange = *attempt.key_exchange;
  next_attempt_time_ = now + kAttemptDelay;
  // The context binds the keys to the fields of the handshake that TLS does not cover. If either node's
  // versions were altered in transit to force a downgrade, the two nodes derive different keys.
  const auto get_versions = [&](NodeId node) { return node == peer_ ? message.versions : options_.versions; };
  const auto make_protection = [&](NodeId sender, NodeId receiver) {
    return key_exchange.make_protection(
        encode(kDatagramFormat, options_.cluster_id, options_.topology_fingerprint, message.initiator_nonce,
               message.responder_nonce, sender, receiver, get_versions(sender), get_versions(receiver)));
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
  challenge_ = generate_nonce();
  unconfirmed_finish_.reset();
  const auto session_id = static_cast<uint32_t>(message.initiator_nonce ^ message.responder_nonce);
  return SessionKeys{session_id,
                     *std::move(sending),
                     *std::move(receiving),
                     key_exchange.get_expiry_time(now),
                     std::min(message.versions.newest, options_.versions.newest),
                     key_exchange.get_peer_chain(),
                     now - attempt.start_time};
}

void Handshaker::discard_exchanges() {
  initiated_.reset();
  answered_.clear();
}

void Handshaker::refuse_message(const HandshakeMessage& message, const absl::Status& cause, Time now) {
  const std::string text(cause.message());
  ++statistics_.refused_handshakes;
  statistics_.refusal_cause = text;
  refusal_expiry_time_ = now + kRefusalLifetime;
  if (refusal_log_.admit_event(now)) spdlog::warn("refused peer {}: {}", options_.nodes[peer_].name, text);
  if (message.step == HandshakeStep::kRefusal) return;
  refusal_ = make_message(HandshakeStep::kRefusal, message.initiator_nonce, message.responder_nonce, text);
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
          std::move(bytes),
          /*proof=*/{},
          /*challenge=*/0,
          options_.versions};
}

Time Handshaker::write_datagrams(bool needs_session, bool is_session_confirmed, Time now,
                                 DatagramSink& sink) {
  write_responses(sink);
  if (now >= refusal_expiry_time_) statistics_.refusal_cause.clear();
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

void Handshaker::write_responses(DatagramSink& sink) {
  for (Attempt& attempt : answered_) {
    if (std::exchange(attempt.is_reply_due, false)) write_message(attempt.message, sink);
  }
  if (refusal_) write_message(*std::exchange(refusal_, std::nullopt), sink);
  for (const uint64_t initiator_nonce : challenged_nonces_) {
    HandshakeMessage message = make_message(HandshakeStep::kChallenge, initiator_nonce, 0, {});
    message.challenge = challenge_;
    write_message(message, sink);
  }
  challenged_nonces_.clear();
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
