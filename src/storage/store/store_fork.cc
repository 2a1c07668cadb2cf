#include "storage/store/store_fork.h"

#include <fcntl.h>

#include "storage/store/foreign_rows.h"

namespace tideline {
namespace {

constexpr size_t kCopyStepBytes = size_t{1} << 20;

void copy_table(const StoreContext& context, const Table& table, const Path& destination) {
  const File input(context.file_system, table.get_path(), O_RDONLY);
  File output(context.file_system, destination, O_WRONLY | O_CREAT);
  for (uint64_t offset = 0; offset < table.get_info().size; offset += kCopyStepBytes) {
    context.stop_signal.throw_if_stopped();
    const std::string bytes =
        input.read_string(std::min(kCopyStepBytes, table.get_info().size - offset), offset);
    output.write_bytes(bytes, offset);
    output.write_back(offset, bytes.size());
  }
  output.sync_data();
}

}  // namespace

bool write_forked_store(const StoreContext& context, const StoreFork& fork, const Path& directory) {
  std::vector<const Table*> unlinked_tables;
  uint64_t unlinked_bytes = 0;
  fork.version->visit_tables([&](const std::shared_ptr<Table>& table) {
    if (context.file_system.link_file(table->get_path(), directory / table->get_path().filename())) return;
    unlinked_tables.push_back(table.get());
    unlinked_bytes += table->get_info().size;
  });
  if (unlinked_bytes > 0 &&
      context.file_system.get_available_bytes(directory) < unlinked_bytes + context.get_min_free_bytes())
    return false;
  for (const Table* table : unlinked_tables)
    copy_table(context, *table, directory / table->get_path().filename());
  // The directory is obsolete until it is complete, so the manifest's sync of it suffices for all names.
  const File marker(context.file_system, directory / kCheckpointMarkerName, O_WRONLY | O_CREAT);

  Version version = *fork.version;
  narrow_version(version, std::make_shared<const StoreOwnership>(fork.partitions));
  Manifest manifest = version.make_manifest();
  manifest.index = manifest.snapshot_index = fork.checkpoint.index;
  absl::Cord metadata(fork.checkpoint.metadata);
  metadata.Append(fork.checkpoint.metadata_suffix);
  write_manifest_file(context, directory, encode_manifest(manifest, metadata));
  return true;
}

}  // namespace tideline
