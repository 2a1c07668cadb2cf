#include "server/frontend/client_listener.h"

#include <fmt/core.h>
#include <netinet/tcp.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <boost/asio/steady_timer.hpp>
#include <unordered_map>

#include "server/frontend/authorization.h"
#include "server/frontend/eviction_order.h"
#include "server/frontend/handshake_queue.h"
#include "server/frontend/known_sources.h"
#include "server/logging.h"
#include "server/tcp_listener.h"

namespace tideline {
namespace {

// For the log, the files that storage threads are using, the peer socket, metrics and event descriptors.
constexpr size_t kReservedDescriptorCount = 256;
constexpr size_t kMinDescriptorLimit = 512;
// Bounds the cost of count_connections.
constexpr size_t kMaxConnectionCount = 65'536;
constexpr auto kCountInterval = std::chrono::seconds(1);
constexpr auto kBudgetPollInterval = std::chrono::milliseconds(4);
// A connection that has waited this long for its first input and the handshake budget is refused.
constexpr auto kMaxQueueDuration = std::chrono::seconds(10);
// The size of the preface of HTTP/2. A client sends that, or a longer TLS hello, without waiting for the
// node.
constexpr int kFirstInputBytes = 24;
// With fewer pending connections, clients that compete for the last slots would abort each other's
// handshakes.
constexpr size_t kMinPendingCountToAbortHandshake = 16;
// Evicted connections that gRPC has yet to close use reserved descriptors.
constexpr size_t kMaxClosingCount = 32;
// The time in each kCountInterval for verifying the chains of open connections.
constexpr auto kMaxVerificationDuration = std::chrono::milliseconds(200);

using FileIdentity = std::optional<std::pair<dev_t, ino_t>>;
using FilesByDescriptor = std::unordered_map<int, FileIdentity>;

// Identifies what `descriptor` refers to. Returns none if it is closed.
FileIdentity identify_file(int descriptor) {
  struct stat status {};
  if (fstat(descriptor, &status) != 0) return std::nullopt;
  return std::pair(status.st_dev, status.st_ino);
}

void erase_closed_files(FilesByDescriptor& files) {
  std::erase_if(files, [](const auto& entry) { return identify_file(entry.first) != entry.second; });
}

// A connection whose client is not known to have authenticated or, without TLS, to have sent its first input.
struct PendingConnection {
  EvictionOrder::Entry entry;
  // Whether KnownSources had its source when it was accepted.
  bool has_known_source = false;
  Time accept_time;
  // Open until gRPC takes the connection. The members below are set then.
  TcpListener::Socket socket;
  int descriptor = -1;
  FileIdentity identity;
  std::shared_ptr<const HandshakeResult> handshake;

  bool has_handshake_ended() const {
    return !socket.is_open() && (handshake->is_authenticated || identify_file(descriptor) != identity);
  }
};

struct AuthenticatedConnection {
  FileIdentity identity;
  std::shared_ptr<const HandshakeResult> handshake;
  // Outdated until the first check.
  CallerAccess access;
};

// The pending connections of known sources form one group, and all others a second. The groups share the
// slots and the handshake budget equally, however many addresses a flood has.
struct SourceGroup {
  EvictionOrder eviction_order;
  // Keys of pending connections, which may have been erased.
  HandshakeQueue<uint64_t> queue;
};

class LimitingListener final : public ClientListener {
 public:
  LimitingListener(ClientListenerOptions options,
                   std::unique_ptr<grpc::experimental::ExternalConnectionAcceptor> acceptor,
                   ConnectionStatistics& statistics)
      : options_(std::move(options)), acceptor_(std::move(acceptor)), statistics_(statistics) {}
  ~LimitingListener() override { listener_.stop_thread(); }

  uint16_t get_port() const override { return listener_.get_port(); }

  absl::Status start_listening() {
    statistics_.max_count = options_.max_connection_count;
    count_connections(std::make_shared<boost::asio::steady_timer>(listener_.get_context()));
    const Address& address = options_.address;
    // An empty host binds both IPv6 and IPv4.
    return listener_.start_listening(address.host == "::" ? "" : address.host, address.port);
  }

 private:
  void handle_connection(TcpListener::Socket socket) {
    connections_.erase(socket.native_handle());
    boost::system::error_code error;
    const boost::asio::ip::address source = socket.remote_endpoint(error).address();
    if (error || !configure_socket(socket)) return;
    if (count_open_connections() >= options_.max_connection_count) {
      ++statistics_.refused_count;
      if (!evict_connection()) return;
    }
    const uint64_t id = ++last_connection_id_;
    PendingConnection& connection = pending_
                                        .emplace(id, PendingConnection{{source, id},
                                                                       known_sources_.contains_source(source),
                                                                       read_monotonic_clock(),
                                                                       std::move(socket)})
                                        .first->second;
    get_group(connection).eviction_order.add_entry(connection.entry);
    ++held_socket_count_;
    statistics_.open_count = count_open_connections();
    connection.socket.async_wait(TcpListener::Socket::wait_read,
                                 [this, id](boost::system::error_code /*error*/) {
                                   if (pending_.contains(id)) handle_first_input(pending_.at(id));
                                 });
  }

