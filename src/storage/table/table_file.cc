#include "storage/table/table_file.h"

#include <fcntl.h>

#include <algorithm>

namespace tideline {
namespace {

// Ends a table of format version 1, which RocksDB wrote.
constexpr uint64_t kVersionOneMagic = 0x88E241B785F4CFF7;

// Returns zeros if the file is too short.
TableFooter read_footer(const File& file, uint64_t file_size) {
  TableFooter footer{0, 0};
  if (file_size >= sizeof(footer))
    file.read_into(reinterpret_cast<char*>(&footer), sizeof(footer), file_size - sizeof(footer));
  return footer;
}

const Path& require_file(const Path& path) {
  if (!path_exists(path)) throw_corruption("{} is missing", path.string());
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

TableFile::TableFile(StoreContext& context, Path path, size_t max_index_bytes)
    : context_(context), path_(std::move(path)), file_(context.file_system, require_file(path_), O_RDONLY) {
  file_.advise_access(POSIX_FADV_RANDOM);
  read_root();
  check_extent(root_.index);
  if (root_.index.size <= max_index_bytes) index_ = file_.read_string(root_.index.size, root_.index.offset);
  read_item_summary();
}

void TableFile::read_root() {
  const uint64_t file_size = file_.get_size();
  const TableFooter footer = read_footer(file_, file_size);
  if (footer.magic != TableFooter::kMagic && footer.magic != TableFooter::kVersionTwoMagic)
    throw_corruption("invalid footer in {}", path_.string());
  const uint64_t root_end = file_size - sizeof(footer);
  if (footer.root_size > std::min<uint64_t>(root_end, UINT32_MAX)) throw_invalid_index();
  root_offset_ = root_end - footer.root_size;
  decode_block(file_.read_string(footer.root_size, root_offset_), path_, root_bytes_);
  if (!decode(root_bytes_, root_) || root_.index_blocks.empty()) throw_invalid_index();
  root_.index_blocks.shrink_to_fit();
}

void TableFile::throw_invalid_index() const { throw_corruption("invalid index in {}", path_.string()); }

std::string TableFile::read_filter_bytes() const {
  check_extent(root_.filter);
  std::string bytes;
  decode_block(
      DirectReader(context_.file_system, path_, 0).read_bytes(root_.filter.offset, root_.filter.size), path_,
      bytes);
  return bytes;
}

size_t TableFile::get_memory_bytes() const {
  constexpr size_t kFixedBytes = 1024;
  return kFixedBytes + root_bytes_.size() + root_.index_blocks.size() * sizeof(IndexBlockEntry) +
         index_.size() + item_summary_.get_memory_bytes();
}

void TableFile::check_extent(const BlockExtent& extent) const {
  if (extent.size > root_offset_ || extent.offset > root_offset_ - extent.size) throw_invalid_index();
}

BlockCodec TableFile::read_block(const BlockExtent& extent, DirectReader* direct_reader,
                                 std::string& content) const {
  constexpr size_t kMaxReusedBytes = size_t{16} << 10;
  check_extent(extent);
  if (direct_reader != nullptr)
    return decode_block(direct_reader->read_bytes(extent.offset, extent.size), path_, content);
  if (extent.size > kMaxReusedBytes)
    return decode_block(file_.read_string(extent.size, extent.offset), path_, content);
  std::array<char, kMaxReusedBytes> buffer;
  return decode_block(file_.read_into(buffer.data(), extent.size, extent.offset), path_, content);
}

void TableFile::read_item_summary() {
  check_extent(root_.filter);
  const uint64_t offset = root_.filter.offset + root_.filter.size;
  if (offset == root_offset_) return;
  if (root_offset_ - offset > kMaxItemSummaryBytes) throw_invalid_index();
  std::string bytes;
  read_block({offset, static_cast<uint32_t>(root_offset_ - offset)}, nullptr, bytes);
  if (bytes.size() > kMaxItemSummaryBytes || !decode(bytes, item_summary_)) throw_invalid_index();
}

void TableFile::read_index_block(const BlockExtent& extent, std::string& content) const {
  if (index_.empty()) {
    read_block({root_.index.offset + extent.offset, extent.size}, nullptr, content);
    return;
  }
  if (extent.offset > index_.size()) throw_invalid_index();
  decode_block(std::string_view(index_).substr(extent.offset, extent.size), path_, content);
}

PageSource::PageSource(const TableFile& file, const KeyRange& range, bool is_sequential)
    : file_(file), range_(range) {
  if (is_sequential) {
    direct_reader_.emplace(file.context_.file_system, file.path_, file.context_.budget.read_window);
  }
  load_index_block(find_first_index(file.root_.index_blocks, range));
  page_index_ = find_first_index(pages_, range);
}

std::optional<TablePage> PageSource::read_next_page() {
  if (std::exchange(is_started_, true) && !(range_.is_reverse ? move_backward() : move_forward())) {
    return std::nullopt;
  }
  const BlockCodec codec =
      file_.read_block(pages_[page_index_].extent, direct_reader_ ? &*direct_reader_ : nullptr, rows_);
  return TablePage{rows_, codec == BlockCodec::kColumns};
}

void PageSource::load_index_block(size_t block_index) {
  block_index_ = block_index;
  const IndexBlockEntry& block = file_.root_.index_blocks[block_index];
  file_.read_index_block(block.extent, index_block_);
  pages_.clear();
  pages_.reserve(kMaxIndexBlockPageCount);
  uint64_t offset = block.first_page_offset;
  Decoder decoder(index_block_);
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

void check_table_formats(FileSystem& file_system, const Path& directory) {
  if (!path_exists(directory)) return;
  for (const std::string& name : list_directory(directory)) {
    if (!name.ends_with(".sst")) continue;
    const File file(file_system, directory / name, O_RDONLY);
    if (read_footer(file, file.get_size()).magic != kVersionOneMagic) continue;
    throw StorageError(
        absl::StatusCode::kFailedPrecondition,
        fmt::format("{} has format version 1, which this program cannot read", (directory / name).string()));
  }
}

}  // namespace tideline
