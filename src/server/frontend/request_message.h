#pragma once

#include "base/byte_buffer.h"
#include "rpc/message_buffer.h"

namespace tideline {

// A received message in contiguous memory. A large one is assembled with operator new, because gRPC's
// allocations bypass the LargeBlockHeap.
class RequestMessage {
 public:
  RequestMessage() = default;
  explicit RequestMessage(grpc::ByteBuffer& buffer) { take_buffer(buffer); }
  RequestMessage(const RequestMessage&) = delete;
  RequestMessage& operator=(const RequestMessage&) = delete;

  // Replaces the message, and clears `buffer`.
  void take_buffer(grpc::ByteBuffer& buffer) {
    release_memory();
    if (std::vector<grpc::Slice> slices; buffer.Length() > kMaxSliceBytes && buffer.Dump(&slices).ok()) {
      large_message_.reserve_tail(buffer.Length());
      for (const grpc::Slice& slice : slices) large_message_.append_bytes(rpc::view_slice(slice));
      slices.clear();
      buffer.Clear();
    } else if (buffer.TrySingleSlice(&slice_).ok()) {
      slice_owner_.Swap(&buffer);
    } else {
      slice_ = rpc::take_slice(buffer);
    }
  }

  void release_memory() {
    slice_ = {};
    slice_owner_.Clear();
    large_message_ = {};
  }

  std::string_view get_view() const {
    return large_message_.is_empty() ? rpc::view_slice(slice_) : large_message_.get_view();
  }

 private:
  static constexpr size_t kMaxSliceBytes = size_t{256} << 10;

  // A grpc::ByteBuffer must drop the last reference to a received slice. That may wake the reclaimer of an
  // exhausted quota, which crashes in gRPC 1.51 if a grpc::Slice does it: it sets up no execution context.
  grpc::ByteBuffer slice_owner_;
  grpc::Slice slice_;
  ByteBuffer large_message_;
};

}  // namespace tideline
