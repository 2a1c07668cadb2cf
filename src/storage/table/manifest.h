// The description of one checkpoint of a store: its tables and its metadata. It is the content of the store's
// manifest file, and the first part of a snapshot.
#pragma once

#include <array>
#include <string>
#include <vector>

#include "base/codec.h"
#include "base/cords.h"
#include "model/partition_set.h"
#include "storage/table/expiry_summary.h"

namespace tideline {

constexpr std::string_view kManifestName = "manifest";
// An empty file that distinguishes a store that has lost its manifest from one that never had one. The log
// cannot tell, because it lacks the epochs that came in a snapshot.
constexpr std::string_view kCheckpointMarkerName = "checkpointed";

// The partitions whose rows a store keeps. Those of the others are *foreign*, and left over from a split.
struct StoreOwnership {
  StoreOwnership() = default;
  explicit StoreOwnership(PartitionSet owned_partitions)
      : partitions(std::move(owned_partitions)),
        id(partitions.is_everything() ? 0 : hash_bytes(encode(partitions)) | 1) {}

  PartitionSet partitions;
  // Identifies `partitions`.
  uint64_t id = 0;
};

struct TableInfo {
  // Names the file in this store.
  uint64_t file_id = 0;
  uint64_t size = 0;
  // The CRC-64 of the file.
  uint64_t checksum = 0;
  uint64_t filter_size = 0;
  std::string first_key;
  std::string last_key;
  // Identifies the table across replicas. It is the random file_id under which the table was first written,
  // because users could choose rows for which a checksum collides.
  uint64_t table_id = 0;
  // Of its keys of kStampedFamily.
  ClockRange stamp_clocks;
  ExpirySummary expiry;
  // The StoreOwnership::id under which it was written. Only the manifest of a split shard stores it.
  uint64_t ownership_id = 0;

  TableExpiry classify_expiry(const Horizons& horizons) const {
    return expiry.classify_table(horizons, stamp_clocks);
  }
  bool may_have_foreign_rows(const StoreOwnership& ownership) const { return ownership_id != ownership.id; }
  TIDELINE_FIELDS(file_id, size, checksum, filter_size, first_key, last_key, table_id, stamp_clocks, expiry)
};

// Rows of a run, drawn in proportion to their sizes. They estimate the part of the run that is garbage:
// tombstones, and rows that a newer run replaces.
struct RunSample {
  // 0 if the run is very small.
  uint32_t row_count = 0;
  // The keys of the drawn rows that are not garbage, in ascending order. A large row may occur several times.
  std::vector<std::string> live_keys;

  TIDELINE_FIELDS(row_count, live_keys)
};

struct Manifest {
  EpochIndex index = 0;
  // The index of the last snapshot that the store installed, or 0.
  EpochIndex snapshot_index = 0;
  std::string metadata;
  // For each family, its runs, newest first. A run is a list of tables with ascending, disjoint key ranges.
  std::array<std::vector<std::vector<TableInfo>>, kFamilyCount> runs;
  // One for each run.
  std::array<std::vector<RunSample>, kFamilyCount> samples;
  // Those of the checkpoint. The tables may or may not have the rows that have expired.
  Horizons horizons;
  // The last purge that is complete.
  PurgeScope purged_scope;
  StoreOwnership ownership;
};

// `manifest` is a Manifest, which may be const.
void visit_table_infos(auto& manifest, auto visit) {
  for (auto& runs : manifest.runs) {
    for (auto& run : runs) std::for_each(run.begin(), run.end(), visit);
  }
}

// Encodes `metadata` in place of manifest.metadata.
absl::Cord encode_manifest(const Manifest& manifest, const absl::Cord& metadata);
inline std::string encode_manifest(const Manifest& manifest) {
  return std::string(encode_manifest(manifest, make_cord_reference(manifest.metadata)));
}
// Returns false if `bytes` is malformed, if a run is empty or out of order, or if two tables have one id.
[[nodiscard]] bool decode_manifest(std::string_view bytes, Manifest& manifest);

}  // namespace tideline
