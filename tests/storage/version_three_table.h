#pragma once

#include <fcntl.h>

#include <cstring>
#include <stdexcept>

#include "storage/io/checksum.h"
#include "storage/table/manifest.h"
#include "storage/table/table.h"

namespace tideline {

// Rewrites a table of the store in `directory` in format version 3, and updates `info`. That format has no
// table id in the file, so tables with equal rows have equal bytes.
inline void rewrite_table_as_version_three(FileSystem& file_system, const Path& directory, TableInfo& info) {
  const Path path = get_table_path(directory, info.file_id);
  File file(file_system, path, O_RDWR);
  std::string bytes = file.read_string(info.size, 0);
  TableFooter footer;
  const size_t footer_offset = bytes.size() - sizeof(footer);
  std::memcpy(&footer, bytes.data() + footer_offset, sizeof(footer));

  // Each call returns the content of the block.
  const auto unmask_block = [&](uint64_t offset, size_t size) {
    uint32_t checksum = 0;
    std::memcpy(&checksum, bytes.data() + offset, sizeof(checksum));
    checksum ^= BlockAddress{footer.table_id, offset}.get_checksum_mask();
    std::memcpy(bytes.data() + offset, &checksum, sizeof(checksum));
    std::string buffer;
    return std::string(decode_block(std::string_view(bytes).substr(offset, size), path, buffer).bytes);
  };
  const uint64_t root_offset = footer_offset - footer.root_size;
  const std::string root_bytes = unmask_block(root_offset, footer.root_size);
  TableRoot root;
  if (!decode(root_bytes, root)) throw std::runtime_error(path.string() + " has an invalid root");
  for (const IndexBlockEntry& entry : root.index_blocks) {
    const std::string index_bytes = unmask_block(root.index.offset + entry.extent.offset, entry.extent.size);
    Decoder decoder(index_bytes);
    PageEntry page;
    for (uint64_t offset = entry.first_page_offset; decoder.read(page); offset += page.size)
      unmask_block(offset, page.size);
  }
  unmask_block(root.filter.offset, root.filter.size);
  const uint64_t summary_offset = root.filter.offset + root.filter.size;
  if (summary_offset < root_offset) unmask_block(summary_offset, root_offset - summary_offset);

  footer.magic = TableFooter::kVersionThreeMagic;
  std::memcpy(bytes.data() + footer_offset, &footer, sizeof(footer));
  bytes.erase(footer_offset, sizeof(footer.table_id));
  file.write_bytes(bytes, 0);
  file.truncate_to(bytes.size());
  file.sync_data();
  info.size = bytes.size();
  info.checksum = extend_crc64(0, bytes);
  info.has_stored_id = false;
}

}  // namespace tideline
