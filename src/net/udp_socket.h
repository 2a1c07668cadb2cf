// A non-blocking UDP socket that moves many datagrams in each system call, with the kernel's segmentation and
// receive offloads (GSO and GRO). On loopback, a batch then costs as much as one datagram.
#pragma once

#include <absl/functional/function_ref.h>
#include <absl/status/statusor.h>

#include <memory>
#include <span>
#include <string_view>

#include "base/file_descriptor.h"
#include "base/time.h"
#include "net/socket_address.h"

namespace tideline::net {

constexpr size_t kMaxBatchBytes = 65000;
constexpr size_t kMaxBatchDatagrams = 64;

// Consecutive datagrams to or from one address. All have `datagram_size` bytes, but the last may be shorter.
struct DatagramBatch {
  SocketAddress address;
  std::string_view bytes;
  size_t datagram_size = 0;

  void visit_datagrams(const auto& visit) const {
    for (size_t offset = 0; offset < bytes.size(); offset += datagram_size) {
      visit(bytes.substr(offset, datagram_size));
    }
  }
};

// One thread at a time may use it.
class UdpSocket {
 public:
  // `queue_time` is how long the batch waited in the socket, by the system clock.
  using BatchHandler = absl::FunctionRef<void(const DatagramBatch& batch, Duration queue_time)>;
  // `error` is an errno value.
  using ErrorHandler = absl::FunctionRef<void(const SocketAddress& address, int error)>;

  static absl::StatusOr<UdpSocket> bind_address(const SocketAddress& address);

  int get_descriptor() const { return socket_.get_descriptor(); }
  SocketAddress get_local_address() const;
  size_t get_receive_buffer_bytes() const;

  // A batch that the kernel refuses is lost, as it could be on the network, and causes a call of
  // `handle_error`.
  void send_batches(
      std::span<const DatagramBatch> batches, ErrorHandler handle_error = [](const SocketAddress&, int) {});
  // Ignores errors, since the kernel refuses a datagram that exceeds the MTU of the route.
  void send_unfragmented(const SocketAddress& address, std::string_view datagram);
  // Passes the waiting batches to `handle_batch`, up to 512 of them or about 2 MB. Returns their bytes.
  size_t receive_batches(BatchHandler handle_batch);

 private:
  explicit UdpSocket(FileDescriptor socket);
  size_t send_batch(std::span<const DatagramBatch> batches);
  size_t receive_batch(BatchHandler handle_batch);

  FileDescriptor socket_;
  std::unique_ptr<char[]> receive_buffer_;
};

}  // namespace tideline::net
