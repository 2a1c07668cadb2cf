#pragma once

#include <memory>
#include <string>

#include "base/cords.h"
#include "base/object_memory.h"

namespace tideline {

// An open record, copied out of its epoch. Small ones that are read again together stand together. A large
// one is shared with the copies of this object and with checkpoints.
class RecordBytes {
 public:
  RecordBytes() = default;
  explicit RecordBytes(std::string_view bytes) {
    if (bytes.size() > kMaxUnsharedBytes) {
      shared_bytes_ = std::make_shared<const std::string>(bytes);
    } else {
      arena_bytes_ = ArenaBytes<RecordBytes>(bytes);
    }
  }

  std::string_view get_view() const { return is_shared() ? *shared_bytes_ : arena_bytes_.get_view(); }
  bool is_shared() const { return shared_bytes_ != nullptr; }
  // Requires is_shared.
  absl::Cord share_bytes() const { return make_cord_reference(*shared_bytes_, shared_bytes_); }

 private:
  static constexpr size_t kMaxUnsharedBytes = size_t{64} << 10;

  ArenaBytes<RecordBytes> arena_bytes_;
  std::shared_ptr<const std::string> shared_bytes_;
};

}  // namespace tideline
