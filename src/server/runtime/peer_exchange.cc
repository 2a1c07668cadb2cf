#include "server/runtime/peer_exchange.h"

#include <algorithm>
#include <array>
#include <iterator>
#include <thread>
#include <utility>

#include "server/logging.h"
#include "storage/log/local_witness.h"

namespace tideline {
namespace {

using std::chrono::milliseconds;

// More than the longest round trip on Earth.
constexpr Duration kAcknowledgementTimeout = milliseconds(350);
constexpr size_t kMaxQueuedLoadReportCount = size_t{4} * kMaxNodeCount;

}  // namespace

PeerExchange::PeerExchange(PeerListener& listener, const ServerLimits& limits, std::string witness_name)
    : listener_(listener), limits_(limits), witness_name_(std::move(witness_name)) {}

OffsetInterval PeerExchange::read_saved_clock_offset() const {
  const auto bounds = LocalWitness::read_clock_offset(witness_name_);
  return bounds ? OffsetInterval{Duration((*bounds)[0]), Duration((*bounds)[1])} : OffsetInterval();
}

absl::Status PeerExchange::start_exchange(const SessionConfig& session_config,
                                          TransportOptions transport_options) {
  links_.resize(session_config.topology->nodes.size());
  SessionHost& host = *this;
  sessions_ = std::make_unique<PeerSessions>(session_config, host, read_monotonic_clock());
  scheduler_.emplace(*session_config.topology, session_config.node, limits_.frame_spacing);
  transport_options.on_datagram = [this](NodeId sender) { heard_peers_.insert(sender); };
  transport_options.on_new_session = [this](NodeId peer) {
    const std::lock_guard lock(sessions_mutex_);
    if (is_receiving_) listener_.record_new_session(peer);
  };
  const std::lock_guard lock(inputs_mutex_);
  auto transport = Transport::create_transport(
      std::move(transport_options), [this](std::vector<IncomingFrame>& frames) { receive_frames(frames); },
      [this](std::vector<OutgoingFrame>& frames) { return collect_frames(frames); });
  if (!transport.ok()) return transport.status();
  transport_ = *std::move(transport);
  return absl::OkStatus();
}

void PeerExchange::stop_receiving() {
  const std::lock_guard lock(sessions_mutex_);
  is_receiving_ = false;
}

void PeerExchange::stop_exchange() {
  if (transport_ == nullptr) return;
  wait_for_acknowledgements();
  std::unique_lock lock(inputs_mutex_);
  const std::unique_ptr<Transport> transport = std::move(transport_);
  // The transport's destructor joins its thread, which takes the lock.
  lock.unlock();
}

void PeerExchange::wait_for_acknowledgements() const {
  const Time deadline = read_monotonic_clock() + kAcknowledgementTimeout;
  const auto is_pending = [](const PeerStatistics& peer) {
    return peer.is_connected && peer.queued_bytes > 0;
  };
  std::this_thread::sleep_for(FrameScheduler::kMaxFrameInterval);
  do {
    std::this_thread::sleep_for(milliseconds(5));
  } while (std::ranges::any_of(get_statistics(), is_pending) && read_monotonic_clock() < deadline);
}

void PeerExchange::set_topology(std::shared_ptr<const Topology> topology, std::vector<TransportNode> nodes,
                                ClusterVersion active_version) {
  std::unique_lock lock(inputs_mutex_);
  Transport& transport = *transport_;
  lock.unlock();
  transport.update_cluster(std::move(nodes), active_version);
  lock.lock();
  pending_topology_ = std::move(topology);
  transport.wake_thread();
}

void PeerExchange::send_packets(std::vector<OutgoingFrame>& packets, StatePacket state) {
  const std::lock_guard lock(inputs_mutex_);
  std::ranges::move(packets, std::back_inserter(pending_packets_));
  packets.clear();
  if (!state.receivers.empty()) pending_states_.push_back(std::move(state));
}

void PeerExchange::flush_packets(bool may_send) {
  std::unique_lock lock(inputs_mutex_);
  const bool has_packets = !pending_packets_.empty() || !pending_states_.empty();
  Transport& transport = *transport_;
  lock.unlock();
  if (has_packets) transport.wake_thread();
  if (may_send) transport.flush_frames();
}

Transport& PeerExchange::get_transport() {
  const std::lock_guard lock(inputs_mutex_);
  return *transport_;
}

void PeerExchange::send_load_report(NodeId receiver, std::string_view bytes) {
  std::unique_lock sessions_lock(sessions_mutex_);
  sessions_->send_load_report(receiver, bytes);
  sessions_lock.unlock();
  const std::lock_guard lock(inputs_mutex_);
  if (transport_ != nullptr) transport_->wake_thread();
}

std::vector<std::string> PeerExchange::take_load_reports() {
  const std::lock_guard lock(sessions_mutex_);
  return std::exchange(load_reports_, {});
}

Duration PeerExchange::get_clock_error() const {
  const std::lock_guard lock(sessions_mutex_);
  return clock_error_;
}

bool PeerExchange::is_time_unknown() const {
  const std::lock_guard lock(sessions_mutex_);
  return is_time_unknown_;
}

FeedClockReading PeerExchange::read_feed_clock() {
  const std::lock_guard lock(sessions_mutex_);
  return feed_clock_.read_clock(read_monotonic_clock(), cluster_clock_);
}

void PeerExchange::set_applied_clock(uint64_t applied_clock) {
  const std::lock_guard lock(sessions_mutex_);
  feed_clock_.set_applied_clock(applied_clock);
}

bool PeerExchange::has_peer_with_derived_topology() const {
  const std::lock_guard lock(sessions_mutex_);
  return sessions_->has_peer_with_derived_topology();
}

std::vector<LinkState> PeerExchange::get_links() const {
  const std::lock_guard lock(sessions_mutex_);
  return links_;
}

Time PeerExchange::collect_frames(std::vector<OutgoingFrame>& frames) {
  std::shared_ptr<const Topology> topology;
  {
    const std::lock_guard lock(inputs_mutex_);
    std::swap(packets_, pending_packets_);
    std::swap(states_, pending_states_);
    std::swap(topology, pending_topology_);
  }
  if (topology != nullptr) {
    scheduler_->set_topology(*topology);
    const std::lock_guard lock(sessions_mutex_);
    sessions_->set_topology(*topology);
  }
  scheduler_->add_packets(packets_);
  for (StatePacket& state : states_) scheduler_->add_state_packet(std::move(state));
  states_.clear();
  const Time next_frame_time = scheduler_->take_due_frames(read_monotonic_clock(), packets_);
  return std::min(run_sessions(frames), next_frame_time);
}

// Consumes packets_, and moves the frames that are ready to `frames`. Returns the time of the next timer.
Time PeerExchange::run_sessions(std::vector<OutgoingFrame>& frames) {
  const std::lock_guard lock(sessions_mutex_);
  Time deadline = Time::max();
  if (is_receiving_) {
    // Read under the lock, so that PeerSessions never sees time go backwards.
    const Time now = read_monotonic_clock();
    for (const NodeId peer : heard_peers_) sessions_->record_arrival(peer, now);
    heard_peers_.clear();
    deadline = sessions_->run_timers(now);
    for (const OutgoingFrame& packet : packets_) sessions_->send_due_hello(packet.receiver, now);
  }
  for (OutgoingFrame& packet : packets_) {
    packet.header = sessions_->make_frame_header(packet.receiver, packet.lane);
    ready_frames_.push_back(std::move(packet));
  }
  packets_.clear();
  frames.swap(ready_frames_);
  return deadline;
}

void PeerExchange::receive_frames(std::vector<IncomingFrame>& frames) {
  const std::lock_guard lock(sessions_mutex_);
  if (!is_receiving_) return;
  const Time now = read_monotonic_clock();
  // Indexed by PacketBatch::is_deferrable.
  std::array<std::shared_ptr<PacketBatch>, 2> batches;
  for (IncomingFrame& received_frame : frames) {
    if (received_frame.lane == Lane::kReplication) scheduler_->record_epochs(received_frame.sender, now);
    const bool is_deferrable = received_frame.lane == Lane::kTransaction;
    std::shared_ptr<PacketBatch>& batch = batches[is_deferrable];
    if (batch == nullptr) {
      batch = std::make_shared<PacketBatch>();
      batch->is_deferrable = is_deferrable;
      // The packets point into the frames, which therefore must not move.
      batch->frames.reserve(frames.size());
      batch->packets.reserve(frames.size());
    }
    const IncomingFrame& frame = batch->frames.emplace_back(std::move(received_frame));
    const std::string_view packet = sessions_->receive_frame(frame.sender, frame.bytes, now);
    if (!packet.empty()) batch->packets.push_back({frame.sender, packet});
  }
  for (const std::shared_ptr<PacketBatch>& batch : batches) {
    if (batch != nullptr && !batch->packets.empty()) listener_.deliver_packets(batch);
  }
}

void PeerExchange::send_frame(NodeId receiver, std::string frame) {
  ready_frames_.push_back({.receiver = receiver, .lane = Lane::kControl, .body = std::move(frame)});
}

void PeerExchange::receive_load_report(std::string_view bytes) {
  if (load_reports_.size() < kMaxQueuedLoadReportCount) load_reports_.emplace_back(bytes);
}

void PeerExchange::update_links(std::span<const LinkState> links, const ClusterClock& clock) {
  links_.assign(links.begin(), links.end());
  listener_.update_links(links, clock);
  record_clock(clock);
}

void PeerExchange::record_clock(const ClusterClock& clock) {
  cluster_clock_ = clock;
  const Time now = read_monotonic_clock();
  feed_clock_.record_estimate(now, clock);
  const uint64_t wall_clock = get_wall_clock();
  const bool is_bounded = clock.is_reading_bounded(now, clock.correct_reading(now, wall_clock));
  if (std::exchange(is_time_unknown_, !is_bounded) == is_bounded)
    log_event(is_bounded ? "cluster time is known" : "cluster time is unknown");
  if (is_bounded && std::exchange(saved_clock_offset_, clock.offset) != clock.offset)
    LocalWitness::save_clock_offset(witness_name_, {clock.offset.lower.count(), clock.offset.upper.count()});
  const bool was_clock_wrong = is_clock_wrong(clock_error_);
  clock_error_ = clock.measure_error(now, wall_clock);
  if (is_clock_wrong(clock_error_) == was_clock_wrong) return;
  log_event(was_clock_wrong ? "wall clock is correct" : "wall clock is wrong",
            {{"error_ms", clock_error_ / milliseconds(1)}});
}

}  // namespace tideline
