#include "net/transport.h"

#include <pthread.h>
#include <spdlog/spdlog.h>

#include <atomic>
#include <condition_variable>
#include <mutex>
#include <thread>
#include <utility>

#include "base/check.h"
#include "base/cpu_time.h"
#include "base/scheduling.h"
#include "net/batch_writer.h"
#include "net/link/peer_link.h"
#include "net/poller.h"

namespace tideline::net {
namespace {

constexpr size_t kMinReceiveBufferBytes = 4 << 20;
constexpr Duration kSynchronizationInterval = std::chrono::milliseconds(2);
constexpr auto kResolutionInterval = std::chrono::seconds(2);

absl::Status check_options(const TransportOptions& options, const SocketAddress& listen_address) {
  if (options.node >= options.nodes.size()) {
    return absl::InvalidArgumentError(
        fmt::format("node id {} is not below the node count {}", options.node, options.nodes.size()));
  }
  if (options.max_datagram_bytes < kBaseDatagramBytes || options.max_datagram_bytes > kMaxBatchBytes) {
    return absl::InvalidArgumentError(fmt::format("max_datagram_bytes is {}, expected {} to {}",
                                                  options.max_datagram_bytes, kBaseDatagramBytes,
                                                  kMaxBatchBytes));
  }
  if (!listen_address.is_loopback() && !options.tls && !options.insecure) {
    return absl::FailedPreconditionError(fmt::format(
        "listen address {} is not loopback and TLS is not configured: configure TLS, or pass --insecure",
        options.listen_address));
  }
  return absl::OkStatus();
}

HelloLimiter make_hello_limiter() {
  HelloLimiter limiter;
  limiter.read_cpu_time = read_thread_cpu_time;
  return limiter;
}

// The address of a peer whose host name does not resolve yet is default-constructed.
absl::StatusOr<std::vector<SocketAddress>> resolve_peer_addresses(const TransportOptions& options,
                                                                  const SocketAddress& listen_address) {
  std::vector<SocketAddress> addresses(options.nodes.size());
  for (size_t peer = 0; peer < addresses.size(); ++peer) {
    if (peer == options.node || options.nodes[peer].is_removed) continue;
    const absl::StatusOr<SocketAddress> address = SocketAddress::resolve_address(
        options.nodes[peer].address, listen_address.get_family(), listen_address.is_dual_stack());
    if (absl::IsInvalidArgument(address.status())) return address.status();
    if (!address.ok())
      spdlog::warn("peer {}: {}", options.nodes[peer].name, std::string(address.status().message()));
    // Debian maps a machine's own host name to 127.0.1.1.
    if (address.ok() && listen_address.is_loopback() && !address->is_loopback()) {
      return absl::FailedPreconditionError(fmt::format(
          "listen address {} resolves to the loopback address {}, which cannot reach peer {} at {}: set "
          "peer_listen to an address of the network, or to 0.0.0.0:{}",
          options.listen_address, listen_address.format_text(), options.nodes[peer].name,
          address->format_text(), listen_address.get_port()));
    }
    addresses[peer] = address.value_or(SocketAddress());
  }
  return addresses;
}

class UdpTransport final : public Transport {
 public:
  UdpTransport(TransportOptions options, FrameHandler handle_frames, FrameSource collect_frames,
               UdpSocket socket, std::vector<SocketAddress> addresses)
      : options_(std::move(options)),
        handle_frames_(std::move(handle_frames)),
        collect_frames_(std::move(collect_frames)),
        socket_(std::move(socket)),
        destinations_(addresses),
        addresses_(std::move(addresses)),
        statistics_(options_.nodes.size()) {}

  ~UdpTransport() override {
    {
      const std::lock_guard lock(mutex_);
      is_stopping_ = true;
    }
    poller_.wake_thread();
    stop_condition_.notify_all();
    resume_condition_.notify_one();
  }

  absl::Status start_threads() {
    absl::StatusOr<KeyExchangeFactory> factory = make_key_exchange_factory(options_, options_.tls);
    if (!factory.ok()) return factory.status();
    make_key_exchange_ = *std::move(factory);
    create_links();
    poller_.add_descriptor(socket_.get_descriptor());
    resolver_thread_ = std::jthread([this] { run_resolver(); });
    socket_thread_ = std::jthread([this] { run_socket_loop(); });
    pthread_setname_np(socket_thread_.native_handle(), "transport");
    return absl::OkStatus();
  }

