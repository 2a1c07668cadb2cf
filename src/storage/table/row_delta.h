// Compresses a page of small rows about as well as LZ4 does, at several times its speed. Each row is stored
// as the bytes in which it differs from the previous row of the same size. docs/formats.md has the format.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>

namespace tideline {

// The codec handles whole words, so it reads and writes up to this many bytes after the rows.
constexpr size_t kRowDeltaPaddingBytes = 8;

// Bounds the size of the result of encode_row_deltas.
constexpr size_t get_max_row_delta_size(size_t page_size, size_t row_count) {
  return page_size + page_size / 8 + 2 * row_count + 2 * kRowDeltaPaddingBytes;
}

// Encodes the rows at `page`, which are not empty and are followed by padding. Returns the number of bytes
// written to `output`.
size_t encode_row_deltas(const char* page, std::span<const uint8_t> row_sizes, char* output);
// Returns false unless `input` is the encoding of `page_size` bytes.
[[nodiscard]] bool decode_row_deltas(std::string_view input, size_t page_size, std::string& page);

}  // namespace tideline
