// The exchange of frames between two processes after their handshake. It decides when reports are sent, and
// when the peer counts as unresponsive. It does no I/O and reads no clock.
//
// A session outlasts any partition. While the peer is unresponsive, each frame is sent once and then
// discarded, so that memory stays bounded, a one-way partition passes frames, and no backlog follows the
// partition.
#pragma once

#include "net/link/session_receiver.h"
#include "net/link/session_sender.h"

namespace tideline::net {

struct SessionKeys {
  uint32_t session_id = 0;
  std::unique_ptr<Protection> sending;
  std::unique_ptr<Protection> receiving;
  // When the peer's certificate chain expires.
  Time expiry_time = Time::max();
  // See PeerStatistics::negotiated_version.
  ClusterVersion version = 0;
  // See KeyExchange::get_peer_chain.
  std::string peer_chain;
  // From this node's first message of the handshake to the peer's answer, which is at least a round trip.
  Duration handshake_duration{0};
};

class Session {
 public:
  // `options` and `statistics` must outlive the session.
  Session(const TransportOptions& options, NodeId peer, SessionKeys keys, UplinkPacer& uplink_pacer,
          PeerStatistics& statistics);

  void queue_frame(OutgoingFrame frame) { sender_.queue_frame(std::move(frame)); }
  void receive_datagram(std::string_view datagram, Time now, std::vector<IncomingFrame>& frames);
  // Sends what is due, and returns the time of the next call, unless a frame or datagram comes first.
  Time write_datagrams(Time now, DatagramSink& sink);

  uint32_t get_id() const { return id_; }
  // The peer has reported a datagram, so it has the session too.
  bool is_confirmed() const { return is_confirmed_; }
  bool is_unresponsive() const { return is_unresponsive_; }
  bool has_stalled_lane() const { return sender_.has_stalled_lane(); }
  bool has_malformed_stream() const { return receiver_.has_malformed_stream(); }

 private:
  void check_peer_timeout(Time now);
  Time get_probe_time() const;

  const TransportOptions& options_;
  uint32_t id_;
  PeerStatistics& statistics_;
  SessionSender sender_;
  SessionReceiver receiver_;
  bool is_confirmed_ = false;
  bool is_unresponsive_ = false;
  // When the peer becomes or stays unresponsive, unless it reports progress.
  Time timeout_time_ = Time::max();
  Time report_deadline_ = Time::max();
  size_t unreported_bytes_ = 0;
  Time last_report_time_;
  // When this node last sent a chunk or requested a report.
  Time last_request_time_;
};

}  // namespace tideline::net
