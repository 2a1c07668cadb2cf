// Reads table files of version 1, which are RocksDB tables with one entry per page. Compactions replace them.
#pragma once

#include "storage/table/table_file.h"

namespace tideline {

std::unique_ptr<TableFile> open_rocksdb_table_file(const Path& path, uint64_t file_size);

}  // namespace tideline
