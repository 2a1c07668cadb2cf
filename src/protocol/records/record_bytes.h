#pragma once

#include <memory>
#include <string>

#include "base/cords.h"
#include "base/object_memory.h"
#include "protocol/records/padded_reader.h"

namespace tideline {

// An open record in memory of its own. A large
// one is shared with the copies of this object and with checkpoints. kRecordPaddingBytes of readable memory
// follow.
class RecordBytes {
 public:
  RecordBytes() = default;
  explicit RecordBytes(std::string_view bytes) : size_(bytes.size()) {
    if (is_shared()) {
      auto string = std::make_shared<std::string>();
      string->reserve(size_ + kRecordPaddingBytes);
      string->append(bytes).append(kRecordPaddingBytes, '\0');
      shared_bytes_ = new SharedString(std::move(string));
    } else if (size_ > 0) {
      arena_bytes_ = Allocator::allocate(size_ + kRecordPaddingBytes);
      std::memcpy(arena_bytes_, bytes.data(), size_);
    }
  }
  RecordBytes(const RecordBytes& other)
      : RecordBytes(other.is_shared() ? std::string_view() : other.get_view()) {
    if (!other.is_shared()) return;
    shared_bytes_ = new SharedString(*other.shared_bytes_);
    size_ = other.size_;
  }
  RecordBytes(RecordBytes&& other) noexcept { swap(other); }
  RecordBytes& operator=(RecordBytes other) noexcept {
    swap(other);
    return *this;
  }
  ~RecordBytes() {
    if (size_ == 0) return;
    is_shared() ? delete shared_bytes_ : Allocator::deallocate(arena_bytes_, size_ + kRecordPaddingBytes);
  }

  size_t get_size() const { return size_; }
  std::string_view get_view() const { return {is_shared() ? (*shared_bytes_)->data() : arena_bytes_, size_}; }
  bool is_shared() const { return size_ > kMaxUnsharedBytes; }
  // Requires is_shared.
  absl::Cord share_bytes() const { return make_cord_reference(get_view(), *shared_bytes_); }

 private:
  using Allocator = ArenaAllocator<char, RecordBytes>;
  using SharedString = std::shared_ptr<const std::string>;
  static constexpr size_t kMaxUnsharedBytes = size_t{64} << 10;

  void swap(RecordBytes& other) noexcept {
    std::swap(size_, other.size_);
    std::swap(arena_bytes_, other.arena_bytes_);
  }

  size_t size_ = 0;
  union {
    char* arena_bytes_ = nullptr;
    SharedString* shared_bytes_;
  };
};

}  // namespace tideline
