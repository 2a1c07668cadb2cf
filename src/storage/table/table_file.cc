#include "storage/table/table_file.h"

#include <fcntl.h>

#include <algorithm>

#include "storage/io/direct_reader.h"
#include "storage/table/rocksdb_table_file.h"
#include "storage/table/table_format.h"

namespace tideline {
namespace {

// A table file of version 2.
class IndexedFile final : public TableFile {
 public:
  IndexedFile(StoreContext& context, Path path, std::unique_ptr<File> file, uint64_t root_size,
              size_t max_index_bytes)
      : context_(context), path_(std::move(path)), file_(std::move(file)) {
    const uint64_t root_end = file_->get_size() - sizeof(TableFooter);
    if (root_size > std::min<uint64_t>(root_end, UINT32_MAX)) throw_invalid_index();
    root_offset_ = root_end - root_size;
    decode_block(file_->read_string(root_size, root_offset_), path_, root_bytes_);
    if (!decode(root_bytes_, root_) || root_.index_blocks.empty()) throw_invalid_index();
    root_.index_blocks.shrink_to_fit();
    check_extent(root_.index);
    if (root_.index.size <= max_index_bytes)
      index_ = file_->read_string(root_.index.size, root_.index.offset);
    read_item_summary();
  }

  std::unique_ptr<PageSource> open_pages(const KeyRange& range, bool is_sequential) const override;

  std::string read_filter_bytes() const override {
    check_extent(root_.filter);
    std::string bytes;
    decode_block(
        DirectReader(context_.file_system, path_, 0).read_bytes(root_.filter.offset, root_.filter.size),
        path_, bytes);
    return bytes;
  }

  const ItemSummary* get_item_summary() const override {
    return item_summary_.intervals.empty() ? nullptr : &item_summary_;
  }

  size_t get_memory_bytes() const override {
    constexpr size_t kFixedBytes = 1024;
    return kFixedBytes + root_bytes_.size() + root_.index_blocks.size() * sizeof(IndexBlockEntry) +
           index_.size() + item_summary_.get_memory_bytes();
  }

 private:
  class Pages;

  [[noreturn]] void throw_invalid_index() const { throw_corruption("invalid index in {}", path_.string()); }

  void check_extent(const BlockExtent& extent) const {
    if (extent.size > root_offset_ || extent.offset > root_offset_ - extent.size) throw_invalid_index();
  }

  // Reads through `direct_reader`, or through the page cache if it is null.
  void read_block(const BlockExtent& extent, DirectReader* direct_reader, std::string& content) const {
    constexpr size_t kMaxReusedBytes = size_t{16} << 10;
    check_extent(extent);
    if (direct_reader != nullptr) {
      decode_block(direct_reader->read_bytes(extent.offset, extent.size), path_, content);
    } else if (extent.size <= kMaxReusedBytes) {
      std::array<char, kMaxReusedBytes> buffer;
      decode_block(file_->read_into(buffer.data(), extent.size, extent.offset), path_, content);
    } else {
      decode_block(file_->read_string(extent.size, extent.offset), path_, content);
    }
  }

  void read_item_summary() {
    check_extent(root_.filter);
    const uint64_t offset = root_.filter.offset + root_.filter.size;
    if (offset == root_offset_) return;
    if (root_offset_ - offset > kMaxItemSummaryBytes) throw_invalid_index();
    std::string bytes;
    read_block({offset, static_cast<uint32_t>(root_offset_ - offset)}, nullptr, bytes);
    if (bytes.size() > kMaxItemSummaryBytes || !decode(bytes, item_summary_)) throw_invalid_index();
  }

  void read_index_block(const BlockExtent& extent, std::string& content) const {
    if (index_.empty())
      return read_block({root_.index.offset + extent.offset, extent.size}, nullptr, content);
    if (extent.offset > index_.size()) throw_invalid_index();
    decode_block(std::string_view(index_).substr(extent.offset, extent.size), path_, content);
  }

  StoreContext& context_;
  const Path path_;
  const std::unique_ptr<File> file_;
  uint64_t root_offset_ = 0;
  std::string root_bytes_;
  // Points into root_bytes_.
  TableRoot root_;
  // All index blocks, or empty if they are read on demand.
  std::string index_;
  ItemSummary item_summary_;
};

class IndexedFile::Pages final : public PageSource {
 public:
  Pages(const IndexedFile& file, const KeyRange& range, bool is_sequential) : file_(file), range_(range) {
    if (is_sequential) {
      direct_reader_.emplace(file.context_.file_system, file.path_, file.context_.budget.read_window);
    }
    load_index_block(find_first_index(file.root_.index_blocks));
    page_index_ = find_first_index(pages_);
  }

  std::optional<std::string_view> read_next_page() override {
    if (std::exchange(is_started_, true) && !(range_.is_reverse ? move_backward() : move_forward())) {
      return std::nullopt;
    }
    file_.read_block(pages_[page_index_].extent, direct_reader_ ? &*direct_reader_ : nullptr, rows_);
    return rows_;
  }

 private:
  struct Page {
    std::string_view separator;
    BlockExtent extent;
  };

  // Returns the index of the entry in which the range starts.
  size_t find_first_index(const auto& entries) const {
    const auto end = std::partition_point(entries.begin() + 1, entries.end(), [this](const auto& entry) {
      return range_.is_reverse ? range_.is_before_end(entry.separator) : entry.separator <= range_.begin;
    });
    return end - entries.begin() - 1;
  }

  void load_index_block(size_t block_index) {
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

  bool move_forward() {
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

  bool move_backward() {
    if (pages_[page_index_].separator <= range_.begin || (page_index_ == 0 && block_index_ == 0))
      return false;
    if (page_index_ == 0) {
      load_index_block(block_index_ - 1);
      page_index_ = pages_.size();
    }
    --page_index_;
    return true;
  }

  const IndexedFile& file_;
  const KeyRange& range_;
  std::optional<DirectReader> direct_reader_;
  size_t block_index_ = 0;
  std::string index_block_;
  // The entries of index_block_.
  std::vector<Page> pages_;
  size_t page_index_ = 0;
  bool is_started_ = false;
  std::string rows_;
};

std::unique_ptr<PageSource> IndexedFile::open_pages(const KeyRange& range, bool is_sequential) const {
  return std::make_unique<Pages>(*this, range, is_sequential);
}

}  // namespace

std::unique_ptr<TableFile> open_table_file(StoreContext& context, const Path& path, size_t max_index_bytes) {
  if (!path_exists(path)) throw_corruption("{} is missing", path.string());
  auto file = std::make_unique<File>(context.file_system, path, O_RDONLY);
  file->advise_access(POSIX_FADV_RANDOM);
  const uint64_t size = file->get_size();
  TableFooter footer;
  if (size < sizeof(footer)) throw_corruption("{} is truncated", path.string());
  file->read_into(reinterpret_cast<char*>(&footer), sizeof(footer), size - sizeof(footer));
  if (footer.magic != TableFooter::kMagic) return open_rocksdb_table_file(path, size);
  return std::make_unique<IndexedFile>(context, path, std::move(file), footer.root_size, max_index_bytes);
}

}  // namespace tideline