  size_t count_open_connections() const { return connections_.size() + held_socket_count_; }

  size_t count_queued_connections() const {
    return groups_[0].queue.get_size() + groups_[1].queue.get_size();
  }
  SourceGroup& get_group(const PendingConnection& connection) {
    return groups_[connection.has_known_source ? 1 : 0];
  }

  void handle_first_input(PendingConnection& connection) {
    boost::system::error_code error;
    connection.socket.set_option(TcpListener::Socket::receive_low_watermark(1), error);
    // A readable socket without input is closed.
    if (error || connection.socket.available(error) == 0) return erase_pending(connection);
    SourceGroup& group = get_group(connection);
    group.eviction_order.erase_entry(connection.entry);
    connection.entry.has_input = true;
    group.eviction_order.add_entry(connection.entry);
    group.queue.push_connection(connection.entry.source, connection.entry.connection_id,
                                read_monotonic_clock());
    if (count_queued_connections() == 1) start_handshakes();
  }

  // Closes the connection unless gRPC has it.
  void erase_pending(const PendingConnection& connection) {
    const EvictionOrder::Entry entry = connection.entry;
    if (connection.socket.is_open()) --held_socket_count_;
    if (connection.handshake != nullptr && connection.handshake->is_authenticated) {
      known_sources_.add_source(entry.source);
      if (options_.authorizer != nullptr && identify_file(connection.descriptor) == connection.identity)
        authenticated_[connection.descriptor] = {connection.identity, connection.handshake};
    }
    get_group(connection).eviction_order.erase_entry(entry);
    pending_.erase(entry.connection_id);
  }

  // Returns false if no connection may be evicted.
  bool evict_connection() {
    while (!pending_.empty()) {
      const SourceGroup& group = *std::ranges::max_element(
          groups_, {}, [](const SourceGroup& candidate) { return candidate.eviction_order.get_size(); });
      const PendingConnection& connection = pending_.at(group.eviction_order.get_first_connection_id());
      if (connection.has_handshake_ended()) {
        erase_pending(connection);
        continue;
      }
      if (connection.entry.has_input && pending_.size() < kMinPendingCountToAbortHandshake)
        return evict_silent_connection();
      if (!connection.socket.is_open()) {
        if (closing_.size() >= kMaxClosingCount) {
          erase_closed_files(closing_);
          if (closing_.size() >= kMaxClosingCount) return false;
          continue;
        }
        // Only this thread accepts clients, so the descriptor cannot have passed to another one.
        shutdown(connection.descriptor, SHUT_RDWR);
        connections_.erase(connection.descriptor);
        closing_[connection.descriptor] = connection.identity;
      }
      erase_pending(connection);
      return true;
    }
    return false;
  }

  // Returns false if every pending connection has input.
  bool evict_silent_connection() {
    const auto oldest =
        std::ranges::find_if(pending_, [](const auto& entry) { return !entry.second.entry.has_input; });
    if (oldest == pending_.end()) return false;
    erase_pending(oldest->second);
    return true;
  }

  void start_handshakes() {
    while (count_queued_connections() > 0 && options_.handshake_budget->get_balance() > Duration(0)) {
      HandshakeQueue<uint64_t>& queue = groups_[++turn_count_ % groups_.size()].queue;
      while (queue.get_size() > 0) {
        const auto entry = pending_.find(queue.pop_connection());
        if (entry == pending_.end()) continue;
        start_handshake(entry->second);
        break;
      }
    }
    if (count_queued_connections() == 0) return;
    budget_timer_.expires_after(kBudgetPollInterval);
    budget_timer_.async_wait([this](boost::system::error_code error) {
      if (!error) start_handshakes();
    });
  }

  void start_handshake(PendingConnection& connection) {
    connection.descriptor = connection.socket.release();
    --held_socket_count_;
    connection.identity = identify_file(connection.descriptor);
    connections_[connection.descriptor] = connection.identity;
    grpc::experimental::ExternalConnectionAcceptor::NewConnectionParameters parameters{
        .fd = connection.descriptor};
    connection.handshake =
        meter_handshake(options_.handshake_budget, [&] { acceptor_->HandleNewConnection(&parameters); });
    if (connection.handshake == nullptr) erase_pending(connection);
  }

  void expire_pending_connections() {
    const Time min_time = read_monotonic_clock() - kMaxQueueDuration;
    for (SourceGroup& group : groups_) group.queue.erase_connections_before(min_time);
    for (auto next = pending_.begin(); next != pending_.end();) {
      const PendingConnection& connection = (next++)->second;
      const bool has_timed_out = connection.socket.is_open() && connection.accept_time < min_time;
      if (has_timed_out) ++statistics_.refused_count;
      if (has_timed_out || connection.has_handshake_ended()) erase_pending(connection);
    }
  }

