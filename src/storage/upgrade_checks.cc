#include "storage/upgrade_checks.h"

#include <fmt/format.h>

#include <map>

#include "storage/io/checksum.h"
#include "storage/io/file_owner.h"
#include "storage/io/storage_error.h"
#include "storage/log/log_scan.h"
#include "storage/row/stored_key.h"
#include "storage/table/manifest.h"

namespace tideline {
namespace {

// Epoch payloads and checkpoint metadata start with their format version.
void check_format(std::string_view bytes, std::string_view description, const Path& path) {
  if (!bytes.starts_with('\1')) return;
  throw StorageError(absl::StatusCode::kFailedPrecondition,
                     fmt::format("{} has {} of format version 1, which this program cannot read",
                                 path.string(), description));
}

// Returns none unless the file is an intact manifest without an owner.
std::optional<Manifest> read_unowned_manifest(FileSystem& file_system, const Path& path) {
  try {
    uint32_t version = 0;
    const std::optional<std::string> bytes = read_envelope_file(file_system, path, &version);
    if (Manifest manifest; bytes && version < kOwnedFormatVersion && decode_manifest(*bytes, manifest))
      return manifest;
  } catch (const StorageError& error) {
    if (!error.is_corruption()) throw;
  }
  return std::nullopt;
}

}  // namespace

void check_epoch_formats(FileSystem& file_system, const Path& log_directory) {
  scan_log(
      file_system, log_directory, [](const SegmentHeader& header) { return header.format_version <= 2; },
      [](const LogRecord& record, const Path& path) {
        if (record.kind == LogRecordKind::kEpoch) check_format(record.payload, "an epoch", path);
      });
}

std::set<ShardId> find_checkpointed_shards(FileSystem& file_system, const Path& log_directory) {
  std::set<ShardId> shards;
  std::map<ShardId, EpochIndex> last_indexes;
  scan_log(
      file_system, log_directory,
      [&](const SegmentHeader& header) {
        for (const ShardSummary& summary : header.shards) {
          if (summary.last_index > last_indexes[summary.shard]) shards.insert(summary.shard);
        }
        return true;
      },
      [&](const LogRecord& record, const Path& /*path*/) {
        if (record.kind == LogRecordKind::kDiscardEpochs) {
          shards.erase(record.shard);
          last_indexes.erase(record.shard);
        }
        if (record.kind != LogRecordKind::kEpoch) return;
        if (record.index == 1) shards.erase(record.shard);
        if (record.index > std::exchange(last_indexes[record.shard], record.index) + 1)
          shards.insert(record.shard);
      });
  return shards;
}

bool is_unowned_manifest(FileSystem& file_system, const Path& path) {
  return read_unowned_manifest(file_system, path).has_value();
}

void check_manifest(FileSystem& file_system, const Path& path, const Topology& topology, ShardId shard) {
  const std::optional<Manifest> manifest = read_unowned_manifest(file_system, path);
  if (!manifest) return;
  check_format(manifest->metadata, "a checkpoint", path);
  for (const Family family : {kItemFamily, kStampedFamily}) {
    if (manifest->runs[family].empty()) continue;
    const std::string_view key = manifest->runs[family].front().front().first_key;
    std::string_view partition;
    if (!Decoder(key.substr(std::min(sizeof(PartitionTag), key.size()))).read(partition)) continue;
    if (const ShardId owner = topology.find_shard(partition); owner != shard)
      throw_misplaced_file(path, fmt::format("has items of shard {}, not of shard {}", owner, shard));
  }
}

}  // namespace tideline
