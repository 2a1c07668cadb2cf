#include "storage/table/table.h"

#include "storage/io/checksum.h"
#include "storage/io/direct_reader.h"
#include "storage/table/resident_table.h"

namespace tideline {

Path get_table_path(const Path& directory, uint64_t file_id) {
  return directory / fmt::format("{:016x}.sst", file_id);
}

void check_table_size(const Path& directory, const TableInfo& info) {
  const Path path = get_table_path(directory, info.file_id);
  if (!path_exists(path) || get_file_size(path) != info.size)
    throw_corruption(path, "{} is missing, or its size is not {} bytes", info.size);
}

Table::Table(StoreContext& context, const Path& directory, TableInfo info)
    : context_(context), path_(get_table_path(directory, info.file_id)), info_(std::move(info)) {
  context_.counters.table_bytes += info_.size;
}

Table::~Table() {
  std::shared_ptr<const TableFile> file = context_.open_tables.remove_file(open_file_);
  context_.counters.table_bytes -= info_.size;
  // The last reference may be a worker's, which must not wait for the disk.
  if (resident_table_owner_) context_.release_in_background(std::move(resident_table_owner_));
  if (is_obsolete_) {
    context_.removal_pool.post_task(
        [path = path_, file = std::move(file), token = file_token_] { remove_file_gradually(path); });
  }
}

std::shared_ptr<const TableFile> Table::open_file(bool should_keep_open) const {
  const std::lock_guard lock(mutex_);
  OpenTableCache& cache = context_.open_tables;
  if (std::shared_ptr<const TableFile> file = open_file_.get_file()) return file;
  auto file = std::make_shared<TableFile>(
      context_, path_, should_keep_open ? cache.get_available_index_bytes() : 0, info_.table_id);
  if (!should_keep_open || !cache.add_file(open_file_, file, file->get_memory_bytes()))
    file->close_descriptor();
  return file;
}

std::shared_ptr<const LoadedFilter> Table::read_filter(size_t word_count) const {
  return std::make_shared<const LoadedFilter>(
      context_.block_pool, context_.counters.filter_bytes,
      open_file(/*should_keep_open=*/false)->read_filter_bytes(info_.filter_size), word_count);
}

void Table::load_resident_table() {
  TIDELINE_CHECK(!has_tried_loading_.exchange(true));
  try {
    resident_table_owner_ =
        std::make_shared<const ResidentTable>(context_, *open_file(/*should_keep_open=*/false), info_);
  } catch (const StorageError&) {
    // The table stays on the disk. A read that needs it, or the scrubber, reports the error.
    return;
  }
  resident_table_.store(resident_table_owner_.get(), std::memory_order_release);
}

void Table::verify_checksum(absl::FunctionRef<void(size_t)> on_read) const {
  if (!path_exists(path_)) throw_corruption(path_, "{} is missing");
  const size_t window_bytes = context_.budget.read_window;
  DirectReader reader(context_.file_system, path_, window_bytes);
  uint64_t checksum = 0;
  for (uint64_t offset = 0; offset < info_.size; offset += window_bytes) {
    const std::string_view bytes = reader.read_bytes(offset, window_bytes);
    checksum = extend_crc64(checksum, bytes);
    on_read(bytes.size());
  }
  if (checksum != info_.checksum) throw_corruption(path_, "checksum mismatch in {}");
}

}  // namespace tideline
