// Builds gRPC messages in gRPC's own memory, and reads them from there, so that neither needs a copy.
#pragma once

#include <grpcpp/support/byte_buffer.h>
#include <grpcpp/support/slice.h>

#include <algorithm>
#include <string_view>
#include <vector>

namespace tideline::rpc {

// A message that grows at its end. Consecutive small messages share one block.
class MessageBuffer {
 public:
  // Appends `size` bytes, which the caller must write before its next call.
  uint8_t* append_bytes(size_t size) {
    if (size > block_.size() - block_end_) {
      close_slice();
      block_ = grpc::Slice(std::max(size, kBlockBytes));
      block_start_ = block_end_ = 0;
    }
    block_end_ += size;
    size_ += size;
    return const_cast<uint8_t*>(block_.begin()) + block_end_ - size;
  }
  // Appends `slice` without copying its bytes, which must not change afterwards.
  void append_slice(grpc::Slice slice) {
    close_slice();
    size_ += slice.size();
    slices_.push_back(std::move(slice));
  }
  size_t get_size() const { return size_; }

  // Returns the message, and starts an empty one.
  grpc::ByteBuffer take_message() {
    close_slice();
    if (block_end_ == block_.size()) {
      block_ = {};
      block_start_ = block_end_ = 0;
    }
    grpc::ByteBuffer message(slices_.data(), slices_.size());
    slices_.clear();
    size_ = 0;
    return message;
  }

 private:
  static constexpr size_t kBlockBytes = size_t{15} << 10;

  void close_slice() {
    if (block_end_ > block_start_) slices_.push_back(block_.sub(block_start_, block_end_));
    block_start_ = block_end_;
  }

  // The message is `slices_`, followed by the bytes [block_start_, block_end_) of `block_`.
  std::vector<grpc::Slice> slices_;
  grpc::Slice block_;
  size_t block_start_ = 0;
  size_t block_end_ = 0;
  size_t size_ = 0;
};

// Moves the contents of `buffer` to one contiguous slice.
inline grpc::Slice take_slice(grpc::ByteBuffer& buffer) {
  grpc::Slice slice;
  // Both fail for a buffer without a message, which leaves the slice empty.
  if (!buffer.TrySingleSlice(&slice).ok()) buffer.DumpToSingleSlice(&slice);
  buffer.Clear();
  return slice;
}

inline std::string_view view_slice(const grpc::Slice& slice) {
  return {reinterpret_cast<const char*>(slice.begin()), slice.size()};
}

}  // namespace tideline::rpc
