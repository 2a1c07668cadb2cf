// The manifests of data directory versions 2 to 4.
#pragma once

#include <array>
#include <optional>
#include <string>
#include <vector>

#include "base/codec.h"
#include "storage/row/family.h"

namespace tideline::legacy {

struct TableInfo {
  uint64_t file_id = 0;
  uint64_t size = 0;
  uint64_t checksum = 0;
  uint64_t filter_size = 0;
  std::string first_key;
  std::string last_key;
  uint64_t table_id = 0;
  // The table may have rows of both families of items. A run of one family ignores those of the other.
  bool is_mixed = false;
  uint64_t min_stamp_clock = 0;
  uint64_t max_stamp_clock = 0;
  // The footer and the checksum of each block name table_id.
  bool has_stored_id = false;

  // The fields of version 2. Later versions append the others to the manifest.
  TIDELINE_FIELDS(file_id, size, checksum, filter_size, first_key, last_key)
};

struct RunSample {
  uint32_t row_count = 0;
  std::vector<std::string> live_keys;

  TIDELINE_FIELDS(row_count, live_keys)
};

struct Manifest {
  EpochIndex index = 0;
  EpochIndex snapshot_index = 0;
  std::string metadata;
  // For each family, its runs, newest first. Several runs may name one file.
  std::array<std::vector<std::vector<TableInfo>>, kFamilyCount> runs;
  // One for each run.
  std::array<std::vector<RunSample>, kFamilyCount> samples;
};

std::optional<Manifest> decode_manifest(std::string_view bytes);

}  // namespace tideline::legacy
