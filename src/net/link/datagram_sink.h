#pragma once

#include <cstddef>

namespace tideline::net {

// Takes the datagrams for one peer, which are written in place.
class DatagramSink {
 public:
  virtual ~DatagramSink() = default;

  // Returns a buffer of `max_size` bytes, which is valid until the next call.
  virtual char* reserve_datagram(size_t max_size) = 0;
  // Sends the first `size` bytes of the reserved buffer.
  virtual void commit_datagram(size_t size) = 0;
  // Like commit_datagram, but a path with a smaller MTU drops the datagram instead of fragmenting it.
  virtual void commit_unfragmented_datagram(size_t size) { commit_datagram(size); }
};

}  // namespace tideline::net
