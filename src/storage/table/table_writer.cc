#include "storage/table/table_writer.h"

#include <fcntl.h>

#include <climits>
#include <deque>
#include <optional>
#include <thread>

#include "base/check.h"
#include "model/limits.h"
#include "storage/io/checksum.h"
#include "storage/io/processor_yield.h"
#include "storage/table/bloom_filter.h"
#include "storage/table/page_builder.h"
#include "storage/table/table_summarizer.h"

namespace tideline {
namespace {

constexpr size_t kMaxTableRowBytes = size_t{256} << 20;
// A purge needs free space for one table.
constexpr size_t kMaxTableFileBytes = size_t{64} << 20;
// A log sync may queue behind one such write.
constexpr size_t kWriteBytes = size_t{128} << 10;
// A new request id is tested against every run, so that family needs the lower false-positive rate.
constexpr std::array<size_t, kFamilyCount> kFilterBitsPerHash = {10, 16, 10};
static_assert(ItemSummary::kMaxIntervalCount * 2 * (kMaxItemBytes + kMaxVarintBytes) < kMaxItemSummaryBytes);

size_t get_max_row_bytes(const MemoryBudget& budget) {
  return std::min(kMaxTableRowBytes, budget.total / 16);
}
size_t get_max_hash_count(const MemoryBudget& budget) { return budget.total / 2048; }

// The file under a table. It computes the file's checksum, and writes at a steady pace.
class TableOutput {
 public:
  TableOutput(FileSystem& file_system, const Path& directory, uint64_t table_id, bool should_cache_pages,
              CompactionPacer* pacer)
      : file_(file_system, get_table_path(directory, table_id),
              O_WRONLY | O_CREAT | O_EXCL | (should_cache_pages ? 0 : O_DIRECT)),
        table_id_(table_id),
        should_cache_pages_(should_cache_pages),
        pacer_(pacer) {
    buffer_.reserve_bytes(kWriteBytes);
  }

  uint64_t get_size() const { return written_size_ + buffered_size_; }

  // `block` is from a BlockEncoder.
  BlockExtent append_block(std::string_view block) {
    TIDELINE_CHECK(block.size() <= UINT32_MAX);
    const BlockExtent extent{get_size(), static_cast<uint32_t>(block.size())};
    uint32_t checksum = 0;
    std::memcpy(&checksum, block.data(), sizeof(checksum));
    checksum ^= BlockAddress{table_id_, extent.offset}.get_checksum_mask();
    append_bytes({reinterpret_cast<const char*>(&checksum), sizeof(checksum)});
    append_bytes(block.substr(sizeof(checksum)));
    return extent;
  }

  void append_footer(uint64_t root_size) {
    const TableFooter footer{table_id_, root_size};
    append_bytes({reinterpret_cast<const char*>(&footer), sizeof(footer)});
  }

  // Sets the file's size and checksum in `info`.
  void finish_file(TableInfo& info) {
    write_buffer();
    file_.truncate_to(written_size_);
    info.size = written_size_;
    info.checksum = checksum_;
  }
  void sync_file() { file_.sync_data(); }

 private:
  void append_bytes(std::string_view bytes) {
    checksum_ = extend_crc64(checksum_, bytes);
    while (!bytes.empty()) {
      const size_t size = bytes.copy(buffer_.get_data() + buffered_size_, kWriteBytes - buffered_size_);
      bytes.remove_prefix(size);
      buffered_size_ += size;
      if (buffered_size_ == kWriteBytes) write_buffer();
    }
  }

  void write_buffer() {
    const size_t padded_size = round_up_to_page(buffered_size_);
    std::memset(buffer_.get_data() + buffered_size_, 0, padded_size - buffered_size_);
    file_.write_bytes({buffer_.get_data(), padded_size}, written_size_);
    if (should_cache_pages_) file_.write_back(written_size_, padded_size);
    written_size_ += std::exchange(buffered_size_, 0);
    if (pacer_ != nullptr)
      std::this_thread::sleep_until(pacer_->reserve_bytes(padded_size, CompactionPacer::Clock::now()));
  }

  File file_;
  const uint64_t table_id_;
  const bool should_cache_pages_;
  CompactionPacer* const pacer_;
  AlignedBuffer buffer_;
  size_t buffered_size_ = 0;
  uint64_t written_size_ = 0;
  uint64_t checksum_ = 0;
};

// Collects the index blocks of a table, and the root's entries for them.
class IndexBuilder {
 public:
  void add_page(std::string_view separator, const BlockExtent& extent) {
    if (page_count_++ % kMaxIndexBlockPageCount == 0) {
      finish_block();
      root_.index_blocks.push_back({separators_.emplace_back(separator), extent.offset, {}});
    }
    append_encoded(open_block_, PageEntry{separator, extent.size});
  }

  // Appends everything that follows the pages.
  void write_metadata(const BloomFilter& filter, const ItemSummary& item_summary, TableOutput& output) {
    finish_block();
    TIDELINE_CHECK(blocks_.size() <= UINT32_MAX);
    root_.index = {output.get_size(), static_cast<uint32_t>(blocks_.size())};
    for (const IndexBlockEntry& entry : root_.index_blocks)
      output.append_block(std::string_view(blocks_).substr(entry.extent.offset, entry.extent.size));
    root_.filter = output.append_block(encoder_.encode_block(filter.get_bytes()));
    if (!item_summary.intervals.empty()) output.append_block(encoder_.encode_block(encode(item_summary)));
    output.append_footer(output.append_block(encoder_.encode_block(encode(root_))).size);
  }

