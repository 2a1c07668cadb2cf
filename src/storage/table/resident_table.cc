#include "storage/table/resident_table.h"

#include <algorithm>

namespace tideline {
namespace {

// A filter of items has 1.25 bytes for each row and partition. A row cache takes about 100 for a small row.
constexpr size_t kMaxTableBytesPerFilterByte = 16;
// Bounds the time of a look-up. Only a page with a large value exceeds it.
constexpr size_t kMaxPageBytes = 32 << 10;
constexpr MemoryLookup kIncompleteLookup{.is_complete = false};

// These two leave the report of a malformed page to the read from the disk.
MemoryLookup find_in_columns(std::string_view page, std::string_view key, ColumnPageReader& columns) {
  if (!columns.open_page(page)) return kIncompleteLookup;
  const size_t index = columns.find_lower_bound(key);
  if (index == columns.get_row_count() || columns.read_key(index) != key) return {};
  const std::string_view value = columns.read_value(index);
  Value parsed_value;
  return decode(value, parsed_value) ? MemoryLookup{.value = value} : kIncompleteLookup;
}

MemoryLookup find_in_rows(std::string_view page, std::string_view key, RowPageReader& rows) {
  rows.open_page(page);
  for (std::string_view row_key, value; rows.has_row();) {
    if (!rows.read_row(row_key, value)) return kIncompleteLookup;
    if (!is_key_less(row_key, key)) return {.value = row_key == key ? value : std::string_view()};
  }
  return {};
}

}  // namespace

bool ResidentTable::is_dense(const TableInfo& info) {
  return info.size <= info.filter_size * kMaxTableBytesPerFilterByte;
}

size_t ResidentTable::estimate_memory_bytes(const TableInfo& info) {
  return sizeof(ResidentTable) + info.size + info.size / 8;
}

ResidentTable::ResidentTable(StoreContext& context, const TableFile& file, const TableInfo& info)
    : context_(context),
      filter_(context.block_pool, context.counters.resident_table_bytes,
              file.read_filter_bytes(info.filter_size), BloomFilter::kWordCount) {
  const uint64_t pages_end = file.get_page_bytes();
  for (PageSource source(file, kAllKeys, /*is_sequential=*/true); source.advance_page();) {
    context.stop_signal.throw_if_stopped();
    const PageSource::Page& entry = source.get_page();
    prefixes_.push_back(load_key_prefix(entry.separator));
    Page& page = pages_.emplace_back(Page{std::string(entry.separator)});
    if (entry.extent.size > kMaxPageBytes) continue;
    const StoredBlock block = source.read_stored_page();
    if (block.content_size > kMaxPageBytes) continue;
    const size_t remaining_bytes = std::max<uint64_t>(pages_end - entry.extent.offset, block.payload.size());
    page.bytes = copy_payload(block.payload, remaining_bytes);
    page.size = block.payload.size();
    page.content_size = block.content_size;
    page.codec = block.codec;
  }
  prefixes_.shrink_to_fit();
  pages_.shrink_to_fit();
  memory_bytes_ = sizeof(*this) + blocks_.size() * BlockPool::kBlockBytes + last_block_.size() +
                  pages_.size() * (sizeof(Page) + sizeof(uint64_t));
  for (const Page& page : pages_) memory_bytes_ += page.separator.size();
  context_.counters.resident_table_bytes += memory_bytes_;
}

ResidentTable::~ResidentTable() { context_.counters.resident_table_bytes -= memory_bytes_; }

const char* ResidentTable::copy_payload(std::string_view payload, size_t remaining_bytes) {
  if (payload.size() > free_bytes_.size()) {
    if (remaining_bytes < BlockPool::kBlockBytes && last_block_.empty()) {
      last_block_.resize(remaining_bytes);
      free_bytes_ = last_block_;
    } else {
      BlockPool& pool = context_.block_pool;
      free_bytes_ = {blocks_.emplace_back(pool.allocate_block(), BlockDeleter{&pool}).get(),
                     BlockPool::kBlockBytes};
    }
  }
  payload.copy(free_bytes_.data(), payload.size());
  return std::exchange(free_bytes_, free_bytes_.subspan(payload.size())).data();
}

const ResidentTable::Page& ResidentTable::find_page(std::string_view key) const {
  const uint64_t prefix = load_key_prefix(key);
  // The first separator is empty, so some page starts at or before any key.
  const auto end = std::upper_bound(prefixes_.begin() + 1, prefixes_.end(), prefix);
  const auto pages_end = pages_.begin() + (end - prefixes_.begin());
  if (end[-1] != prefix) return pages_end[-1];
  return std::partition_point(pages_.begin() + 1, pages_end,
                              [key](const Page& page) { return !is_key_less(key, page.separator); })[-1];
}

MemoryLookup ResidentTable::find_value(std::string_view key, LookupBuffer& buffer) const {
  const Page& page = find_page(key);
  if (page.bytes == nullptr) return kIncompleteLookup;
  for (size_t offset = 0; offset < page.size; offset += kCacheLineBytes) prefetch_memory(page.bytes + offset);
  const std::optional<std::string_view> content =
      decode_payload({{page.bytes, page.size}, page.content_size, page.codec}, buffer.decompressed_bytes);
  if (!content) return kIncompleteLookup;
  return page.codec == BlockCodec::kColumns ? find_in_columns(*content, key, buffer.columns)
                                            : find_in_rows(*content, key, buffer.rows);
}

}  // namespace tideline
