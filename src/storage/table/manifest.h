// The description of one checkpoint of a store: its tables and its metadata. It is the content of the store's
// manifest file, and the first part of a snapshot.
#pragma once

#include <array>
#include <string>
#include <vector>

#include "base/codec.h"
#include "storage/row/stored_key.h"

namespace tideline {

struct TableInfo {
  // Names the file in this store.
  uint64_t file_id = 0;
  uint64_t size = 0;
  // The CRC-64 of the file. It identifies the table across replicas.
  uint64_t checksum = 0;
  uint64_t filter_size = 0;
  std::string first_key;
  std::string last_key;

  TIDELINE_FIELDS(file_id, size, checksum, filter_size, first_key, last_key)
};

struct Manifest {
  EpochIndex index = 0;
  // The index of the last snapshot that the store installed, or 0.
  EpochIndex snapshot_index = 0;
  std::string metadata;
  // For each tree, its runs, newest first. A run is a list of tables with ascending, disjoint key ranges.
  std::array<std::vector<std::vector<TableInfo>>, kTreeCount> runs;

  TIDELINE_FIELDS(index, snapshot_index, metadata, runs[kItemTree], runs[kRequestTree])
};

void visit_table_infos(const Manifest& manifest, auto visit) {
  for (const auto& runs : manifest.runs) {
    for (const std::vector<TableInfo>& run : runs) std::for_each(run.begin(), run.end(), visit);
  }
}

// Returns false if `bytes` is malformed, or if a run is empty or out of order.
[[nodiscard]] inline bool decode_manifest(std::string_view bytes, Manifest& manifest) {
  if (!decode(bytes, manifest)) return false;
  for (const auto& runs : manifest.runs) {
    for (const std::vector<TableInfo>& run : runs) {
      std::string_view previous_key;
      for (const TableInfo& table : run) {
        if (table.first_key <= previous_key || table.last_key < table.first_key) return false;
        previous_key = table.last_key;
      }
      if (run.empty()) return false;
    }
  }
  return true;
}

}  // namespace tideline
