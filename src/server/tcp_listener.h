// Accepts TCP connections on a thread of its own, for the client and the metrics address.
#pragma once

#include <absl/status/status.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <functional>
#include <list>
#include <string>
#include <thread>

namespace tideline {

class TcpListener {
 public:
  using Socket = boost::asio::ip::tcp::socket;
  // Runs on the listener's thread.
  using ConnectionHandler = std::function<void(Socket)>;

  TcpListener(std::string thread_name, ConnectionHandler handle_connection)
      : thread_name_(std::move(thread_name)), handle_connection_(std::move(handle_connection)) {}
  // Joins the thread, and destroys the pending operations of the context.
  ~TcpListener();

  // Binds each local address of `host`, or all IPv4 and IPv6 interfaces if it is empty, and starts the
  // thread. If `port` is 0, the system chooses one.
  absl::Status start_listening(const std::string& host, uint16_t port);
  uint16_t get_port() const { return port_; }
  // Joins the thread, so that no handler runs any more.
  void stop_thread();
  // For further operations on the listener's thread.
  boost::asio::io_context& get_context() { return context_; }

 private:
  void accept_connection(boost::asio::ip::tcp::acceptor& acceptor);

  const std::string thread_name_;
  const ConnectionHandler handle_connection_;
  boost::asio::io_context context_;
  std::list<boost::asio::ip::tcp::acceptor> acceptors_;
  uint16_t port_ = 0;
  std::thread thread_;
};

}  // namespace tideline
