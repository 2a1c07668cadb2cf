#pragma once

#include "base/byte_buffer.h"

namespace tideline {

// No pool counts the reusable buffers of a shard, and a node has several for each of its replicas.
constexpr size_t kMaxRetainedShardBufferBytes = size_t{64} << 10;

// Like ByteBuffer::clear, but also frees the memory if the contents exceed kMaxRetainedShardBufferBytes.
inline void clear_shard_buffer(ByteBuffer& buffer) {
  if (buffer.get_size() > kMaxRetainedShardBufferBytes) buffer = {};
  buffer.clear();
}

}  // namespace tideline
