#include "server/runtime/peer_exchange.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <iterator>
#include <thread>

#include "server/logging.h"

namespace tideline {
namespace {

using std::chrono::milliseconds;

// More than the longest round trip on Earth.
constexpr Duration kAcknowledgementTimeout = milliseconds(350);

}  // namespace

PeerExchange::PeerExchange(NodeStorage& storage, PeerListener& listener, const ServerLimits& limits)
    : storage_(storage), listener_(listener), limits_(limits) {}

absl::Status PeerExchange::start_exchange(const SessionConfig& session_config,
                                          TransportOptions transport_options) {
  topology_ = session_config.topology;
  links_.resize(session_config.topology->nodes.size());
  auto sessions = PeerSessions::create_sessions(session_config, *this, read_monotonic_clock());
  if (!sessions.ok()) return sessions.status();
  sessions_ = *std::move(sessions);
  scheduler_.emplace(*session_config.topology, session_config.node, limits_.frame_spacing);
  const std::lock_guard lock(inputs_mutex_);
  auto transport = Transport::create_transport(
      std::move(transport_options), [this](std::vector<IncomingFrame>& frames) { receive_frames(frames); },
      [this](std::vector<OutgoingFrame>& frames) { return collect_frames(frames); });
  if (!transport.ok()) return transport.status();
  transport_ = *std::move(transport);
  return absl::OkStatus();
}

void PeerExchange::post_input(const auto& add_input) {
  const std::lock_guard lock(inputs_mutex_);
  add_input(pending_inputs_);
  if (transport_ != nullptr) transport_->wake_thread();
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

void PeerExchange::send_packets(std::vector<OutgoingFrame>& packets) {
  post_input([&](Inputs& inputs) { std::ranges::move(packets, std::back_inserter(inputs.packets)); });
  packets.clear();
}

std::vector<SiteId> PeerExchange::get_missing_witness_sites() const {
  const std::lock_guard lock(sessions_mutex_);
  return sessions_->get_missing_witness_sites();
}

std::vector<SiteId> PeerExchange::get_conflicting_sites() const {
  const std::lock_guard lock(sessions_mutex_);
  return conflicting_sites_;
}

void PeerExchange::report_history_conflict(const std::vector<SiteId>& sites) {
  conflicting_sites_ = sites;
  spdlog::error(
      "other sites were restored to an earlier state and have continued without this node's data, so it "
      "stays "
      "out of the cluster. Keep a copy of its data directory, empty it, and run `tideline rebuild`");
}

void PeerExchange::refuse_start(NodeId witness) {
  spdlog::critical(
      "the data directory is as `tideline init` or an earlier release has left it, but {0} has seen this "
      "node run since. Check that its volume is mounted. If {0} has missed a restore of the whole cluster, "
      "or has files of an earlier cluster, stop it. If this node's data is lost for good, empty the "
      "directory and run `tideline rebuild`",
      topology_->nodes[witness].name);
  flush_logs();
  std::_Exit(EXIT_FAILURE);
}

Duration PeerExchange::get_clock_error() const {
  const std::lock_guard lock(sessions_mutex_);
  return clock_error_;
}

std::vector<LinkState> PeerExchange::get_links() const {
  const std::lock_guard lock(sessions_mutex_);
  return links_;
}

Time PeerExchange::collect_frames(std::vector<OutgoingFrame>& frames) {
  {
    const std::lock_guard lock(inputs_mutex_);
    std::swap(inputs_, pending_inputs_);
  }
  scheduler_->add_packets(inputs_.packets);
  const Time next_frame_time = scheduler_->take_due_frames(read_monotonic_clock(), inputs_.packets);
  return std::min(run_sessions(frames), next_frame_time);
}

// Consumes inputs_, and moves the frames that are ready to `frames`. Returns the time of the next timer.
Time PeerExchange::run_sessions(std::vector<OutgoingFrame>& frames) {
  const LogSequence synced_sequence = storage_.get_synced_sequence();
  const std::lock_guard lock(sessions_mutex_);
  Time deadline = Time::max();
  if (is_receiving_) {
    // Read under the lock, so that PeerSessions never sees time go backwards.
    const Time now = read_monotonic_clock();
    if (std::exchange(inputs_.is_record_saved, false)) sessions_->on_record_saved(now);
    deadline = sessions_->run_timers(now);
  }
  for (OutgoingFrame& packet : inputs_.packets) {
    packet.header = sessions_->make_frame_header(packet.receiver, packet.lane, synced_sequence);
    ready_frames_.push_back(std::move(packet));
  }
  inputs_.packets.clear();
  frames.swap(ready_frames_);
  return deadline;
}

void PeerExchange::receive_frames(std::vector<IncomingFrame>& frames) {
  auto batch = std::make_shared<PacketBatch>();
  batch->frames.swap(frames);
  const std::lock_guard lock(sessions_mutex_);
  if (!is_receiving_) return;
  const Time now = read_monotonic_clock();
  for (const IncomingFrame& frame : batch->frames) {
    const std::string_view packet = sessions_->receive_frame(frame.sender, frame.bytes, now);
    if (!packet.empty()) batch->packets.push_back({frame.sender, packet});
  }
  if (!batch->packets.empty()) listener_.deliver_packets(std::move(batch));
}

void PeerExchange::send_frame(NodeId receiver, std::string frame) {
  ready_frames_.push_back({.receiver = receiver, .lane = Lane::kControl, .body = std::move(frame)});
}

void PeerExchange::save_record(std::string record) {
  storage_.save_record(std::move(record),
                       [this] { post_input([](Inputs& inputs) { inputs.is_record_saved = true; }); });
}

void PeerExchange::update_links(std::span<const LinkState> links, const ClusterClock& clock) {
  links_.assign(links.begin(), links.end());
  listener_.update_links(links, clock);
  const bool was_clock_wrong = is_clock_wrong(clock_error_);
  clock_error_ = clock.measure_error(read_monotonic_clock(), get_wall_clock());
  if (is_clock_wrong(clock_error_) == was_clock_wrong) return;
  log_event(was_clock_wrong ? "wall clock is correct" : "wall clock is wrong",
            {{"error_ms", clock_error_ / milliseconds(1)}});
}

}  // namespace tideline
