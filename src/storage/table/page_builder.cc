#include "storage/table/page_builder.h"

namespace tideline {
namespace {

constexpr size_t kPagesPerCodecTrial = 32;
// After a trial in which columns beat LZ4 by far.
constexpr size_t kPagesPerClearCodecTrial = 128;
// LZ4 is several times slower than the other codecs, and has to be decoded as a whole.
constexpr size_t kMinLz4SavedPercent = 15;
// Columns of mostly random bytes are not worth their slower scans.
constexpr size_t kMinColumnSavedPercent = 10;
// Bounds a page that turns out not to suit columns.
constexpr size_t kMaxTargetFactor = 4;

bool is_smaller_by(size_t percent, size_t size, size_t other_size) {
  return size * 100 <= other_size * (100 - percent);
}

}  // namespace

std::string_view PageBuilder::finish_page() {
  if (page_count_++ == next_trial_index_) choose_codecs();
  std::string_view block = prefers_columns_ ? encode_columns() : std::string_view();
  if (block.empty()) {
    block = encode_rows(row_codec_);
    target_plain_size_ = kTargetPageBytes;
  } else {
    target_plain_size_ =
        std::min(kTargetPageBytes * plain_size_ / block.size(), kMaxTargetFactor * kTargetPageBytes);
  }
  row_count_ = 0;
  size_ = 0;
  plain_size_ = 0;
  return block;
}

void PageBuilder::choose_codecs() {
  const size_t lz4_size = encode_rows(BlockCodec::kLz4).size();
  row_codec_ =
      is_smaller_by(kMinLz4SavedPercent, lz4_size, plain_size_) ? BlockCodec::kLz4 : BlockCodec::kPlain;
  const size_t column_size = encode_columns().size();
  prefers_columns_ = column_size > 0 && !is_smaller_by(kMinLz4SavedPercent, lz4_size, column_size);
  const bool is_clear_choice = prefers_columns_ && is_smaller_by(kMinLz4SavedPercent, column_size, lz4_size);
  next_trial_index_ += is_clear_choice ? kPagesPerClearCodecTrial : kPagesPerCodecTrial;
}

std::string_view PageBuilder::encode_rows(BlockCodec codec) {
  const size_t max_size = size_ + 2 * kMaxVarintBytes * row_count_;
  if (max_size > content_.size()) content_.resize(max_size);
  char* end = content_.data();
  for (const TableRow& row : get_page().rows) {
    const std::string_view key(bytes_.data() + row.offset, row.key_size);
    end = copy_bytes(write_encoded(end, row.shared_size, key.substr(row.shared_size)),
                     {key.end(), row.value_size});
  }
  return encoder_.encode_block({content_.data(), end}, codec);
}

std::string_view PageBuilder::encode_columns() {
  if (size_ > row_count_ * kColumnCount * kMaxColumnStringBytes) return {};
  const PendingPage page = get_page();
  if (get_max_column_page_size(page) > content_.size()) content_.resize(get_max_column_page_size(page));
  const size_t size = encode_column_page(page, content_.data());
  if (size == 0 || !is_smaller_by(kMinColumnSavedPercent, size, plain_size_)) return {};
  return encoder_.encode_block({content_.data(), size}, BlockCodec::kColumns);
}

}  // namespace tideline
