#include "storage/migration/legacy/table_reader.h"

#include "base/lz4_block.h"
#include "storage/io/checksum.h"
#include "storage/io/direct_reader.h"
#include "storage/io/storage_error.h"
#include "storage/migration/legacy/row_delta.h"
#include "storage/migration/unconvertible_data.h"
#include "storage/table/column_page.h"

namespace tideline::legacy {
namespace {

enum class Codec : uint8_t { kPlain, kRowDelta, kLz4, kColumns };

struct __attribute__((packed)) BlockHeader {
  uint32_t checksum;
  uint32_t content_size;
  Codec codec;
};

struct Block {
  std::string_view content;
  Codec codec;
};

struct Extent {
  uint64_t offset = 0;
  uint64_t size = 0;

  TIDELINE_FIELDS(offset, size)
};

struct IndexBlock {
  std::string_view separator;
  uint64_t first_page_offset = 0;
  // Relative to the first index block.
  Extent extent;

  TIDELINE_FIELDS(separator, first_page_offset, extent)
};

// It ignores the checksums of the blocks, because the checksum of the whole file covers them.
class TableParser {
 public:
  TableParser(std::string_view bytes, const Path& path) : bytes_(bytes), path_(path) {}

  void visit_rows(RowVisitor visit) {
    std::string root_buffer;
    Extent index;
    Extent filter;
    std::vector<IndexBlock> index_blocks;
    check_format(decode(read_block(find_root(), root_buffer).content, index, filter, index_blocks));
    std::string index_buffer;
    std::string page_buffer;
    for (const IndexBlock& block : index_blocks) {
      Decoder entries(
          read_block({index.offset + block.extent.offset, block.extent.size}, index_buffer).content);
      for (Extent page{block.first_page_offset}; !entries.is_empty(); page.offset += page.size) {
        std::string_view separator;
        check_format(entries.read(separator, page.size));
        visit_page(read_block(page, page_buffer), visit);
      }
    }
  }

 private:
  void check_format(bool is_valid) const {
    if (!is_valid) throw_unconvertible_data(path_.string());
  }

  // The footer ends with the root's size and the magic number. In version 4, the table id precedes them.
  Extent find_root() const {
    const size_t footer_size = (bytes_.ends_with("TIDETBL4") ? 3 : 2) * sizeof(uint64_t);
    check_format(bytes_.size() >= footer_size);
    uint64_t root_size = 0;
    bytes_.copy(reinterpret_cast<char*>(&root_size), sizeof(root_size), bytes_.size() - 2 * sizeof(uint64_t));
    return {bytes_.size() - footer_size - root_size, root_size};
  }

  // The result points into bytes_ or `buffer`.
  Block read_block(const Extent& extent, std::string& buffer) const {
    check_format(extent.size >= sizeof(BlockHeader) && extent.size <= bytes_.size() &&
                 extent.offset <= bytes_.size() - extent.size);
    BlockHeader header{};
    bytes_.copy(reinterpret_cast<char*>(&header), sizeof(header), extent.offset);
    const std::string_view payload = bytes_.substr(extent.offset, extent.size).substr(sizeof(header));
    if (header.codec == Codec::kPlain || header.codec == Codec::kColumns) return {payload, header.codec};
    const auto resize_buffer = [&](size_t size) {
      buffer.resize(size);
      return buffer.data();
    };
    check_format(header.codec == Codec::kRowDelta
                     ? decode_row_deltas(payload, header.content_size, buffer)
                     : decompress_lz4_block(payload, header.content_size, resize_buffer).has_value());
    return {buffer, header.codec};
  }

  void visit_page(const Block& page, RowVisitor visit) {
    if (page.codec == Codec::kColumns) {
      check_format(columns_->open_page(page.content));
      for (size_t index = 0; index < columns_->get_row_count(); ++index)
        visit(columns_->read_key(index), columns_->read_value(index));
      return;
    }
    std::string key;
    for (Decoder rows(page.content); !rows.is_empty();) {
      size_t shared_size = 0;
      std::string_view suffix;
      check_format(rows.read(shared_size, suffix) && shared_size <= key.size());
      key.resize(shared_size);
      key += suffix;
      std::string_view encoded_value = rows.get_remainder();
      Value value;
      check_format(rows.read(value));
      encoded_value.remove_suffix(rows.get_remainder().size());
      visit(key, encoded_value);
    }
  }

  const std::string_view bytes_;
  const Path& path_;
  const std::unique_ptr<ColumnPageReader> columns_ = std::make_unique<ColumnPageReader>();
};

}  // namespace

void check_table_format(FileSystem& file_system, const Path& path) {
  constexpr std::string_view kVersionOneMagic = "\xF7\xCF\xF4\x85\xB7\x41\xE2\x88";
  const File file(file_system, path, O_RDONLY);
  const uint64_t offset =
      std::max<uint64_t>(file.get_size(), kVersionOneMagic.size()) - kVersionOneMagic.size();
  if (file.read_string(kVersionOneMagic.size(), offset) != kVersionOneMagic) return;
  throw StorageError(absl::StatusCode::kFailedPrecondition,
                     fmt::format("{} has format version 1, which this program cannot read", path.string()));
}

void read_table_rows(FileSystem& file_system, const Path& path, const TableInfo& table, RowVisitor visit) {
  if (!path_exists(path)) throw_corruption(path, "{} is missing");
  DirectReader reader(file_system, path, 0);
  const std::string_view bytes = reader.read_bytes(0, table.size);
  if (extend_crc64(0, bytes) != table.checksum) throw_corruption(path, "checksum mismatch in {}");
  TableParser(bytes, path).visit_rows(visit);
}

}  // namespace tideline::legacy
