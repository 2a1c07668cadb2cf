#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <string_view>

#include "base/byte_buffer.h"

namespace tideline {

// A byte string that is stored inside its owner if it has at most kInlineSize bytes.
template <size_t kInlineSize>
class SmallBytes {
 public:
  // `bytes` must not point into this object.
  void assign_bytes(std::string_view bytes) {
    size_ = static_cast<uint32_t>(bytes.size());
    // NOLINTNEXTLINE(modernize-avoid-c-arrays)
    heap_bytes_ = size_ > kInlineSize ? std::make_unique_for_overwrite<char[]>(size_) : nullptr;
    copy_bytes(size_ > kInlineSize ? heap_bytes_.get() : inline_bytes_.data(), bytes);
  }
  std::string_view get_view() const {
    return {size_ > kInlineSize ? heap_bytes_.get() : inline_bytes_.data(), size_};
  }

 private:
  uint32_t size_ = 0;
  std::array<char, kInlineSize> inline_bytes_;
  std::unique_ptr<char[]> heap_bytes_;  // NOLINT(modernize-avoid-c-arrays)
};

}  // namespace tideline
