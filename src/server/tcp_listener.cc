#include "server/tcp_listener.h"

#include <pthread.h>

#include <boost/asio/ip/v6_only.hpp>
#include <set>

#include "rpc/congestion_control.h"

namespace tideline {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;
using boost::system::error_code;

// After an error such as EMFILE, the connection stays in the backlog and an immediate retry would spin.
constexpr auto kAcceptRetryDelay = std::chrono::milliseconds(20);

error_code open_acceptor(tcp::acceptor& acceptor, const tcp::endpoint& endpoint) {
  error_code error;
  acceptor.open(endpoint.protocol(), error);
  if (!error) acceptor.set_option(tcp::acceptor::reuse_address(true), error);
  if (!error && endpoint.address().is_v6()) acceptor.set_option(asio::ip::v6_only(true), error);
  // Accepted sockets inherit the algorithm.
  if (!error) rpc::replace_bbr(acceptor.native_handle());
  if (!error) acceptor.bind(endpoint, error);
  if (!error) acceptor.listen(tcp::acceptor::max_listen_connections, error);
  return error;
}

}  // namespace

TcpListener::~TcpListener() { stop_thread(); }

void TcpListener::stop_thread() {
  context_.stop();
  if (thread_.joinable()) thread_.join();
}

absl::Status TcpListener::start_listening(const std::string& host, uint16_t port) {
  port_ = port;
  error_code error;
  const auto entries =
      tcp::resolver(context_).resolve(host, std::to_string(port), tcp::resolver::passive, error);
  for (const tcp::endpoint& endpoint : std::set<tcp::endpoint>(entries.begin(), entries.end())) {
    tcp::acceptor acceptor(context_);
    error = open_acceptor(acceptor, {endpoint.address(), port_});
    // Other errors concern one address only, such as ::1 of "localhost" on a machine without IPv6.
    if (error == asio::error::address_in_use) return absl::UnavailableError(error.message());
    if (error) continue;
    port_ = acceptor.local_endpoint().port();
    acceptors_.push_back(std::move(acceptor));
  }
  if (acceptors_.empty()) return absl::UnavailableError(error.message());
  for (tcp::acceptor& acceptor : acceptors_) accept_connection(acceptor);
  thread_ = std::thread([this] {
    pthread_setname_np(pthread_self(), thread_name_.c_str());
    context_.run();
  });
  return absl::OkStatus();
}

void TcpListener::accept_connection(tcp::acceptor& acceptor) {
  acceptor.async_accept([this, &acceptor](error_code error, Socket socket) {
    if (error) {
      std::this_thread::sleep_for(kAcceptRetryDelay);
    } else {
      handle_connection_(std::move(socket));
    }
    accept_connection(acceptor);
  });
}

}  // namespace tideline
