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

}  // namespace

std::string encode_manifest(const Manifest& manifest) {
  std::string bytes = encode(manifest.index, manifest.snapshot_index, manifest.metadata,
                             manifest.runs[kItemTree], manifest.runs[kRequestTree]);
  visit_table_infos(manifest, [&](const TableInfo& table) { append_encoded(bytes, table.table_id); });
  append_encoded(bytes, manifest.samples);
  return bytes;
}

bool decode_manifest(std::string_view bytes, Manifest& manifest) {
  Decoder decoder(bytes);
  bool is_valid = decoder.read(manifest.index, manifest.snapshot_index, manifest.metadata,
                               manifest.runs[kItemTree], manifest.runs[kRequestTree]);
  // A manifest of format version 2 ends here.
  const bool has_extension = !decoder.is_empty();
  visit_table_infos(manifest, [&](TableInfo& table) {
    table.table_id = table.file_id;
    is_valid = is_valid && (!has_extension || decoder.read(table.table_id));
  });
  is_valid = is_valid && (!has_extension || decoder.read(manifest.samples));
  manifest.samples.resize(manifest.runs[kItemTree].size());
  for (const RunSample& sample : manifest.samples) is_valid &= sample.live_keys.size() <= sample.row_count;
  return is_valid && decoder.is_empty() && has_ordered_runs(manifest);
}

}  // namespace tideline
