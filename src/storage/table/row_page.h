// A page that is a sequence of rows, whose keys omit the prefix that they share with the previous one.
#pragma once

#include <absl/container/inlined_vector.h>

#include "base/codec.h"
#include "model/value.h"

namespace tideline {

// Reads the rows in ascending order.
class RowPageReader {
 public:
  // The bytes of `page` must outlive the reads.
  void open_page(std::string_view page) {
    rows_ = Decoder(page);
    key_size_ = 0;
  }
  bool has_row() const { return !rows_.is_empty(); }

  // Returns false if the next row is malformed. `key` is valid until the next call.
  [[nodiscard]] bool read_row(std::string_view& key, std::string_view& value) {
    uint16_t shared_size = 0;
    std::string_view suffix;
    Value parsed_value;
    // A local copy stays in registers.
    Decoder decoder = rows_;
    const bool is_valid_key = decoder.read(shared_size, suffix) && shared_size <= key_size_;
    value = decoder.get_remainder();
    if (!is_valid_key || !decoder.read(parsed_value)) return false;
    value.remove_suffix(decoder.get_remainder().size());
    rows_ = decoder;
    key_size_ = shared_size + suffix.size();
    if (key_size_ > key_buffer_.size()) key_buffer_.resize(2 * key_size_);
    std::memcpy(key_buffer_.data() + shared_size, suffix.data(), suffix.size());
    key = {key_buffer_.data(), key_size_};
    return true;
  }

 private:
  static constexpr size_t kInlineKeyBytes = 96;

  Decoder rows_{""};
  absl::InlinedVector<char, kInlineKeyBytes> key_buffer_ = decltype(key_buffer_)(kInlineKeyBytes);
  size_t key_size_ = 0;
};

}  // namespace tideline
