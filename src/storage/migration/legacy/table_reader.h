// Reads the tables of data directory versions 2 to 4.
#pragma once

#include <absl/functional/function_ref.h>

#include "storage/io/file_system.h"
#include "storage/migration/legacy/manifest.h"

namespace tideline::legacy {

// Receives a stored key and an encoded Value, which are valid only during the call.
using RowVisitor = absl::FunctionRef<void(std::string_view key, std::string_view value)>;

// Throws an error that is no corruption if the table at `path` has format version 1, which RocksDB wrote.
// Releases of version 2 kept such tables of unreleased programs.
void check_table_format(FileSystem& file_system, const Path& path);
// Loads the file at `path` into memory, and visits its rows in key order. Throws corruption unless the file
// has the checksum of `table`.
void read_table_rows(FileSystem& file_system, const Path& path, const TableInfo& table, RowVisitor visit);

}  // namespace tideline::legacy
