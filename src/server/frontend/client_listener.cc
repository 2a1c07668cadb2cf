#include "server/frontend/client_listener.h"

#include <fmt/core.h>
#include <netinet/tcp.h>
#include <sys/stat.h>

#include <boost/asio/steady_timer.hpp>
#include <unordered_map>

#include "server/frontend/handshake_queue.h"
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
// A connection that has waited this long for the handshake budget is refused.
constexpr auto kMaxQueueDuration = std::chrono::seconds(10);

// Identifies what `descriptor` refers to. Returns none if it is closed.
std::optional<std::pair<dev_t, ino_t>> identify_file(int descriptor) {
  struct stat status {};
  if (fstat(descriptor, &status) != 0) return std::nullopt;
  return std::pair(status.st_dev, status.st_ino);
}

class LimitingListener final : public ClientListener {
 public:
  LimitingListener(ClientListenerOptions options,
                   std::unique_ptr<grpc::experimental::ExternalConnectionAcceptor> acceptor,
                   ConnectionStatistics& statistics)
      : options_(std::move(options)), acceptor_(std::move(acceptor)), statistics_(statistics) {}
  ~LimitingListener() override { listener_.stop_thread(); }

  absl::Status start_listening() {
    statistics_.max_count = options_.max_connection_count;
    count_connections(std::make_shared<boost::asio::steady_timer>(listener_.get_context()));
    const Address& address = options_.address;
    return listener_.start_listening(address.is_wildcard() ? "" : address.host, address.port);
  }

 private:
  void handle_connection(TcpListener::Socket socket) {
    connections_.erase(socket.native_handle());
    if (count_open_connections() >= options_.max_connection_count) {
      ++statistics_.refused_count;
      return;
    }
    boost::system::error_code error;
    const boost::asio::ip::address source = socket.remote_endpoint(error).address();
    if (error || !configure_socket(socket)) return;
    queue_.push_connection(source, std::move(socket), read_monotonic_clock());
    statistics_.open_count = count_open_connections();
    if (queue_.get_size() == 1) start_handshakes();
  }

  size_t count_open_connections() const { return connections_.size() + queue_.get_size(); }

  void start_handshakes() {
    while (queue_.get_size() > 0 && options_.handshake_budget->get_balance() > Duration(0))
      start_handshake(queue_.pop_connection());
    if (queue_.get_size() == 0) return;
    budget_timer_.expires_after(kBudgetPollInterval);
    budget_timer_.async_wait([this](boost::system::error_code error) {
      if (!error) start_handshakes();
    });
  }

  void start_handshake(TcpListener::Socket socket) {
    grpc::experimental::ExternalConnectionAcceptor::NewConnectionParameters parameters{.fd =
                                                                                           socket.release()};
    connections_[parameters.fd] = identify_file(parameters.fd);
    meter_handshake(options_.handshake_budget, [&] { acceptor_->HandleNewConnection(&parameters); });
  }

  bool configure_socket(TcpListener::Socket& socket) const {
    boost::system::error_code error;
    socket.non_blocking(true, error);
    if (!error) socket.set_option(boost::asio::ip::tcp::no_delay(true), error);
    const auto timeout_ms = static_cast<unsigned>(options_.acknowledgement_timeout.count());
    setsockopt(socket.native_handle(), IPPROTO_TCP, TCP_USER_TIMEOUT, &timeout_ms, sizeof timeout_ms);
    return !error;
  }

  // gRPC does not report that it has closed a connection, so this looks for the descriptors that are closed
  // or reused. In between, `connections_` may overcount but never undercounts.
  void count_connections(const std::shared_ptr<boost::asio::steady_timer>& timer) {
    std::erase_if(connections_, [](const auto& entry) { return identify_file(entry.first) != entry.second; });
    statistics_.refused_count += queue_.erase_connections_before(read_monotonic_clock() - kMaxQueueDuration);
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
  // By descriptor.
  std::unordered_map<int, std::optional<std::pair<dev_t, ino_t>>> connections_;
  uint64_t logged_refusal_count_ = 0;
  // Its thread uses the other members. The sockets and the timer below must not outlive its context.
  TcpListener listener_{"client-listener",
                        [this](TcpListener::Socket socket) { handle_connection(std::move(socket)); }};
  HandshakeQueue<TcpListener::Socket> queue_;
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
