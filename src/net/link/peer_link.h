// All transport state for one peer: its handshakes, its current session, and the frames that wait for a
// session. It does no I/O and reads no clock. One thread at a time may call it.
#pragma once

#include <deque>
#include <optional>

#include "net/link/handshaker.h"
#include "net/socket_address.h"

namespace tideline::net {

class PeerLink {
 public:
  // The references must outlive the link.
  PeerLink(const TransportOptions& options, NodeId peer, const KeyExchangeFactory& make_key_exchange,
           HelloLimiter& hello_limiter, UplinkPacer& uplink_pacer);
  PeerLink(const PeerLink&) = delete;

  void queue_frame(OutgoingFrame frame, Time now);
  // Takes arbitrary bytes, and appends the frames that become complete to `frames`. `now` is the time of the
  // arrival, which may precede earlier calls of the other methods.
  void receive_datagram(std::string_view datagram, Time now, std::vector<IncomingFrame>& frames);
  // Sends what is due, and returns the time of the next call, unless a frame or datagram comes first.
  Time write_datagrams(Time now, DatagramSink& sink);
  // The kernel refused a datagram for the peer at `address`, with the errno value `error`.
  void record_send_error(const SocketAddress& address, int error, Time now);
  // Ends the session unless `exchange`, which has the reloaded certificates, accepts the peer's.
  void apply_certificates(const KeyExchange& exchange);
  const PeerStatistics& get_statistics() const { return statistics_; }

 private:
  struct WaitingFrame {
    Time expiry_time;
    OutgoingFrame frame;
  };

  void start_session(SessionKeys keys, Time now);
  void end_unusable_session(Time now);
  void end_session();
  Time write_session_datagrams(Time now, DatagramSink& sink);
  OutgoingFrame take_waiting_frame();
  void update_connection_state();

  const TransportOptions& options_;
  NodeId peer_;
  UplinkPacer& uplink_pacer_;
  PeerStatistics statistics_;
  Handshaker handshaker_;
  std::optional<Session> session_;
  // When the certificate chain that the peer showed for session_ expires.
  Time session_expiry_time_ = Time::max();
  std::string session_peer_chain_;
  // The first report of session_ may take this long, even if the round trip exceeds the peer timeout.
  Time confirmation_deadline_;
  std::deque<WaitingFrame> waiting_frames_;
  std::array<size_t, kLaneCount> waiting_bytes_{};
  // The peer sent a datagram of another session while it was unresponsive in this one.
  bool has_session_mismatch_ = false;
  bool was_ever_connected_ = false;
  LogThrottle congestion_log_;
  LogThrottle datagram_size_log_;
  LogThrottle send_error_log_;
  RateLimiter expiry_log_{std::chrono::days(1)};
  Time next_write_time_ = Time::min();
};

}  // namespace tideline::net
