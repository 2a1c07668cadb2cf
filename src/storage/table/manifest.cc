#include "storage/table/manifest.h"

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

// Completes a manifest of format version 2, which has one list of runs for all items.
void upgrade_manifest(Manifest& manifest) {
  visit_table_infos(manifest, [](TableInfo& table) { table.table_id = table.file_id; });
  for (std::vector<TableInfo>& run : manifest.runs[kItemFamily]) {
    for (TableInfo& table : run) {
      table.is_mixed = true;
      table.stamp_clocks = {0, UINT64_MAX};
    }
  }
  manifest.runs[kStampedFamily] = manifest.runs[kItemFamily];
}

bool decode_extension(Decoder& decoder, Manifest& manifest) {
  bool is_valid = decoder.read(manifest.runs[kStampedFamily]);
  visit_table_infos(manifest, [&](TableInfo& table) {
    is_valid &= decoder.read(table.table_id, table.is_mixed, table.stamp_clocks);
  });
  for (std::vector<RunSample>& samples : manifest.samples) {
    is_valid &= decoder.read(samples);
    for (const RunSample& sample : samples) is_valid &= sample.live_keys.size() <= sample.row_count;
  }
  // A manifest of format version 3 ends here.
  if (!decoder.is_empty())
    visit_table_infos(manifest, [&](TableInfo& table) { is_valid &= decoder.read(table.has_stored_id); });
  return is_valid && decoder.is_empty();
}

}  // namespace

absl::Cord encode_manifest(const Manifest& manifest, const absl::Cord& metadata) {
  std::string bytes;
  for (const auto& runs : manifest.runs) append_encoded(bytes, runs);
  visit_table_infos(manifest, [&](const TableInfo& table) {
    append_encoded(bytes, table.table_id, table.is_mixed, table.stamp_clocks);
  });
  for (const std::vector<RunSample>& samples : manifest.samples) append_encoded(bytes, samples);
  visit_table_infos(manifest, [&](const TableInfo& table) { append_encoded(bytes, table.has_stored_id); });
  // The metadata can have tens of megabytes, so it is not copied.
  absl::Cord encoding(encode(manifest.index, manifest.snapshot_index, metadata.size()));
  encoding.Append(metadata);
  encoding.Append(std::move(bytes));
  return encoding;
}

bool decode_manifest(std::string_view bytes, Manifest& manifest) {
  manifest = {};
  Decoder decoder(bytes);
  if (!decoder.read(manifest.index, manifest.snapshot_index, manifest.metadata, manifest.runs[kItemFamily],
                    manifest.runs[kRequestFamily])) {
    return false;
  }
  if (decoder.is_empty()) {
    upgrade_manifest(manifest);
  } else if (!decode_extension(decoder, manifest)) {
    return false;
  }
  for (const Family family : kFamilies) manifest.samples[family].resize(manifest.runs[family].size());
  return has_ordered_runs(manifest);
}

}  // namespace tideline
