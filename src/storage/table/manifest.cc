#include "storage/table/manifest.h"

#include <absl/container/flat_hash_set.h>

namespace tideline {
namespace {

bool has_ordered_runs(const Manifest& manifest) {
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

bool has_unique_ids(const Manifest& manifest) {
  absl::flat_hash_set<uint64_t> file_ids;
  absl::flat_hash_set<uint64_t> table_ids;
  bool are_unique = true;
  visit_table_infos(manifest, [&](const TableInfo& table) {
    are_unique &= file_ids.insert(table.file_id).second && table_ids.insert(table.table_id).second;
  });
  return are_unique;
}

// Reads the rest of `decoder`.
bool decode_ownership(Decoder& decoder, Manifest& manifest) {
  if (decoder.is_empty()) return true;
  PartitionSet partitions;
  bool is_valid = decoder.read(partitions) && !partitions.is_everything();
  manifest.ownership = StoreOwnership(std::move(partitions));
  visit_table_infos(manifest,
                    [&](TableInfo& table) { is_valid = is_valid && decoder.read(table.ownership_id); });
  return is_valid && decoder.is_empty();
}

}  // namespace

absl::Cord encode_manifest(const Manifest& manifest, const absl::Cord& metadata) {
  std::string bytes;
  for (const Family family : kFamilies)
    append_encoded(bytes, manifest.runs[family], manifest.samples[family]);
  append_encoded(bytes, manifest.horizons, manifest.purged_scope);
  if (manifest.ownership.id != 0) {
    append_encoded(bytes, manifest.ownership.partitions);
    visit_table_infos(manifest, [&](const TableInfo& table) { append_encoded(bytes, table.ownership_id); });
  }
  // The metadata can have tens of megabytes, so it is not copied.
  absl::Cord encoding(encode(manifest.index, manifest.snapshot_index, metadata.size()));
  encoding.Append(metadata);
  encoding.Append(std::move(bytes));
  return encoding;
}

bool decode_manifest(std::string_view bytes, Manifest& manifest) {
  manifest = {};
  Decoder decoder(bytes);
  if (!decoder.read(manifest.index, manifest.snapshot_index, manifest.metadata)) return false;
  for (const Family family : kFamilies) {
    std::vector<RunSample>& samples = manifest.samples[family];
    if (!decoder.read(manifest.runs[family], samples) || samples.size() != manifest.runs[family].size() ||
        std::ranges::any_of(samples,
                            [](const auto& sample) { return sample.live_keys.size() > sample.row_count; }))
      return false;
  }
  return decoder.read(manifest.horizons, manifest.purged_scope) && decode_ownership(decoder, manifest) &&
         has_ordered_runs(manifest) && has_unique_ids(manifest);
}

}  // namespace tideline
