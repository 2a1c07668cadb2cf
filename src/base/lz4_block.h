// The LZ4 block format, as epochs and table pages use it.
#pragma once

#include <absl/functional/function_ref.h>
#include <lz4.h>

#include <algorithm>
#include <optional>
#include <string_view>

namespace tideline {

constexpr size_t kMaxLz4InputBytes = LZ4_MAX_INPUT_SIZE;

// Returns memory of the given size for a result.
using OutputAllocator = absl::FunctionRef<char*(size_t)>;

// `content` has at most kMaxLz4InputBytes.
inline std::string_view compress_lz4_block(std::string_view content, OutputAllocator allocate) {
  const int size = static_cast<int>(content.size());
  const int capacity = LZ4_compressBound(size);
  char* block = allocate(capacity);
  return {block, static_cast<size_t>(LZ4_compress_default(content.data(), block, size, capacity))};
}

// Returns nothing unless `block` is valid and expands to `content_size` bytes.
inline std::optional<std::string_view> decompress_lz4_block(std::string_view block, size_t content_size,
                                                            OutputAllocator allocate) {
  // A property of the format. It bounds the allocation for a malformed block.
  constexpr size_t kMaxRatio = 255;
  if (block.size() > kMaxLz4InputBytes ||
      content_size > std::min(block.size() * kMaxRatio, kMaxLz4InputBytes)) {
    return std::nullopt;
  }
  const int size = static_cast<int>(content_size);
  char* content = allocate(content_size);
  if (LZ4_decompress_safe(block.data(), content, static_cast<int>(block.size()), size) != size)
    return std::nullopt;
  return std::string_view(content, content_size);
}

}  // namespace tideline