  void wake_thread() override {
    if (thread_state_.exchange(ThreadState::kSignaled) == ThreadState::kWaiting) poller_.wake_thread();
  }

  void flush_frames() override {
    is_flush_requested_ = true;
    run_requested_flush();
  }

  void poll_socket(Time suspension_end) override {
    if (const std::unique_lock lock(socket_mutex_, std::try_to_lock); lock.owns_lock()) {
      receive_datagrams();
      // Polls without flushes must not stop the acknowledgements and the timers.
      if (std::exchange(has_sent_since_poll_, false)) suspension_end_ = suspension_end;
      if (const Time now = read_monotonic_clock(); now >= synchronization_time_) synchronize_state(now);
    }
    run_requested_flush();
  }

  void resume_polling() override {
    if (suspension_end_.exchange(Time()) == Time()) return;
    const std::lock_guard lock(mutex_);
    resume_condition_.notify_one();
  }

  absl::Status reload_certificates(const TlsFiles& files) override {
    const std::lock_guard lock(mutex_);
    absl::StatusOr<KeyExchangeFactory> factory = make_key_exchange_factory(options_, files);
    if (!factory.ok()) return factory.status();
    reloaded_factory_ = *std::move(factory);
    has_update_ = true;
    wake_thread();
    return absl::OkStatus();
  }

  void update_cluster(std::vector<TransportNode> nodes, ClusterVersion active_version) override {
    std::unique_lock lock(mutex_);
    const std::vector<TransportNode> previous_nodes = update_ ? update_->nodes : options_.nodes;
    lock.unlock();
    const SocketAddress local_address = socket_.get_local_address();
    std::vector<std::pair<size_t, SocketAddress>> new_addresses;
    for (size_t peer = 0; peer < nodes.size(); ++peer) {
      if (peer < previous_nodes.size() && nodes[peer].address == previous_nodes[peer].address) continue;
      const absl::StatusOr<SocketAddress> address = SocketAddress::resolve_address(
          nodes[peer].address, local_address.get_family(), local_address.is_dual_stack());
      if (!address.ok())
        spdlog::warn("peer {}: {}", nodes[peer].name, std::string(address.status().message()));
      new_addresses.emplace_back(peer, address.value_or(SocketAddress()));
    }
    lock.lock();
    addresses_.resize(nodes.size());
    statistics_.resize(nodes.size());
    for (const auto& [peer, address] : new_addresses) addresses_[peer] = address;
    update_ = {std::move(nodes), active_version};
    has_update_ = true;
    lock.unlock();
    wake_thread();
  }

  std::vector<PeerStatistics> get_statistics() const override {
    const std::lock_guard lock(mutex_);
    return statistics_;
  }

 private:
  enum class ThreadState : uint8_t { kRunning, kSignaled, kWaiting };

  struct ClusterUpdate {
    std::vector<TransportNode> nodes;
    ClusterVersion active_version = 0;
  };

  void create_links() {
    links_.resize(options_.nodes.size());
    for (size_t peer = 0; peer < links_.size(); ++peer) {
      if (peer != options_.node && !links_[peer])
        links_[peer] =
            std::make_unique<PeerLink>(options_, peer, make_key_exchange_, hello_limiter_, uplink_pacer_);
    }
  }

  void apply_update() {
    const std::lock_guard lock(mutex_);
    has_update_ = false;
    if (reloaded_factory_) apply_certificates();
    if (!update_) return;
    ClusterUpdate update = std::exchange(update_, std::nullopt).value();
    for (size_t peer = 0; peer < links_.size(); ++peer) {
      // This ends the session of a removed node.
      if (update.nodes[peer].is_removed != options_.nodes[peer].is_removed) links_[peer].reset();
    }
    options_.nodes = std::move(update.nodes);
    options_.versions.active = update.active_version;
    destinations_ = addresses_;
    create_links();
  }

  void apply_certificates() {
    make_key_exchange_ = std::exchange(reloaded_factory_, nullptr);
    const std::unique_ptr<KeyExchange> exchange = make_key_exchange_(options_.node, /*is_initiator=*/true);
    for (const std::unique_ptr<PeerLink>& link : links_) {
      if (link) link->apply_certificates(*exchange);
    }
  }

  PeerLink* find_link(NodeId peer) const { return peer < links_.size() ? links_[peer].get() : nullptr; }

