#include "storage/migration/legacy/row_delta.h"

#include <array>
#include <utility>

#include "storage/table/bit_fields.h"

namespace tideline::legacy {
namespace {

// The codec handles whole words, so it reads and writes up to this many bytes after the rows.
constexpr size_t kRowDeltaPaddingBytes = kWordBytes;
constexpr size_t kRowSizeCount = 256;
constexpr std::array<char, kRowSizeCount + kWordBytes> kZeroRow{};

// The previous row of each size.
class BaseRows {
 public:
  BaseRows() { rows_.fill(kZeroRow.data()); }
  const char* exchange_row(uint8_t size, const char* row) { return std::exchange(rows_[size], row); }

 private:
  std::array<const char*, kRowSizeCount> rows_{};
};

}  // namespace

bool decode_row_deltas(std::string_view input, size_t page_size, std::string& page) {
  if (input.size() < kRowDeltaPaddingBytes || page_size > input.size() * kWordBytes) return false;
  page.resize(page_size + kRowDeltaPaddingBytes);
  const char* position = input.data();
  const char* const input_end = position + input.size() - kRowDeltaPaddingBytes;
  BaseRows base_rows;
  for (char *row = page.data(), *page_end = row + page_size; row != page_end;) {
    const auto size = static_cast<uint8_t>(*position);
    const size_t word_count = get_word_count(size);
    if (size > page_end - row || word_count >= static_cast<size_t>(input_end - position)) return false;
    const char* base = base_rows.exchange_row(size, row);
    const char* masks = position + 1;
    position = masks + word_count;
    for (size_t index = 0; index < word_count; ++index) {
      const uint64_t difference = read_selected_bytes(masks[index], position);
      store_word(row + index * kWordBytes, load_word(base + index * kWordBytes) ^ difference);
      if (position > input_end) return false;
    }
    row += size;
  }
  page.resize(page_size);
  return position == input_end;
}

}  // namespace tideline::legacy
