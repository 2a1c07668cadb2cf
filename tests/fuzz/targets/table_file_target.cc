// The reader of table files: the root, the index, the item summary, the codecs of blocks and the rows of
// pages.
#include <unistd.h>

#include <fstream>
#include <set>

#include "base/check.h"
#include "fuzz/targets/fuzz_target.h"
#include "storage/io/checksum.h"
#include "storage/io/storage_error.h"
#include "storage/table/page_builder.h"
#include "storage/table/table_cursor.h"
#include "storage/table/table_format.h"

namespace tideline::fuzz {
namespace {

constexpr size_t kChecksumBytes = sizeof(BlockHeader::checksum);

// The blocks of a file without their checksums. The last one is the root.
using Blocks = std::vector<std::string>;

constexpr uint64_t kTableId = 1;

std::string build_table(const Blocks& blocks) {
  std::string file;
  for (const std::string& block : blocks) {
    const uint32_t checksum =
        compute_crc32c(block) ^ BlockAddress { kTableId, file.size() }.get_checksum_mask();
    file.append(reinterpret_cast<const char*>(&checksum), kChecksumBytes).append(block);
  }
  const TableFooter footer{.table_id = kTableId, .root_size = kChecksumBytes + blocks.back().size()};
  return file.append(reinterpret_cast<const char*>(&footer), sizeof(footer));
}

StoreContext& get_store_context() {
  static FileSystem file_system;
  static StopSignal stop_signal([](const StorageError& error) { throw error; });
  static StoreContext context(file_system, stop_signal, MemoryBudget(MemoryBudget::kMinTotalBytes));
  return context;
}

void read_table(const Table& table) {
  for (const KeyRange& range :
       {KeyRange{}, KeyRange{"", "", true}, KeyRange{"1-05", "2-05"}, KeyRange{"1-05", "2-05", true}}) {
    // Only a sequential reader loads index blocks on demand.
    const bool is_sequential = range.begin.empty() && !range.is_reverse;
    for (const auto cursor = make_table_cursor({&table}, range, is_sequential); cursor->advance_row();) {
      Value value;
      TIDELINE_CHECK(decode(cursor->get_value(), value));
    }
    CursorList cursors;
    if (auto cursor = make_deferred_cursor({&table}, range, "1", {"-05", "", range.is_reverse}))
      cursors.push_back(std::move(cursor));
    for (MergeCursor rows(std::move(cursors), range.is_reverse); rows.advance_row();)
      TIDELINE_CHECK(!rows.is_bound());
  }
  table.read_filter();
}

bool run_table_file(std::string_view bytes) {
  Blocks blocks;
  if (!decode(bytes, blocks) || blocks.empty()) return false;
  const Path directory =
      std::filesystem::temp_directory_path() / fmt::format("tideline-fuzz-table-{}", getpid());
  std::filesystem::create_directory(directory);
  const std::string file = build_table(blocks);
  const TableInfo info{
      .size = file.size(), .filter_size = BloomFilter({}, 0).get_bytes().size(), .table_id = kTableId};
  std::ofstream(get_table_path(directory, info.file_id), std::ios::binary) << file;
  bool is_accepted = true;
  try {
    read_table(Table(get_store_context(), directory, info));
  } catch (const StorageError& error) {
    if (!error.is_corruption()) throw;
    is_accepted = false;
  }
  std::filesystem::remove_all(directory);
  return is_accepted;
}

// Page 0 has one row, page 1 has similar small rows, and page 2 has repetitive values, so each gets another
// codec.
std::string encode_page(int page_index, int row_count) {
  PageBuilder page;
  for (int index = 0; index < (page_index == 0 ? 1 : row_count); ++index) {
    const std::string key = fmt::format("{}-{:02}", page_index, index);
    const std::string bytes = page_index == 1 ? fmt::format("{0}ab{0}cd{0}ef{0}gh{1}", index % 10, index)
                                              : std::string(300 + index, 'v');
    page.add_row(key, encode(page_index == 0 ? Value::make_integer(row_count) : Value::make_bytes(bytes)),
                 /*head_size=*/3, get_common_prefix_size(page.get_last_key(), key));
  }
  return std::string(page.finish_page());
}

// Returns a table of three pages. The first index block has `first_page_count` of them.
Blocks make_table(int row_count, size_t first_page_count) {
  const std::vector<std::string> separators = {"", "1", "2"};
  Blocks blocks;
  uint64_t file_size = 0;
  const auto append_block = [&](std::string_view block) {
    blocks.emplace_back(block.substr(kChecksumBytes));
    return BlockExtent{std::exchange(file_size, file_size + block.size()),
                       static_cast<uint32_t>(block.size())};
  };
  std::vector<BlockExtent> pages;
  for (int index = 0; index < std::ssize(separators); ++index)
    pages.push_back(append_block(encode_page(index, row_count)));
  BlockEncoder encoder;
  TableRoot root{.index = {.offset = file_size}};
  for (const auto& [first, end] :
       {std::pair(size_t{0}, first_page_count), {first_page_count, pages.size()}}) {
    std::string entries;
    for (size_t index = first; index < end; ++index)
      append_encoded(entries, PageEntry{separators[index], pages[index].size});
    const uint32_t size = append_block(encoder.encode_block(entries)).size;
    root.index_blocks.push_back({separators[first], pages[first].offset, {root.index.size, size}});
    root.index.size += size;
  }
  root.filter = append_block(encoder.encode_block(BloomFilter({}, 0).get_bytes()));
  if (first_page_count == 1)
    append_block(encoder.encode_block(encode(ItemSummary{{{"-00", "-04"}, {"-05", "-11"}}})));
  append_block(encoder.encode_block(encode(root)));
  return blocks;
}

Corpus make_tables() {
  Corpus corpus;
  std::set<BlockCodec> codecs;
  for (const int row_count : {2, 4, 24}) {
    for (const size_t first_page_count : {1, 2}) {
      const Blocks blocks = make_table(row_count, first_page_count);
      for (const std::string& block : blocks)
        codecs.insert(static_cast<BlockCodec>(block[offsetof(BlockHeader, codec) - kChecksumBytes]));
      corpus.push_back(encode(blocks));
      TIDELINE_CHECK(run_table_file(corpus.back()));
    }
  }
  TIDELINE_CHECK(codecs == std::set({BlockCodec::kPlain, BlockCodec::kLz4, BlockCodec::kColumns}));
  return corpus;
}

}  // namespace

const FuzzTarget kTableFileTarget = {"table_file", run_table_file, make_tables};

}  // namespace tideline::fuzz
