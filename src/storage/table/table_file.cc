#include "storage/table/table_file.h"

#include <fcntl.h>

#include <algorithm>

#include "storage/table/bloom_filter.h"

namespace tideline {
namespace {

// Returns zeros for the bytes that precede the file.
TableFooter read_footer(const File& file, uint64_t file_size) {
  TableFooter footer{0, 0, 0};
  const size_t size = std::min<uint64_t>(sizeof(footer), file_size);
  file.read_into(reinterpret_cast<char*>(&footer) + sizeof(footer) - size, size, file_size - size);
  return footer;
}

void check_footer(const TableFooter& footer, const Path& path, uint64_t expected_table_id) {
  if (footer.magic != TableFooter::kMagic || footer.table_id != expected_table_id)
    throw_corruption(path, "{} does not end with the id of its table");
}

const Path& require_file(const Path& path) {
  if (!path_exists(path)) throw_corruption(path, "{} is missing");
  return path;
}

// Returns the index of the entry in which `range` starts.
size_t find_first_index(const auto& entries, const KeyRange& range) {
  const auto end = std::partition_point(entries.begin() + 1, entries.end(), [&](const auto& entry) {
    return range.is_reverse ? range.is_before_end(entry.separator) : entry.separator <= range.begin;
  });
  return end - entries.begin() - 1;
}

}  // namespace

TableFile::TableFile(StoreContext& context, Path path, size_t max_index_bytes, uint64_t table_id)
    : context_(context), path_(std::move(path)), table_id_(table_id) {
  open_descriptor(file_);
  read_root();
  check_extent(root_.index);
  if (root_.index.size <= max_index_bytes) index_ = file_->read_string(root_.index.size, root_.index.offset);
  read_item_summary();
}

const File& TableFile::open_descriptor(std::optional<File>& file) const {
  file.emplace(context_.file_system, require_file(path_), O_RDONLY).advise_access(POSIX_FADV_RANDOM);
  return *file;
}

void TableFile::read_root() {
  const uint64_t file_size = file_->get_size();
  const TableFooter footer = read_footer(*file_, file_size);
  if (file_size < sizeof(footer)) throw_corruption(path_, "invalid footer in {}");
  check_footer(footer, path_, table_id_);
  const uint64_t root_end = file_size - sizeof(footer);
  if (footer.root_size > std::min<uint64_t>(root_end, UINT32_MAX)) throw_invalid_index();
  root_offset_ = root_end - footer.root_size;
  std::string buffer;
  root_bytes_ = decode_block(file_->read_string(footer.root_size, root_offset_), path_, buffer,
                             {table_id_, root_offset_})
                    .bytes;
  if (!decode(root_bytes_, root_) || root_.index_blocks.empty()) throw_invalid_index();
  root_.index_blocks.shrink_to_fit();
}

void TableFile::throw_invalid_index() const { throw_corruption(path_, "invalid index in {}"); }

std::string TableFile::read_filter_bytes(size_t expected_size) const {
  DirectReader reader(context_.file_system, path_, 0);
  BlockBuffer buffer;
  const std::string_view bytes = read_block(root_.filter, &reader, buffer).bytes;
  if (bytes.size() != expected_size || !BloomFilter::is_valid_size(expected_size))
    throw_corruption(path_, "invalid filter in {}");
  return std::string(bytes);
}

const IndexBlockEntry& TableFile::find_index_block(std::string_view key) const {
  return std::partition_point(root_.index_blocks.begin() + 1, root_.index_blocks.end(),
                              [key](const IndexBlockEntry& entry) { return entry.separator <= key; })[-1];
}

void TableFile::prefetch_extent(const BlockExtent& extent) const {
  check_extent(extent);
  std::optional<File> temporary_file;
  (file_ ? *file_ : open_descriptor(temporary_file))
      .advise_access(POSIX_FADV_WILLNEED, extent.offset, extent.size);
}

void TableFile::prefetch_index_block(std::string_view key) const {
  if (!index_.empty()) return;
  const BlockExtent& extent = find_index_block(key).extent;
  prefetch_extent({root_.index.offset + extent.offset, extent.size});
}

void TableFile::prefetch_page(std::string_view key) const {
  const KeyRange range{.begin = std::string(key)};
  prefetch_extent(PageSource(*this, range, /*is_sequential=*/false).get_page().extent);
}

size_t TableFile::get_memory_bytes() const {
  constexpr size_t kFixedBytes = 1024;
  return kFixedBytes + root_bytes_.size() + root_.index_blocks.size() * sizeof(IndexBlockEntry) +
         index_.size() + item_summary_.get_memory_bytes();
}

void TableFile::check_extent(const BlockExtent& extent) const {
  if (extent.size > root_offset_ || extent.offset > root_offset_ - extent.size) throw_invalid_index();
}

BlockContent TableFile::read_block(const BlockExtent& extent, DirectReader* direct_reader,
                                   BlockBuffer& buffer) const {
  return decode_block(read_extent(extent, direct_reader, buffer), path_, buffer.decompressed_bytes,
                      {table_id_, extent.offset});
}

std::string_view TableFile::read_extent(const BlockExtent& extent, DirectReader* direct_reader,
                                        BlockBuffer& buffer) const {
  check_extent(extent);
  std::string_view block;
  if (direct_reader != nullptr) {
    block = direct_reader->read_bytes(extent.offset, extent.size);
    direct_reader->close_file();
  } else {
    std::optional<File> temporary_file;
    const File& file = file_ ? *file_ : open_descriptor(temporary_file);
    block = file.read_into(buffer.stored_bytes.reserve_tail(extent.size), extent.size, extent.offset);
  }
  return block;
}

void TableFile::read_item_summary() {
  check_extent(root_.filter);
  const uint64_t offset = root_.filter.offset + root_.filter.size;
  if (offset == root_offset_) return;
  if (root_offset_ - offset > kMaxItemSummaryBytes) throw_invalid_index();
  BlockBuffer buffer;
  const std::string_view bytes =
      read_block({offset, static_cast<uint32_t>(root_offset_ - offset)}, nullptr, buffer).bytes;
  if (bytes.size() > kMaxItemSummaryBytes || !decode(bytes, item_summary_)) throw_invalid_index();
}

std::string_view TableFile::read_index_block(const BlockExtent& extent, BlockBuffer& buffer) const {
  if (index_.empty())
    return read_block({root_.index.offset + extent.offset, extent.size}, nullptr, buffer).bytes;
  if (extent.offset > index_.size()) throw_invalid_index();
  return decode_block(std::string_view(index_).substr(extent.offset, extent.size), path_,
                      buffer.decompressed_bytes, {table_id_, root_.index.offset + extent.offset})
      .bytes;
}

PageSource::PageSource(const TableFile& file, const KeyRange& range, bool is_sequential)
    : file_(file), range_(range) {
  if (is_sequential) {
    direct_reader_.emplace(file.context_.file_system, file.path_, file.context_.budget.read_window);
  }
  load_index_block(find_first_index(file.root_.index_blocks, range));
  page_index_ = find_first_index(pages_, range);
}

bool PageSource::advance_page() {
  return !std::exchange(is_started_, true) || (range_.is_reverse ? move_backward() : move_forward());
}

BlockContent PageSource::read_page() {
  return file_.read_block(get_page().extent, get_direct_reader(), page_buffer_);
}

StoredBlock PageSource::read_stored_page() {
  const BlockExtent& extent = get_page().extent;
  return verify_block(file_.read_extent(extent, get_direct_reader(), page_buffer_), file_.path_,
                      {file_.table_id_, extent.offset});
}

void PageSource::load_index_block(size_t block_index) {
  block_index_ = block_index;
  const IndexBlockEntry& block = file_.root_.index_blocks[block_index];
  pages_.clear();
  pages_.reserve(kMaxIndexBlockPageCount);
  uint64_t offset = block.first_page_offset;
  Decoder decoder(file_.read_index_block(block.extent, index_buffer_));
  do {
    PageEntry entry;
    if (!decoder.read(entry)) file_.throw_invalid_index();
    pages_.push_back({entry.separator, {offset, entry.size}});
    offset += entry.size;
  } while (!decoder.is_empty());
}

bool PageSource::move_forward() {
  if (page_index_ + 1 < pages_.size()) {
    ++page_index_;
  } else if (block_index_ + 1 < file_.root_.index_blocks.size()) {
    load_index_block(block_index_ + 1);
    page_index_ = 0;
  } else {
    return false;
  }
  return range_.is_before_end(pages_[page_index_].separator);
}

bool PageSource::move_backward() {
  if (pages_[page_index_].separator <= range_.begin || (page_index_ == 0 && block_index_ == 0)) return false;
  if (page_index_ == 0) {
    load_index_block(block_index_ - 1);
    page_index_ = pages_.size();
  }
  --page_index_;
  return true;
}

void check_table_id(FileSystem& file_system, const Path& path, uint64_t expected_table_id) {
  const File file(file_system, path, O_RDONLY);
  check_footer(read_footer(file, file.get_size()), path, expected_table_id);
}

}  // namespace tideline
