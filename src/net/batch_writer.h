#pragma once

#include <functional>
#include <vector>

#include "net/link/datagram_sink.h"
#include "net/udp_socket.h"

namespace tideline::net {

// Collects datagrams into batches, and sends the batches of all destinations together.
class BatchWriter final : public DatagramSink {
 public:
  // Like UdpSocket::ErrorHandler.
  using ErrorHandler = std::function<void(const SocketAddress& address, int error)>;

  BatchWriter(UdpSocket& socket, ErrorHandler handle_error);

  // Applies to the following datagrams. They are dropped if `address` is default-constructed.
  void set_destination(const SocketAddress& address);
  char* reserve_datagram(size_t max_size) override;
  void commit_datagram(size_t size) override;
  void commit_unfragmented_datagram(size_t size) override;
  void flush_batches();

 private:
  bool can_extend_batch(size_t size) const;

  UdpSocket& socket_;
  ErrorHandler handle_error_;
  std::vector<char> buffer_;
  size_t used_size_ = 0;
  std::vector<DatagramBatch> batches_;
  SocketAddress destination_;
  // The last batch has the current destination, and none of its datagrams is short.
  bool is_batch_open_ = false;
};

}  // namespace tideline::net
