#include "storage_sim/driver/version_two_store.h"

#include "storage/directory_owner.h"
#include "storage/store/version_set.h"
#include "storage/table/table_writer.h"
#include "storage/version_three_table.h"

namespace tideline::storage_sim {

size_t rewrite_store_as_version_two(const Path& directory) {
  FileSystem file_system;
  StopSignal stop_signal([](const StorageError&) {});
  StoreContext context(file_system, stop_signal, MemoryBudget(MemoryBudget::kMinTotalBytes));
  context.file_owner = read_directory_owner(file_system, directory.parent_path().parent_path());
  const std::shared_ptr<const Version> version =
      VersionSet(context, directory, /*jitter=*/0, [](const Version&) {}).get_version();
  // The families have no key in common, so any pairing of their runs keeps the order of each key's rows.
  std::vector<std::vector<TableInfo>> item_runs;
  const size_t run_count = std::max(version->runs[kItemFamily].size(), version->runs[kStampedFamily].size());
  for (size_t index = 0; index < run_count; ++index) {
    CursorList cursors;
    for (const Family family : {kItemFamily, kStampedFamily}) {
      if (index < version->runs[family].size())
        cursors.push_back(version->runs[family][index].make_sequential_cursor(family, kAllKeys));
    }
    RunWriter writer(context, directory, {kItemFamily});
    for (MergeCursor rows(std::move(cursors), /*is_reverse=*/false); rows.advance_row();)
      writer.add_row(rows.get_key(), rows.get_value());
    std::vector<TableInfo> tables = writer.finish_run();
    for (TableInfo& table : tables) rewrite_table_as_version_three(file_system, directory, table);
    if (!tables.empty()) item_runs.push_back(std::move(tables));
  }
  if (item_runs.empty()) return 0;
  sync_directory(file_system, directory);
  const Manifest manifest = version->make_manifest();
  write_manifest_file(
      context, directory,
      absl::Cord(encode(manifest.index, manifest.snapshot_index, version->checkpoint->metadata, item_runs,
                        manifest.runs[kRequestFamily])));
  return item_runs.size();
}

}  // namespace tideline::storage_sim