  // Otherwise a revoked key could keep every slot. While slots are plentiful, its calls get the cause
  // instead.
  void close_unauthorized_connections() {
    std::erase_if(authenticated_, [&](const auto& entry) {
      const auto open_entry = connections_.find(entry.first);
      return open_entry == connections_.end() || open_entry->second != entry.second.identity;
    });
    if (count_open_connections() <= options_.max_connection_count / 2) return;
    const Time deadline = read_monotonic_clock() + kMaxVerificationDuration;
    size_t closed_count = 0;
    for (auto& [descriptor, connection] : authenticated_) {
      if (options_.authorizer->is_current(connection.access)) continue;
      connection.access = options_.authorizer->check_chain(connection.handshake->chain.get());
      if (!connection.access.status.ok() && identify_file(descriptor) == connection.identity) {
        shutdown(descriptor, SHUT_RDWR);
        ++closed_count;
      }
      if (read_monotonic_clock() >= deadline) break;
    }
    if (closed_count > 0)
      log_event("closed connections without access", {{"connection_count", closed_count}});
  }

  bool configure_socket(TcpListener::Socket& socket) const {
    boost::system::error_code error;
    socket.non_blocking(true, error);
    if (!error) socket.set_option(boost::asio::ip::tcp::no_delay(true), error);
    if (!error) socket.set_option(TcpListener::Socket::receive_low_watermark(kFirstInputBytes), error);
    const auto timeout_ms = static_cast<unsigned>(options_.acknowledgement_timeout.count());
    setsockopt(socket.native_handle(), IPPROTO_TCP, TCP_USER_TIMEOUT, &timeout_ms, sizeof timeout_ms);
    return !error;
  }

  // gRPC does not report that it has closed a connection, so this looks for the descriptors that are closed
  // or reused. In between, `connections_` may overcount but never undercounts.
  void count_connections(const std::shared_ptr<boost::asio::steady_timer>& timer) {
    erase_closed_files(connections_);
    expire_pending_connections();
    close_unauthorized_connections();
    statistics_.open_count = count_open_connections();
    if (const uint64_t refused_count = statistics_.refused_count; refused_count > logged_refusal_count_) {
      log_event("client connections refused", {{"connection_count", refused_count - logged_refusal_count_},
                                               {"limit", options_.max_connection_count}});
      logged_refusal_count_ = refused_count;
    }
    timer->expires_after(kCountInterval);
    timer->async_wait([this, timer](boost::system::error_code /*error*/) { count_connections(timer); });
  }

  const ClientListenerOptions options_;
  const std::unique_ptr<grpc::experimental::ExternalConnectionAcceptor> acceptor_;
  ConnectionStatistics& statistics_;
  // Those that gRPC has.
  FilesByDescriptor connections_;
  FilesByDescriptor closing_;
  // By descriptor. Empty without an authorizer.
  std::unordered_map<int, AuthenticatedConnection> authenticated_;
  KnownSources known_sources_{kMaxConnectionCount};
  std::array<SourceGroup, 2> groups_;
  size_t turn_count_ = 0;
  // The open sockets in `pending_`.
  size_t held_socket_count_ = 0;
  uint64_t last_connection_id_ = 0;
  uint64_t logged_refusal_count_ = 0;
  // Its thread uses the other members. The sockets and the timer below must not outlive its context.
  TcpListener listener_{"client-listener",
                        [this](TcpListener::Socket socket) { handle_connection(std::move(socket)); }};
  std::map<uint64_t, PendingConnection> pending_;
  boost::asio::steady_timer budget_timer_{listener_.get_context()};
};

}  // namespace

absl::StatusOr<size_t> compute_connection_limit(size_t descriptor_limit) {
  if (descriptor_limit < kMinDescriptorLimit) {
    return absl::FailedPreconditionError(
        fmt::format("the limit on open files (RLIMIT_NOFILE) is {}; a node needs at least {}",
                    descriptor_limit, kMinDescriptorLimit));
  }
  // Storage keeps tables open in a quarter of the descriptors, and reads further ones in passing.
  return std::min(
      descriptor_limit - descriptor_limit / 4 - std::max(kReservedDescriptorCount, descriptor_limit / 4),
      kMaxConnectionCount);
}

absl::StatusOr<std::unique_ptr<ClientListener>> start_client_listener(
    const ClientListenerOptions& options,
    std::unique_ptr<grpc::experimental::ExternalConnectionAcceptor> acceptor,
    ConnectionStatistics& statistics) {
  auto listener = std::make_unique<LimitingListener>(options, std::move(acceptor), statistics);
  if (const absl::Status status = listener->start_listening(); !status.ok()) {
    return absl::UnavailableError(fmt::format("cannot listen on the client address {}: {}",
                                              options.address.to_string(), std::string(status.message())));
  }
  return listener;
}

}  // namespace tideline
