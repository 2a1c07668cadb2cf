#pragma once

#include <algorithm>
#include <cstring>
#include <memory>
#include <string_view>
#include <utility>

namespace tideline {

// Copies like memcpy, but without a call for the short strings that most keys are. Returns the copy's end.
inline char* copy_bytes(char* target, std::string_view bytes) {
  const char* source = bytes.data();
  const size_t size = bytes.size();
  const auto copy_both_ends = [&](size_t width) {
    std::memcpy(target, source, width);
    std::memcpy(target + size - width, source + size - width, width);
  };
  if (size > 32) {
    std::memcpy(target, source, size);
  } else if (size >= 16) {
    copy_both_ends(16);
  } else if (size >= 8) {
    copy_both_ends(8);
  } else if (size >= 4) {
    copy_both_ends(4);
  } else if (size > 0) {
    target[size / 2] = source[size / 2];
    copy_both_ends(1);
  }
  return target + size;
}

// A reusable output buffer. Unlike std::string, it can be written past its end without being cleared first.
class ByteBuffer {
 public:
  ByteBuffer() = default;
  ByteBuffer(const ByteBuffer& other) { append_bytes(other.get_view()); }
  ByteBuffer(ByteBuffer&& other) noexcept { swap(other); }
  ByteBuffer& operator=(ByteBuffer other) noexcept {
    swap(other);
    return *this;
  }
  void swap(ByteBuffer& other) noexcept {
    std::swap(bytes_, other.bytes_);
    std::swap(size_, other.size_);
    std::swap(capacity_, other.capacity_);
  }

  // Returns the end, after which `size` bytes may be written. set_end then includes them.
  char* reserve_tail(size_t size) {
    if (size > capacity_ - size_) grow_capacity(size_ + size);
    return bytes_.get() + size_;
  }
  void set_end(const char* end) { size_ = end - bytes_.get(); }
  void append_bytes(std::string_view bytes) { set_end(copy_bytes(reserve_tail(bytes.size()), bytes)); }

  // Keeps the memory, unless something large has grown it.
  void clear() {
    size_ = 0;
    if (capacity_ > kMaxRetainedBytes) *this = {};
  }
  bool is_empty() const { return size_ == 0; }
  size_t get_size() const { return size_; }
  std::string_view get_view() const { return {bytes_.get(), size_}; }

 private:
  static constexpr size_t kMinBytes = 256;
  static constexpr size_t kMaxRetainedBytes = size_t{1} << 20;
  static constexpr size_t kLargeSlackBytes = size_t{64} << 10;

  [[gnu::noinline]] void grow_capacity(size_t min_capacity) {
    // With the slack, a few small appends after a large one do not copy it.
    const size_t slack_bytes = min_capacity > kMaxRetainedBytes ? kLargeSlackBytes : 0;
    capacity_ = std::max({min_capacity + slack_bytes, 2 * capacity_, kMinBytes});
    auto bytes = std::make_unique_for_overwrite<char[]>(capacity_);  // NOLINT(modernize-avoid-c-arrays)
    copy_bytes(bytes.get(), get_view());
    bytes_ = std::move(bytes);
  }

  std::unique_ptr<char[]> bytes_;  // NOLINT(modernize-avoid-c-arrays)
  size_t size_ = 0;
  size_t capacity_ = 0;
};

}  // namespace tideline
