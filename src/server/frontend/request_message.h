#pragma once

#include "base/byte_buffer.h"
#include "rpc/message_buffer.h"

namespace tideline {

// A received message in contiguous memory. A large one is assembled with operator new, because gRPC's
// allocations bypass the LargeBlockHeap.
class RequestMessage {
 public:
  RequestMessage() = default;
  // Clears `buffer`.
  explicit RequestMessage(grpc::ByteBuffer& buffer) {
    if (std::vector<grpc::Slice> slices; buffer.Length() > kMaxSliceBytes && buffer.Dump(&slices).ok()) {
      large_message_.reserve_tail(buffer.Length());
      for (const grpc::Slice& slice : slices) large_message_.append_bytes(rpc::view_slice(slice));
      buffer.Clear();
    } else {
      slice_ = rpc::take_slice(buffer);
    }
  }

  std::string_view get_view() const {
    return large_message_.is_empty() ? rpc::view_slice(slice_) : large_message_.get_view();
  }

 private:
  static constexpr size_t kMaxSliceBytes = size_t{256} << 10;

  grpc::Slice slice_;
  ByteBuffer large_message_;
};

}  // namespace tideline
