// Runs the handshakes with one peer: hello, reply, finish. It does no I/O and reads no clock.
//
// Either node may initiate, so a restarted node does not wait to be contacted. If both do, the lower NodeId
// stays the initiator. Only the initiator retransmits. An unfinished handshake does not affect an existing
// session.
//
// A responder that gets no finish initiates too, and names the nonce of its replies in its hello. An
// initiator that has completed one of those handshakes then repeats its finish instead of replying, because a
// new session would drop the frames in the current one. A restarted peer names no such nonce.
//
// A signed hello may be a replay. If answering it would evict another handshake or exceed the node's rate of
// signature checks, the responder sends a challenge to the peer's address instead. A hello that repeats the
// challenge is fresh, and is answered regardless.
#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "net/link/key_exchange.h"
#include "net/link/rate_limiter.h"
#include "net/link/session.h"

namespace tideline::net {

// Limits the signature checks of hellos without a challenge, for all peers of a node together. They run on
// the thread that serves every session.
struct HelloLimiter : RateLimiter {
  HelloLimiter() : RateLimiter(std::chrono::milliseconds(10), /*burst_count=*/512) {}

  // The sender chooses the certificates, and with them the cost of a check. So a check counts for this
  // multiple of its CPU time, which bounds their share of the thread.
  static constexpr int kCpuTimeFactor = 10;
  // Returns the CPU time of the calling thread. Checks take no time on a simulated clock.
  std::function<Duration()> read_cpu_time = [] { return Duration(0); };
};

class Handshaker {
 public:
  // The references must outlive the handshaker.
  Handshaker(const TransportOptions& options, NodeId peer, const KeyExchangeFactory& make_key_exchange,
             HelloLimiter& hello_limiter, PeerStatistics& statistics);

  // Returns the keys of a new session if the kHandshake datagram completes a handshake.
  std::optional<SessionKeys> receive_datagram(std::string_view datagram, Time now);
  // Initiates while `needs_session`, and repeats the finish message until `is_session_confirmed`. Returns the
  // time of the next call.
  Time write_datagrams(bool needs_session, bool is_session_confirmed, Time now, DatagramSink& sink);
  // Forgets the exchanges in progress, whose certificates are outdated.
  void discard_exchanges();

 private:
  struct Attempt {
    uint64_t get_initiator_nonce() const { return message.initiator_nonce; }

    std::unique_ptr<KeyExchange> key_exchange;
    // The hello or the reply that this node sent.
    HandshakeMessage message;
    Time start_time;
    // The next write_datagrams sends the reply.
    bool is_reply_due = false;
  };

  absl::Status check_compatibility(const HandshakeMessage& message) const;
  // Returns the nonce that all replies in answered_ share, or 0 if there are none.
  uint64_t get_responder_nonce() const;
  void start_attempt(Time now);
  // Signs the hello of initiated_ with `challenge`, and makes it due.
  void prepare_hello(uint64_t challenge, Time now);
  // Returns the key exchange for a new hello, or null if the hello is challenged, dropped or refused.
  std::unique_ptr<KeyExchange> authenticate_hello(const HandshakeMessage& hello, Time now);
  void receive_challenge(const HandshakeMessage& message, Time now);
  void write_responses(DatagramSink& sink);
  void receive_hello(const HandshakeMessage& hello, Time now);
  std::optional<SessionKeys> receive_reply(const HandshakeMessage& reply, Time now);
  std::optional<SessionKeys> receive_finish(const HandshakeMessage& finish, Time now);
  // Passes the last flight that this node receives, and stores its own last flight in `output`.
  std::optional<SessionKeys> complete_exchange(const Attempt& attempt, const HandshakeMessage& message,
                                               std::string& output, Time now);
  void refuse_message(const HandshakeMessage& message, const absl::Status& cause, Time now);
  HandshakeMessage make_message(HandshakeStep step, uint64_t initiator_nonce, uint64_t responder_nonce,
                                std::string bytes) const;
  void write_message(const HandshakeMessage& message, DatagramSink& sink);

  const TransportOptions& options_;
  NodeId peer_;
  const KeyExchangeFactory& make_key_exchange_;
  HelloLimiter& hello_limiter_;
  PeerStatistics& statistics_;
  std::unique_ptr<Protection> checksum_ = make_checksum_protection();

  std::optional<Attempt> initiated_;
  std::deque<Attempt> answered_;
  std::optional<HandshakeMessage> unconfirmed_finish_;
  // The refusal that the next write_datagrams sends, and the nonces of the hellos that it challenges.
  std::optional<HandshakeMessage> refusal_;
  std::vector<uint64_t> challenged_nonces_;
  // Changes with each completed handshake.
  uint64_t challenge_;
  RateLimiter challenged_hello_limiter_{std::chrono::milliseconds(50)};
  Time retransmission_time_;
  Time next_attempt_time_;
  Time refusal_expiry_time_;
  LogThrottle refusal_log_;
  LogThrottle peer_refusal_log_;
};

}  // namespace tideline::net