 private:
  void finish_block() {
    if (open_block_.empty()) return;
    const std::string_view block = encoder_.encode_block(open_block_);
    root_.index_blocks.back().extent = {blocks_.size(), static_cast<uint32_t>(block.size())};
    blocks_ += block;
    open_block_.clear();
  }

  size_t page_count_ = 0;
  std::string open_block_;
  std::string blocks_;
  // The bytes of root_'s separators.
  std::deque<std::string> separators_;
  TableRoot root_;
  BlockEncoder encoder_;
};

}  // namespace

bool is_small_table(const TableInfo& info, const MemoryBudget& budget) {
  return 2 * info.size < std::min(kMaxTableFileBytes, get_max_row_bytes(budget)) &&
         2 * info.filter_size * CHAR_BIT < get_max_hash_count(budget) * kFilterBitsPerHash[kRequestFamily];
}

class RunWriter::TableWriter {
 public:
  // `hashes` is temporary memory.
  TableWriter(StoreContext& context, const Path& directory, const RunWriteOptions& options,
              std::vector<uint64_t>& hashes)
      : context_(context),
        family_(options.family),
        info_{.file_id = generate_unique_id(), .expiry = make_expiry_summary(family_, *options.horizons)},
        // Requests are not worth caching: their filters answer almost every read.
        output_(context.file_system, directory, info_.file_id,
                options.is_serving && family_ != kRequestFamily, options.pacer),
        hashes_(hashes) {
    hashes_.clear();
  }

  uint64_t get_file_id() const { return info_.file_id; }
  uint64_t get_size() const { return output_.get_size(); }

  // Returns false instead if the table is full.
  bool try_add_row(std::string_view key, std::string_view value) {
    const size_t common_size = get_common_prefix_size(page_.get_last_key(), key);
    const size_t head_size = get_key_head(key, family_ == kRequestFamily ? 0 : sizeof(PartitionTag)).size();
    if (page_.is_full(/*is_within_partition=*/family_ != kRequestFamily && common_size >= head_size))
        [[unlikely]] {
      if (!start_next_page(key.substr(0, common_size + 1))) return false;
    }
    page_.add_row(key, value, head_size, common_size);
    return true;
  }

  // No row may follow.
  void write_remainder() {
    if (info_.size != 0) return;
    if (!page_.get_page().rows.empty()) write_page();
    const BloomFilter filter(hashes_, kFilterBitsPerHash[family_]);
    index_.write_metadata(filter, summarizer_.get_item_summary(), output_);
    output_.finish_file(info_);
    info_.filter_size = filter.get_bytes().size();
    info_.last_key = page_.get_last_key();
    info_.table_id = info_.file_id;
  }

  TableInfo finish_table() {
    write_remainder();
    output_.sync_file();
    return info_;
  }

 private:
  [[gnu::noinline]] bool start_next_page(std::string_view separator) {
    write_page();
    separator_ = separator;
    // Also bounds the memory of the filter's hashes.
    return get_size() < kMaxTableFileBytes && row_bytes_ < get_max_row_bytes(context_.budget) &&
           hashes_.size() < get_max_hash_count(context_.budget);
  }

  void write_page() {
    context_.stop_signal.throw_if_stopped();
    yield_processor_periodically();
    const PendingPage page = page_.get_page();
    if (row_bytes_ == 0) info_.first_key = page.get_key(page.rows.front());
    summarizer_.add_page(page);
    row_bytes_ += page_.get_plain_size();
    index_.add_page(separator_, output_.append_block(page_.finish_page()));
  }

  StoreContext& context_;
  const Family family_;
  TableInfo info_;
  TableOutput output_;
  PageBuilder page_;
  IndexBuilder index_;
  // That of the open page.
  std::string separator_;
  size_t row_bytes_ = 0;
  std::vector<uint64_t>& hashes_;
  TableSummarizer summarizer_{family_, info_, hashes_};
};

RunWriter::RunWriter(StoreContext& context, Path directory, const RunWriteOptions& options)
    : context_(context), directory_(std::move(directory)), options_(options) {}

RunWriter::~RunWriter() = default;

[[gnu::flatten]] void RunWriter::add_row(std::string_view key, std::string_view value) {
  while (!table_writer_ || !table_writer_->try_add_row(key, value)) [[unlikely]] start_table();
}

[[gnu::noinline]] void RunWriter::start_table() {
  finish_open_table();
  // Reused, because the first touch of memory costs more than filling it.
  thread_local std::array<std::vector<uint64_t>, kFamilyCount> hashes;
  table_writer_ = std::make_unique<TableWriter>(context_, directory_, options_, hashes[options_.family]);
}

void RunWriter::write_remainder() {
  if (table_writer_) table_writer_->write_remainder();
}

std::vector<TableInfo> RunWriter::finish_run() {
  finish_open_table();
  return std::move(tables_);
}

uint64_t RunWriter::get_written_bytes() const {
  uint64_t byte_count = table_writer_ ? table_writer_->get_size() : 0;
  for (const TableInfo& info : tables_) byte_count += info.size;
  return byte_count;
}

void RunWriter::discard_run() {
  if (table_writer_) tables_.push_back({.file_id = std::exchange(table_writer_, nullptr)->get_file_id()});
  for (const TableInfo& info : std::exchange(tables_, {}))
    remove_path(get_table_path(directory_, info.file_id));
}

void RunWriter::finish_table() {
  tables_.push_back(table_writer_->finish_table());
  table_writer_.reset();
}

}  // namespace tideline