  void run_socket_loop() {
    set_time_slice(kIoTimeSlice);
    std::unique_lock lock(socket_mutex_);
    while (true) {
      const Time start = read_monotonic_clock();
      bool had_events = receive_datagrams();
      had_events |= thread_state_.exchange(ThreadState::kRunning) == ThreadState::kSignaled;
      const Time deadline = send_frames();
      const Time now = read_monotonic_clock();
      const bool is_busy = poller_.is_busy() && (had_events || deadline < now + kTransportBatchPeriod);
      if ((!is_busy || now >= synchronization_time_) && !synchronize_state(now)) return;
      ThreadState expected = ThreadState::kRunning;
      if (is_busy) {
        lock.unlock();
        std::this_thread::sleep_until(options_.get_next_poll_time(start));
        wait_while_suspended();
        lock.lock();
      } else if (thread_state_.compare_exchange_strong(expected, ThreadState::kWaiting)) {
        poller_.wait_until(deadline);
      }
    }
  }

  void wait_while_suspended() {
    if (read_monotonic_clock() >= suspension_end_.load()) return;
    std::unique_lock lock(mutex_);
    for (Time end = suspension_end_; !is_stopping_ && read_monotonic_clock() < end; end = suspension_end_)
      resume_condition_.wait_until(lock, end);
  }

  // If another thread holds socket_mutex_, that thread serves the request after it has unlocked.
  void run_requested_flush() {
    while (is_flush_requested_) {
      const std::unique_lock lock(socket_mutex_, std::try_to_lock);
      if (!lock.owns_lock()) return;
      // The next poll is soon, so the thread need not learn of the deadline.
      send_frames();
    }
  }

  // Returns when there is next something to send.
  Time send_frames() {
    is_flush_requested_ = false;
    has_sent_since_poll_ = true;
    const Time collection_time = collect_frames_(collected_frames_);
    return std::min(collection_time, write_datagrams(read_monotonic_clock()));
  }

  // Publishes the statistics and adopts the resolver's addresses. Returns false if the transport is stopping.
  bool synchronize_state(Time now) {
    synchronization_time_ = now + kSynchronizationInterval;
    const std::lock_guard lock(mutex_);
    for (size_t peer = 0; peer < links_.size(); ++peer) {
      if (links_[peer]) statistics_[peer] = links_[peer]->get_statistics();
    }
    destinations_ = addresses_;
    return !is_stopping_;
  }

  // Returns when a link next has something to send.
  Time write_datagrams(Time now) {
    if (has_update_) apply_update();
    for (OutgoingFrame& frame : collected_frames_) {
      PeerLink* link = find_link(frame.receiver);
      TIDELINE_CHECK(link != nullptr);
      if (!options_.nodes[frame.receiver].is_removed) link->queue_frame(std::move(frame), now);
    }
    collected_frames_.clear();
    Time next_write_time = Time::max();
    for (size_t peer = 0; peer < links_.size(); ++peer) {
      if (!links_[peer]) continue;
      writer_.set_destination(destinations_[peer]);
      next_write_time = std::min(next_write_time, links_[peer]->write_datagrams(now, writer_));
    }
    writer_.flush_batches();
    return next_write_time;
  }

  void record_send_error(const SocketAddress& address, int error) {
    for (size_t peer = 0; peer < links_.size(); ++peer) {
      if (links_[peer] && destinations_[peer] == address)
        links_[peer]->record_send_error(address, error, read_monotonic_clock());
    }
  }

  // Returns whether there were any.
  bool receive_datagrams() {
    const size_t byte_count = socket_.receive_batches([&](const DatagramBatch& batch, Duration queue_time) {
      // The kernel's timestamp keeps a stall of this thread out of the delivery rate and the round trip. It
      // comes from the system clock, so the limits keep arrival times in order when that clock steps.
      const Time now = read_monotonic_clock();
      arrival_time_ = std::clamp(now - queue_time, arrival_time_, now);
      batch.visit_datagrams([&](std::string_view datagram) { route_datagram(datagram, batch.address); });
    });
    if (!received_frames_.empty()) handle_frames_(received_frames_);
    received_frames_.clear();
    return byte_count > 0;
  }

  void route_datagram(std::string_view datagram, const SocketAddress& source) {
    if (datagram.size() < sizeof(DatagramHeader)) return;
    const NodeId sender = load_value<DatagramHeader>(datagram).sender;
    if (PeerLink* link = find_link(sender)) {
      link->receive_datagram(datagram, arrival_time_, received_frames_);
    } else if (unknown_sender_log_.admit_event(arrival_time_)) {
      spdlog::warn("refused a datagram from {}: node id {} is not a peer", source.format_text(), sender);
    }
  }

