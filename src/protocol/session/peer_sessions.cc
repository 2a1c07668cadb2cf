#include "protocol/session/peer_sessions.h"

namespace tideline {
namespace {

constexpr Duration kHelloInterval = std::chrono::milliseconds(100);
// All peers announce a new topology at about the same time, and one answer suffices.
constexpr Duration kTopologyRequestInterval = std::chrono::milliseconds(500);

}  // namespace

PeerSessions::PeerSessions(const SessionConfig& config, SessionHost& host, Time now)
    : config_(config),
      topology_(*config.topology),
      host_(host),
      created_at_(now),
      next_hello_(now),
      next_topology_request_(now),
      channels_(topology_.nodes.size()),
      link_monitor_(topology_, config.node),
      failure_detector_(config.node, config.failure_timeout, now),
      clock_guard_(topology_, config.node) {
  failure_detector_.set_topology(topology_);
}

void PeerSessions::set_topology(const Topology& topology) {
  topology_ = topology;
  channels_.resize(topology_.nodes.size());
  link_monitor_.update_nodes();
  failure_detector_.set_topology(topology_);
}

std::string PeerSessions::make_frame_header(NodeId receiver, Lane lane) {
  failure_detector_.record_send(receiver);
  return encode(FrameKind::kData, config_.process, channels_[receiver].make_header(lane));
}

std::string_view PeerSessions::receive_frame(NodeId sender, std::string_view frame, Time now) {
  Decoder decoder(frame);
  FrameKind kind{};
  ProcessId process = 0;
  if (!topology_.has_node(sender) || sender == config_.node || !decoder.read(kind, process)) return {};
  record_arrival(sender, now);
  channels_[sender].record_frame(process, now);
  if (Hello hello; kind == FrameKind::kHello && decoder.read_all(hello)) {
    answer_hello(sender, process, hello, now);
  } else if (HelloReply reply; kind == FrameKind::kHelloReply && decoder.read_all(reply)) {
    handle_reply(sender, process, reply, now);
  } else if (DataHeader header; kind == FrameKind::kData && decoder.read(header)) {
    if (is_running_ && header.receiver == config_.process && channels_[sender].accept_frame(process, header))
      return decoder.get_remainder();
  } else if (kind == FrameKind::kTopologyRequest) {
    host_.send_frame(sender, encode(FrameKind::kTopology, config_.process, topology_));
  } else if (kind == FrameKind::kTopology) {
    host_.receive_topology(decoder.get_remainder());
  } else if (kind == FrameKind::kLoadReport) {
    host_.receive_load_report(decoder.get_remainder());
  }
  return {};
}

void PeerSessions::send_load_report(NodeId receiver, std::string_view bytes) {
  if (topology_.has_node(receiver))
    host_.send_frame(receiver, encode(FrameKind::kLoadReport, config_.process).append(bytes));
}

Time PeerSessions::run_timers(Time now) {
  start_workers_if_due(now);
  const bool has_liveness_changed = failure_detector_.update_liveness(now);
  const bool is_hello_due = now >= next_hello_;
  if (is_hello_due) {
    send_hellos(now);
    // Ticks at multiples of the interval coincide with the workers' heartbeats, which saves wakeups.
    next_hello_ = now + kHelloInterval - now.time_since_epoch() % kHelloInterval;
  }
  for (const NodeId peer : failure_detector_.take_beacon_receivers(now)) {
    if (!is_hello_due) host_.send_frame(peer, encode(FrameKind::kBeacon, config_.process));
  }
  if (is_running_ && (is_hello_due || has_liveness_changed)) publish_links(now);
  return std::min(next_hello_, failure_detector_.get_next_update());
}

void PeerSessions::record_arrival(NodeId sender, Time now) {
  if (sender < channels_.size()) failure_detector_.record_arrival(sender, now);
}

void PeerSessions::answer_hello(NodeId sender, ProcessId process, const Hello& hello, Time now) {
  const HelloReply reply{.requester = process,
                         .sent_at = hello.sent_at,
                         .is_running = is_running_,
                         .wall_clock = host_.get_wall_clock(),
                         .round_trips_ms = link_monitor_.get_round_trips_ms(),
                         .highest_clock = clock_guard_.estimate_highest_clock(now),
                         .topology_version = topology_.version};
  host_.send_frame(sender, encode(FrameKind::kHelloReply, config_.process, reply));
}

void PeerSessions::handle_reply(NodeId sender, ProcessId process, const HelloReply& reply, Time now) {
  const auto sent_at = Time(Duration(reply.sent_at));
  if (reply.requester != config_.process || sent_at < created_at_ || sent_at > now) return;
  channels_[sender].record_reply(process, sent_at, now);
  clock_guard_.add_sample(sender, reply.wall_clock, sent_at, now, reply.highest_clock);
  if (link_monitor_.record_reply(sender, reply, now - sent_at, now) && is_running_) publish_links(now);
  if (reply.topology_version > topology_.version && now >= next_topology_request_) {
    next_topology_request_ = now + kTopologyRequestInterval;
    host_.send_frame(sender, encode(FrameKind::kTopologyRequest, config_.process));
  }
  start_workers_if_due(now);
}

void PeerSessions::start_workers_if_due(Time now) {
  if (is_running_ || (now < created_at_ + config_.max_start_delay && !link_monitor_.has_heard_all(now)))
    return;
  is_running_ = true;
  host_.start_workers();
  publish_links(now);
  send_hellos(now);
}

void PeerSessions::send_hellos(Time now) {
  const std::string frame = encode(FrameKind::kHello, config_.process, Hello{now.time_since_epoch().count()});
  for (NodeId node = 0; node < channels_.size(); ++node) {
    if (node != config_.node && topology_.has_node(node)) host_.send_frame(node, frame);
  }
}

void PeerSessions::publish_links(Time now) {
  std::vector<LinkState> links = link_monitor_.update_links(now);
  for (NodeId node = 0; node < links.size(); ++node) failure_detector_.describe_link(node, links[node]);
  host_.update_links(links, clock_guard_.update_estimate(now, host_.get_wall_clock()));
}

}  // namespace tideline
