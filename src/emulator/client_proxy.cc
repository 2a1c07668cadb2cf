#include "emulator/client_proxy.h"

#include <fmt/format.h>

#include <array>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/write.hpp>
#include <deque>
#include <future>
#include <thread>

#include "base/clock.h"
#include "emulator/link_conditions.h"

namespace tideline::emulator {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;
using boost::system::error_code;

constexpr Duration kRetryInterval = std::chrono::milliseconds(10);
// Per connection and direction. Beyond it, TCP's flow control stops the sender.
constexpr size_t kMaxQueuedBytes = size_t{4} << 20;

// One direction of a connection. A blocked one withholds its bytes and its end, as if TCP retransmitted them.
// Its pending operations own it, and the sockets close with the last direction.
class Direction : public std::enable_shared_from_this<Direction> {
 public:
  Direction(std::shared_ptr<tcp::socket> source, std::shared_ptr<tcp::socket> destination,
            const LinkConditions& conditions)
      : source_(std::move(source)),
        destination_(std::move(destination)),
        conditions_(conditions),
        timer_(source_->get_executor()) {}

  void read_chunk() {
    if (is_reading_ || queued_bytes_ >= kMaxQueuedBytes) return;
    is_reading_ = true;
    source_->async_read_some(
        asio::buffer(buffer_),
        [self = shared_from_this()](error_code /*error*/, size_t size) { self->queue_chunk(size); });
  }

 private:
  struct Chunk {
    Time due_time;
    // Empty at the end of the input.
    std::string bytes;
  };

  void queue_chunk(size_t size) {
    chunks_.push_back({read_monotonic_clock() + conditions_.delay, std::string(buffer_.data(), size)});
    queued_bytes_ += size;
    if (chunks_.size() == 1) schedule_write(chunks_.front().due_time);
    if (size == 0) return;
    is_reading_ = false;
    read_chunk();
  }

  void schedule_write(Time time) {
    timer_.expires_at(time);
    timer_.async_wait([self = shared_from_this()](error_code /*error*/) { self->write_chunk(); });
  }

  void write_chunk() {
    if (conditions_.is_blocked) return schedule_write(read_monotonic_clock() + kRetryInterval);
    if (chunks_.front().bytes.empty()) {
      error_code ignored_error;
      destination_->shutdown(tcp::socket::shutdown_send, ignored_error);
      return;
    }
    asio::async_write(*destination_, asio::buffer(chunks_.front().bytes),
                      [self = shared_from_this()](error_code error, size_t size) {
                        if (!error) self->finish_write(size);
                      });
  }

  void finish_write(size_t size) {
    queued_bytes_ -= size;
    chunks_.pop_front();
    if (!chunks_.empty()) schedule_write(chunks_.front().due_time);
    read_chunk();
  }

  const std::shared_ptr<tcp::socket> source_;
  const std::shared_ptr<tcp::socket> destination_;
  const LinkConditions& conditions_;
  asio::steady_timer timer_;
  std::array<char, 16 << 10> buffer_{};
  std::deque<Chunk> chunks_;
  size_t queued_bytes_ = 0;
  // Stays true after the end of the input.
  bool is_reading_ = false;
};

// Throws boost::system::system_error unless `address` is an IPv4 loopback address with a port.
tcp::endpoint parse_endpoint(asio::io_context& context, const std::string& address) {
  const size_t colon_index = address.rfind(':');
  tcp::endpoint endpoint =
      *tcp::resolver(context)
           .resolve(tcp::v4(), address.substr(0, colon_index), address.substr(colon_index + 1),
                    tcp::resolver::numeric_host | tcp::resolver::numeric_service)
           .begin();
  if (!endpoint.address().is_loopback())
    throw boost::system::system_error(asio::error::invalid_argument, address + " is not loopback");
  return endpoint;
}

class NodeListener {
 public:
  NodeListener(asio::io_context& context, const EmulatedNode& node)
      : node_(node),
        node_endpoint_(parse_endpoint(context, node.client_listen_address)),
        acceptor_(context, parse_endpoint(context, node.client_proxy_address)) {
    accept_client();
  }

  void apply_rules(std::span<const LinkRule> rules) { conditions_ = combine_client_rules(rules, node_); }

 private:
  void accept_client() {
    acceptor_.async_accept([this](error_code error, tcp::socket client) {
      if (error) {
        std::this_thread::sleep_for(kRetryInterval);
      } else {
        connect_to_node(std::make_shared<tcp::socket>(std::move(client)));
      }
      accept_client();
    });
  }

  void connect_to_node(const std::shared_ptr<tcp::socket>& client) {
    const auto node = std::make_shared<tcp::socket>(acceptor_.get_executor());
    node->async_connect(node_endpoint_, [this, client, node](error_code error) {
      if (error) return;
      for (const auto& [source, destination] : {std::pair(client, node), std::pair(node, client)}) {
        destination->set_option(tcp::no_delay(true), error);
        std::make_shared<Direction>(source, destination, conditions_)->read_chunk();
      }
    });
  }

  const EmulatedNode& node_;
  const tcp::endpoint node_endpoint_;
  tcp::acceptor acceptor_;
  LinkConditions conditions_;
};

class TcpClientProxy final : public ClientProxy {
 public:
  explicit TcpClientProxy(std::span<const EmulatedNode> nodes) {
    for (const EmulatedNode& node : nodes) {
      if (!node.client_proxy_address.empty()) listeners_.emplace_back(context_, node);
    }
    thread_ = std::jthread([this] { context_.run(); });
  }
  ~TcpClientProxy() override { context_.stop(); }

  void apply_rules(std::span<const LinkRule> rules) override {
    // Without a listener, the thread has ended.
    if (listeners_.empty()) return;
    std::packaged_task<void()> task([&] {
      for (NodeListener& listener : listeners_) listener.apply_rules(rules);
    });
    const std::future<void> completion = task.get_future();
    asio::post(context_, [task = std::move(task)]() mutable { task(); });
    completion.wait();
  }

 private:
  asio::io_context context_;
  std::deque<NodeListener> listeners_;
  std::jthread thread_;
};

}  // namespace

absl::StatusOr<std::unique_ptr<ClientProxy>> ClientProxy::create_proxy(
    std::span<const EmulatedNode> nodes) try {
  return std::make_unique<TcpClientProxy>(nodes);
} catch (const boost::system::system_error& error) {
  return absl::FailedPreconditionError(fmt::format("cannot start the proxy for clients: {}", error.what()));
}

}  // namespace tideline::emulator
