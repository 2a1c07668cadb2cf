#include "storage/migration/legacy/manifest.h"

#include "storage/table/manifest.h"

namespace tideline::legacy {
namespace {

bool decode_extension(Decoder& decoder, Manifest& manifest) {
  bool is_valid = decoder.read(manifest.runs[kStampedFamily]);
  visit_table_infos(manifest, [&](TableInfo& table) {
    is_valid &= decoder.read(table.table_id, table.is_mixed, table.min_stamp_clock, table.max_stamp_clock);
  });
  for (std::vector<RunSample>& samples : manifest.samples) is_valid &= decoder.read(samples);
  // Version 3 ends here.
  if (!decoder.is_empty())
    visit_table_infos(manifest, [&](TableInfo& table) { is_valid &= decoder.read(table.has_stored_id); });
  return is_valid && decoder.is_empty();
}

}  // namespace

std::optional<Manifest> decode_manifest(std::string_view bytes) {
  Manifest manifest;
  Decoder decoder(bytes);
  if (!decoder.read(manifest.index, manifest.snapshot_index, manifest.metadata, manifest.runs[kItemFamily],
                    manifest.runs[kRequestFamily]))
    return std::nullopt;
  if (decoder.is_empty()) {
    // Version 2 has one list of runs for all items.
    for (std::vector<TableInfo>& run : manifest.runs[kItemFamily]) {
      for (TableInfo& table : run) table.is_mixed = true;
    }
    manifest.runs[kStampedFamily] = manifest.runs[kItemFamily];
  } else if (!decode_extension(decoder, manifest)) {
    return std::nullopt;
  }
  for (const Family family : kFamilies) manifest.samples[family].resize(manifest.runs[family].size());
  return manifest;
}

}  // namespace tideline::legacy