  // Resolves the host names of disconnected peers again, because a replaced machine may have a new address.
  // It has its own thread, since resolution blocks.
  void run_resolver() {
    const SocketAddress local_address = socket_.get_local_address();
    bool prefers_ipv4 = local_address.is_dual_stack();
    std::unique_lock lock(mutex_);
    while (!stop_condition_.wait_for(lock, kResolutionInterval, [&] { return is_stopping_; })) {
      // A peer whose name has addresses of both families may listen on either.
      prefers_ipv4 = local_address.is_dual_stack() && !prefers_ipv4;
      for (size_t peer = 0; peer < options_.nodes.size() && !is_stopping_; ++peer) {
        const TransportNode node = options_.nodes[peer];
        if (peer == options_.node || node.is_removed || statistics_[peer].is_connected) continue;
        lock.unlock();
        const absl::StatusOr<SocketAddress> address =
            SocketAddress::resolve_address(node.address, local_address.get_family(), prefers_ipv4);
        lock.lock();
        if (address.ok() && !statistics_[peer].is_connected) addresses_[peer] = *address;
      }
    }
  }

  // A change needs both mutexes.
  TransportOptions options_;
  const FrameHandler handle_frames_;
  const FrameSource collect_frames_;
  KeyExchangeFactory make_key_exchange_;
  Poller poller_{kTransportBatchPeriod};
  std::atomic<ThreadState> thread_state_ = ThreadState::kRunning;
  std::atomic<bool> has_update_ = false;
  std::atomic<bool> is_flush_requested_ = false;
  // Until then, the socket thread leaves the socket to the callers of poll_socket.
  std::atomic<Time> suspension_end_;

  // Guards the members up to the next blank line. The socket thread releases it only while it sleeps until a
  // poll. links_ is indexed by NodeId, and null for this node.
  std::mutex socket_mutex_;
  UdpSocket socket_;
  BatchWriter writer_{socket_,
                      [this](const SocketAddress& address, int error) { record_send_error(address, error); }};
  HelloLimiter hello_limiter_ = make_hello_limiter();
  UplinkPacer uplink_pacer_;
  std::vector<std::unique_ptr<PeerLink>> links_;
  std::vector<SocketAddress> destinations_;
  std::vector<OutgoingFrame> collected_frames_;
  std::vector<IncomingFrame> received_frames_;
  Time arrival_time_ = read_monotonic_clock();
  Time synchronization_time_;
  bool has_sent_since_poll_ = false;
  LogThrottle unknown_sender_log_;

  // Guards the members from here to the threads.
  mutable std::mutex mutex_;
  std::condition_variable stop_condition_;
  std::condition_variable resume_condition_;
  std::vector<SocketAddress> addresses_;
  std::vector<PeerStatistics> statistics_;
  std::optional<ClusterUpdate> update_;
  KeyExchangeFactory reloaded_factory_;
  bool is_stopping_ = false;

  std::jthread resolver_thread_;
  std::jthread socket_thread_;
};

}  // namespace
}  // namespace tideline::net

namespace tideline {

absl::StatusOr<std::unique_ptr<Transport>> Transport::create_transport(TransportOptions options,
                                                                       FrameHandler handle_frames,
                                                                       FrameSource collect_frames) {
  const auto listen_address = net::SocketAddress::resolve_address(options.listen_address);
  if (!listen_address.ok()) return listen_address.status();
  if (const absl::Status status = net::check_options(options, *listen_address); !status.ok()) return status;
  auto addresses = net::resolve_peer_addresses(options, *listen_address);
  if (!addresses.ok()) return addresses.status();
  auto socket = net::UdpSocket::bind_address(*listen_address);
  if (!socket.ok()) return socket.status();
  if (socket->get_receive_buffer_bytes() < net::kMinReceiveBufferBytes) {
    spdlog::warn(
        "the UDP receive buffer has {} bytes, so bursts need retransmission: set net.core.rmem_max and "
        "net.core.wmem_max to 33554432",
        socket->get_receive_buffer_bytes());
  }
  auto transport = std::make_unique<net::UdpTransport>(std::move(options), std::move(handle_frames),
                                                       std::move(collect_frames), *std::move(socket),
                                                       *std::move(addresses));
  if (const absl::Status status = transport->start_threads(); !status.ok()) return status;
  return transport;
}

}  // namespace tideline
