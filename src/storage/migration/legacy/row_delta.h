// Reads the pages of small rows in tables of format version 2. Each row is stored as the bytes in which it
// differs from the previous row of the same size. docs/internals/formats.md has the format.
#pragma once

#include <string>
#include <string_view>

namespace tideline::legacy {

// Returns false unless `input` is the encoding of `page_size` bytes.
[[nodiscard]] bool decode_row_deltas(std::string_view input, size_t page_size, std::string& page);

}  // namespace tideline::legacy
