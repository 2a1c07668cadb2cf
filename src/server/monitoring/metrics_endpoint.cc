#include "server/monitoring/metrics_endpoint.h"

#include <fmt/core.h>

#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http.hpp>
#include <deque>

#include "server/tcp_listener.h"

namespace tideline {
namespace {

namespace http = boost::beast::http;
using boost::system::error_code;

// A further connection replaces the oldest one, so idle connections need no timeout.
constexpr size_t kMaxConnectionCount = 32;

// Carries one request. Its pending operation owns it.
struct Connection {
  explicit Connection(TcpListener::Socket accepted_socket) : socket(std::move(accepted_socket)) {}

  TcpListener::Socket socket;
  boost::beast::flat_buffer buffer;
  http::request<http::empty_body> request;
  http::response<http::string_body> response;
};

class HttpEndpoint final : public MetricsEndpoint {
 public:
  explicit HttpEndpoint(std::function<std::string()> format_metrics)
      : format_metrics_(std::move(format_metrics)) {}

  absl::Status start_listening(const Address& address) {
    return listener_.start_listening(address.host, address.port);
  }

 private:
  void handle_connection(TcpListener::Socket socket) {
    std::erase_if(connections_, [](const auto& connection) { return connection.expired(); });
    if (connections_.size() == kMaxConnectionCount) {
      error_code ignored_error;
      connections_.front().lock()->socket.close(ignored_error);
      connections_.pop_front();
    }
    const auto connection = std::make_shared<Connection>(std::move(socket));
    connections_.push_back(connection);
    http::async_read(connection->socket, connection->buffer, connection->request,
                     [this, connection](error_code error, size_t /*byte_count*/) {
                       if (error || !connection->socket.is_open()) return;
                       connection->response = make_response(connection->request);
                       http::async_write(connection->socket, connection->response,
                                         [connection](error_code /*error*/, size_t /*byte_count*/) {});
                     });
  }

  http::response<http::string_body> make_response(const http::request<http::empty_body>& request) const {
    http::response<http::string_body> response(http::status::ok, request.version());
    if (request.target().substr(0, request.target().find('?')) != "/metrics") {
      response.result(http::status::not_found);
    } else if (request.method() != http::verb::get) {
      response.result(http::status::method_not_allowed);
      response.set(http::field::allow, "GET");
    } else {
      response.set(http::field::content_type, "text/plain; version=0.0.4; charset=utf-8");
      response.body() = format_metrics_();
    }
    response.keep_alive(false);
    response.prepare_payload();
    return response;
  }

  const std::function<std::string()> format_metrics_;
  // The oldest is first.
  std::deque<std::weak_ptr<Connection>> connections_;
  // Destroyed first, because its thread uses the other members.
  TcpListener listener_{"metrics",
                        [this](TcpListener::Socket socket) { handle_connection(std::move(socket)); }};
};

}  // namespace

absl::StatusOr<std::unique_ptr<MetricsEndpoint>> start_metrics_endpoint(
    const Address& address, std::function<std::string()> format_metrics) {
  auto endpoint = std::make_unique<HttpEndpoint>(std::move(format_metrics));
  if (const absl::Status status = endpoint->start_listening(address); !status.ok()) {
    return absl::UnavailableError(fmt::format("cannot listen on the metrics address {}: {}",
                                              address.to_string(), std::string(status.message())));
  }
  return endpoint;
}

}  // namespace tideline
