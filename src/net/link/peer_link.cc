#include "net/link/peer_link.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <system_error>
#include <utility>

namespace tideline::net {
namespace {

constexpr Duration kExpiryWarningDuration = std::chrono::days(30);
// A handshake also lasts long if the peer was down, which says nothing about the round trip.
constexpr Duration kMaxHandshakeRoundTrip = std::chrono::seconds(30);

}  // namespace

PeerLink::PeerLink(const TransportOptions& options, NodeId peer, const KeyExchangeFactory& make_key_exchange,
                   HelloLimiter& hello_limiter, UplinkPacer& uplink_pacer)
    : options_(options),
      peer_(peer),
      uplink_pacer_(uplink_pacer),
      handshaker_(options, peer, make_key_exchange, hello_limiter, statistics_) {}

void PeerLink::queue_frame(OutgoingFrame frame, Time now) {
  next_write_time_ = now;
  size_t& waiting_bytes = waiting_bytes_[static_cast<size_t>(frame.lane)];
  if (frame.get_size() > kMaxFrameBytes || waiting_bytes >= options_.max_queued_bytes) {
    ++statistics_.dropped_frames;
  } else if (session_) {
    session_->queue_frame(std::move(frame));
  } else {
    waiting_bytes += frame.get_size();
    waiting_frames_.push_back({now + options_.peer_timeout, std::move(frame)});
  }
}

OutgoingFrame PeerLink::take_waiting_frame() {
  OutgoingFrame frame = std::move(waiting_frames_.front().frame);
  waiting_frames_.pop_front();
  waiting_bytes_[static_cast<size_t>(frame.lane)] -= frame.get_size();
  return frame;
}

void PeerLink::receive_datagram(std::string_view datagram, Time now, std::vector<IncomingFrame>& frames) {
  if (datagram.size() < sizeof(DatagramHeader)) return;
  next_write_time_ = now;
  const auto header = load_value<DatagramHeader>(datagram);
  if (header.type == DatagramType::kHandshake) {
    if (auto keys = handshaker_.receive_datagram(datagram, now)) start_session(*std::move(keys), now);
  } else if (session_ && header.session_id == session_->get_id()) {
    const double previous_limit = statistics_.send_rate_limit;
    const uint64_t previous_bytes = statistics_.received_bytes;
    session_->receive_datagram(datagram, now, frames);
    if (statistics_.received_bytes != previous_bytes) options_.on_datagram(peer_);
    if (statistics_.send_rate_limit < previous_limit && congestion_log_.admit_event(now)) {
      spdlog::warn("the link to peer {} is congested: its limit is now {:.1f} MB/s",
                   options_.nodes[peer_].name, statistics_.send_rate_limit / 1e6);
    }
  } else if (session_ && session_->is_unresponsive()) {
    has_session_mismatch_ = true;
  }
}

void PeerLink::record_send_error(const SocketAddress& address, int error, Time now) {
  ++statistics_.send_errors;
  if (!send_error_log_.admit_event(now)) return;
  spdlog::warn("cannot send to peer {} at {}: {}", options_.nodes[peer_].name, address.format_text(),
               std::generic_category().message(error));
}

void PeerLink::start_session(SessionKeys keys, Time now) {
  if (was_ever_connected_) options_.on_new_session(peer_);
  confirmation_deadline_ = now + 2 * std::min(keys.handshake_duration, kMaxHandshakeRoundTrip);
  session_expiry_time_ = keys.expiry_time;
  session_peer_chain_ = std::move(keys.peer_chain);
  statistics_.negotiated_version = keys.version;
  statistics_.datagram_bytes = kBaseDatagramBytes;
  session_.emplace(options_, peer_, std::move(keys), uplink_pacer_, statistics_);
  statistics_.is_connected = false;
  statistics_.send_rate_limit = 0;
  while (!waiting_frames_.empty()) session_->queue_frame(take_waiting_frame());
}

void PeerLink::end_unusable_session(Time now) {
  if (session_->has_malformed_stream()) {
    spdlog::warn("peer {} sent a frame length above {} bytes", options_.nodes[peer_].name, kMaxFrameBytes);
  } else if (now >= session_expiry_time_) {
    spdlog::warn("the certificate of peer {} has expired, which ends its session",
                 options_.nodes[peer_].name);
  } else if (session_->is_confirmed() || !session_->is_unresponsive() || now < confirmation_deadline_) {
    return;
  }
  end_session();
}

void PeerLink::apply_certificates(const KeyExchange& exchange) {
  handshaker_.discard_exchanges();
  next_write_time_ = Time::min();
  if (!session_) return;
  const absl::Status status = exchange.verify_peer_chain(session_peer_chain_);
  if (status.ok()) return;
  spdlog::warn("the session with peer {} ends: {}", options_.nodes[peer_].name,
               std::string(status.message()));
  end_session();
}

void PeerLink::end_session() {
  session_.reset();
  statistics_.is_connected = false;
  statistics_.queued_bytes = 0;
}

void PeerLink::update_connection_state() {
  const bool is_connected =
      session_ && session_->is_confirmed() && !session_->is_unresponsive() && !session_->has_stalled_lane();
  if (is_connected == std::exchange(statistics_.is_connected, is_connected)) return;
  const std::string& name = options_.nodes[peer_].name;
  if (is_connected) {
    if (std::exchange(was_ever_connected_, true)) ++statistics_.reconnections;
    spdlog::info("connected to peer {}", name);
  } else if (session_->has_stalled_lane()) {
    spdlog::warn("the path to peer {} passes reports but drops data: it must carry datagrams of {} bytes",
                 name, kBaseDatagramBytes);
  } else {
    spdlog::warn("peer {} has acknowledged nothing for {} ms", name, options_.peer_timeout.count() / 1000);
  }
}

Time PeerLink::write_session_datagrams(Time now, DatagramSink& sink) {
  const std::string& name = options_.nodes[peer_].name;
  const size_t previous_size = statistics_.datagram_bytes;
  const Time next_write_time = session_->write_datagrams(now, sink);
  if (statistics_.datagram_bytes < previous_size && datagram_size_log_.admit_event(now)) {
    spdlog::warn("peer {} acknowledges no datagram of {} bytes: using {} bytes until it does", name,
                 previous_size, statistics_.datagram_bytes);
  }
  if (now + kExpiryWarningDuration > session_expiry_time_ && expiry_log_.admit_event(now)) {
    spdlog::warn("the certificate of peer {} expires in {} hours: renew it before that ends its sessions",
                 name, (session_expiry_time_ - now) / std::chrono::hours(1));
  }
  return next_write_time;
}

Time PeerLink::write_datagrams(Time now, DatagramSink& sink) {
  if (now < next_write_time_) return next_write_time_;
  if (session_) end_unusable_session(now);
  has_session_mismatch_ &= session_ && session_->is_unresponsive();
  for (; !waiting_frames_.empty() && waiting_frames_.front().expiry_time <= now;
       ++statistics_.dropped_frames) {
    take_waiting_frame();
  }
  const bool needs_session = (!session_ || has_session_mismatch_) && !options_.nodes[peer_].is_removed;
  next_write_time_ =
      handshaker_.write_datagrams(needs_session, session_ && session_->is_confirmed(), now, sink);
  if (session_) next_write_time_ = std::min(next_write_time_, write_session_datagrams(now, sink));
  update_connection_state();
  return next_write_time_;
}

}  // namespace tideline::net
