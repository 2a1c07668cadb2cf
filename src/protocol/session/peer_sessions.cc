#include "protocol/session/peer_sessions.h"

#include "base/hash.h"

namespace tideline {
namespace {

constexpr Duration kHelloInterval = std::chrono::milliseconds(100);
// The workers' heartbeats usually follow a hello's time within a millisecond.
constexpr Duration kMaxHelloDelay = FailureDetector::kBeaconInterval;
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
      hellos_(topology_.nodes.size()),
      link_monitor_(topology_, config.node),
      failure_detector_(config.node, config.failure_timeout, now),
      clock_guard_(topology_, config.node, config.saved_clock_offset) {
  failure_detector_.set_topology(topology_);
}

void PeerSessions::set_topology(const Topology& topology) {
  topology_ = topology;
  channels_.resize(topology_.nodes.size());
  hellos_.resize(topology_.nodes.size());
  link_monitor_.update_nodes();
  failure_detector_.set_topology(topology_);
  // The node that has made a change sends it at once, since a split's partitions wait for the parent's leader
  // to learn it. Hellos and a request would take two more round trips.
  if (hash_bytes(encode(topology_)) == received_topology_hash_) return;
  for (NodeId node = 0; node < topology_.nodes.size(); ++node) {
    if (node != config_.node && topology_.has_node(node)) send_topology(node);
  }
}

void PeerSessions::send_topology(NodeId receiver) {
  host_.send_frame(receiver, encode(FrameKind::kTopology, config_.process, topology_));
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
    // An earlier hello may still be held.
    answer_hello(sender, now);
    hellos_[sender].unanswered = {process, hello, now};
    if (!can_defer_hellos(sender, now)) answer_hello(sender, now);
  } else if (HelloReply reply; kind == FrameKind::kHelloReply && decoder.read_all(reply)) {
    handle_reply(sender, process, reply, now);
  } else if (DataHeader header; kind == FrameKind::kData && decoder.read(header)) {
    if (is_running_ && header.receiver == config_.process && channels_[sender].accept_frame(process, header))
      return decoder.get_remainder();
  } else if (kind == FrameKind::kTopologyRequest) {
    send_topology(sender);
  } else if (kind == FrameKind::kTopology) {
    received_topology_hash_ = hash_bytes(decoder.get_remainder());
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
  if (now >= hello_deadline_) {
    hello_deadline_ = Time::max();
    for (NodeId node = 0; node < hellos_.size(); ++node) send_due_hello(node, now);
  }
  for (const NodeId peer : failure_detector_.take_beacon_receivers(now)) {
    if (!is_hello_due) host_.send_frame(peer, encode(FrameKind::kBeacon, config_.process));
  }
  if (is_running_ && (is_hello_due || has_liveness_changed)) publish_links(now);
  return std::min({next_hello_, hello_deadline_, failure_detector_.get_next_update()});
}

void PeerSessions::record_arrival(NodeId sender, Time now) {
  if (sender < channels_.size()) failure_detector_.record_arrival(sender, now);
}

bool PeerSessions::can_defer_hellos(NodeId peer, Time now) const {
  return is_running_ && !failure_detector_.is_watched(peer) && link_monitor_.is_connected(peer, now);
}

void PeerSessions::answer_hello(NodeId sender, Time now) {
  const std::optional<ReceivedHello> received = std::exchange(hellos_[sender].unanswered, std::nullopt);
  if (!received) return;
  const auto& [process, hello, arrival_time] = *received;
  const bool has_round_trips = hello.needs_round_trips || failure_detector_.is_watched(sender);
  const HelloReply reply{
      .requester = process,
      .sent_at = hello.sent_at,
      .is_running = is_running_,
      .wall_clock = host_.get_wall_clock(),
      .round_trips_ms = has_round_trips ? link_monitor_.get_round_trips_ms() : std::vector<uint32_t>(),
      .highest_clock = clock_guard_.estimate_highest_clock(now),
      .topology_version = topology_.version,
      .delay_us = static_cast<uint32_t>(std::min<int64_t>((now - arrival_time).count(), UINT32_MAX))};
  host_.send_frame(sender, encode(FrameKind::kHelloReply, config_.process, reply));
}

void PeerSessions::handle_reply(NodeId sender, ProcessId process, const HelloReply& reply, Time now) {
  const auto sent_at = Time(Duration(reply.sent_at));
  if (reply.requester != config_.process || sent_at < created_at_ || sent_at > now) return;
  channels_[sender].record_reply(process, sent_at, now);
  const Time request_time = std::min(sent_at + Duration(reply.delay_us), now);
  clock_guard_.add_sample(sender, reply.wall_clock, request_time, now, reply.highest_clock);
  if (link_monitor_.record_reply(sender, reply, now - request_time, now) && is_running_) publish_links(now);
  has_peer_with_derived_topology_ |= reply.topology_version == 0;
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
  needs_round_trips_ = link_monitor_.may_need_relay(now);
  for (NodeId node = 0; node < channels_.size(); ++node) {
    hellos_[node].is_due = node != config_.node && topology_.has_node(node);
    if (can_defer_hellos(node, now)) {
      hello_deadline_ = now + kMaxHelloDelay - now.time_since_epoch() % kMaxHelloDelay;
    } else {
      send_due_hello(node, now);
    }
  }
}

void PeerSessions::send_due_hello(NodeId peer, Time now) {
  if (peer >= hellos_.size() || !std::exchange(hellos_[peer].is_due, false)) return;
  answer_hello(peer, now);
  host_.send_frame(peer, encode(FrameKind::kHello, config_.process,
                                Hello{now.time_since_epoch().count(), needs_round_trips_}));
}

void PeerSessions::publish_links(Time now) {
  std::vector<LinkState> links = link_monitor_.update_links(now);
  for (NodeId node = 0; node < links.size(); ++node) {
    failure_detector_.describe_link(node, links[node]);
    links[node].process_count = channels_[node].count_processes();
  }
  host_.update_links(links, clock_guard_.update_estimate(now, host_.get_wall_clock()));
}

}  // namespace tideline
