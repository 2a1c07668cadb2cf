// The bytes of a table file, as docs/internals/formats.md describes them: pages of rows, index blocks, the
// Bloom filter, the item summary, the root and the footer. Everything before the footer is a block with a
// checksum.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "base/codec.h"
#include "storage/io/file_system.h"

namespace tideline {

constexpr size_t kMaxIndexBlockPageCount = 64;
constexpr size_t kMaxItemSummaryBytes = size_t{128} << 10;

enum class BlockCodec : uint8_t {
  kPlain,
  kLz4 = 2,
  // The content is stored as it is, and is a column page instead of a sequence of rows.
  kColumns,
};

struct __attribute__((packed)) BlockHeader {
  // Covers the rest of the block, and is XORed with its BlockAddress::get_checksum_mask.
  uint32_t checksum = 0;
  uint32_t content_size = 0;
  BlockCodec codec = BlockCodec::kPlain;
};

// Where a block belongs. A block that is read from another table or offset fails its checksum.
struct BlockAddress {
  uint64_t table_id = 0;
  uint64_t offset = 0;

  uint32_t get_checksum_mask() const;
};

struct BlockExtent {
  uint64_t offset = 0;
  uint32_t size = 0;

  TIDELINE_FIELDS(offset, size)
};

// An index block is a concatenation of these. Its pages are contiguous.
struct PageEntry {
  // Greater than all keys of earlier pages, and at most the page's first key. Empty for the first page.
  std::string_view separator;
  uint32_t size = 0;

  TIDELINE_FIELDS(separator, size)
};

struct IndexBlockEntry {
  // That of the block's first page.
  std::string_view separator;
  uint64_t first_page_offset = 0;
  // Relative to the first index block.
  BlockExtent extent;

  TIDELINE_FIELDS(separator, first_page_offset, extent)
};

struct TableRoot {
  // All index blocks.
  BlockExtent index;
  BlockExtent filter;
  std::vector<IndexBlockEntry> index_blocks;

  TIDELINE_FIELDS(index, filter, index_blocks)
};

// The last bytes of the file. The root precedes them.
struct TableFooter {
  // "TIDETBL4", whose last character is the first format version with these tables.
  static constexpr uint64_t kMagic = 0x344C425445444954;

  uint64_t table_id = 0;
  uint64_t root_size = 0;
  uint64_t magic = kMagic;
};

// Encodes blocks into reused memory.
class BlockEncoder {
 public:
  // The result is valid until the next call, and its checksum has no mask yet.
  std::string_view encode_block(std::string_view content, BlockCodec codec = BlockCodec::kPlain);

 private:
  char* reserve_payload(size_t size);

  std::string block_;
};

struct BlockContent {
  std::string_view bytes;
  BlockCodec codec = BlockCodec::kPlain;
};

// A block whose checksum has been verified.
struct StoredBlock {
  std::string_view payload;
  uint32_t content_size = 0;
  BlockCodec codec = BlockCodec::kPlain;
};

// The result points into `block`. Throws corruption, naming `path`, if the block is damaged.
StoredBlock verify_block(std::string_view block, const Path& path, const BlockAddress& address);
// The result points into the payload, or into `buffer` if that is compressed. It is none if the block is
// malformed.
std::optional<std::string_view> decode_payload(const StoredBlock& block, std::string& buffer);
// Combines those two. Throws corruption, naming `path`, if the block is invalid.
BlockContent decode_block(std::string_view block, const Path& path, std::string& buffer,
                          const BlockAddress& address = {});

}  // namespace tideline
