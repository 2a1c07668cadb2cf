#include "storage/store/snapshot_receiver.h"

#include <absl/container/flat_hash_set.h>
#include <fcntl.h>
#include <spdlog/spdlog.h>

#include <mutex>

#include "ports/chunk_demand.h"

namespace tideline {
namespace {

constexpr uint64_t kMaxManifestBytes = uint64_t{1} << 30;
// A waiting transfer asks for the latest snapshot this often, so that its sender keeps no old tables and
// epochs.
constexpr std::chrono::seconds kWaitingManifestLifetime(5);
constexpr std::chrono::minutes kWarningInterval(1);
// A request names the tables for this many bytes, which is more than the protocol asks for at once.
constexpr uint64_t kMaxRequestedBytes = 32 * kSnapshotChunkBytes;
// Checking a table takes longer than storing it, so other threads check this many beside the transfer.
constexpr size_t kMaxCheckCount = 3;

bool has_ordered_rows(const Table& table) {
  const std::unique_ptr<RowCursor> cursor = make_table_cursor({&table}, kAllKeys, /*is_sequential=*/true);
  if (!cursor->advance_row() || cursor->get_key() != table.get_info().first_key) return false;
  std::string previous_key(cursor->get_key());
  while (cursor->advance_row()) {
    if (cursor->get_key() <= previous_key) return false;
    previous_key = cursor->get_key();
  }
  return previous_key == table.get_info().last_key;
}

}  // namespace

// The first thread that needs the result computes it, so the transfer never waits for a queued task.
class SnapshotReceiver::TableCheck {
 public:
  TableCheck(const SnapshotReceiver& receiver, TableInfo info)
      : receiver_(receiver), info_(std::move(info)) {}

  const TableInfo& get_info() const { return info_; }
  // An error is kept for is_valid, because the transfer may have discarded the table meanwhile.
  void run_check() {
    const std::lock_guard lock(mutex_);
    if (std::exchange(has_run_, true)) return;
    try {
      is_valid_ = receiver_.is_valid_table(info_);
    } catch (...) {
      error_ = std::current_exception();
    }
  }
  bool is_valid() {
    run_check();
    if (error_) std::rethrow_exception(error_);
    return is_valid_;
  }

 private:
  const SnapshotReceiver& receiver_;
  const TableInfo info_;
  std::mutex mutex_;
  bool has_run_ = false;
  bool is_valid_ = false;
  std::exception_ptr error_;
};

std::optional<Checkpoint> SnapshotReceiver::store_chunk(EpochIndex min_index, std::string_view chunk_bytes) {
  FileChunk chunk;
  min_index = std::max(min_index, versions_.get_version()->checkpoint->index);
  if (!decode_snapshot_message(chunk_bytes, chunk) || chunk.index < min_index ||
      chunk.manifest_size > kMaxManifestBytes) {
    return std::nullopt;
  }
  last_chunk_time_ = std::chrono::steady_clock::now();
  // Users influence the checksum through the metadata, but two manifests of one index differ in random ids.
  if (chunk.index != transfer_.index || chunk.manifest_checksum != transfer_.manifest_checksum ||
      chunk.manifest_size != transfer_.manifest_size) {
    transfer_ = {chunk.index, chunk.manifest_checksum, chunk.manifest_size};
  }
  for (const FileChunk::Piece& piece : chunk.pieces) {
    if (!transfer_.manifest) store_manifest_piece(piece);
  }
  if (transfer_.manifest && transfer_.manifest->index != chunk.index) transfer_ = {};
  is_waiting_ = transfer_.manifest && !reserve_space();
  if (!transfer_.manifest || is_waiting_) return std::nullopt;
  for (const FileChunk::Piece& piece : chunk.pieces) store_table_piece(piece);
  if (transfer_.missing_tables.empty()) finish_checks(0);
  if (!transfer_.missing_tables.empty()) return std::nullopt;
  return install_snapshot();
}

bool SnapshotReceiver::reserve_space() {
  const uint64_t missing_bytes = transfer_.missing_bytes;
  // The disk reserve has room for a second copy of a replica, so one transfer may use it. Others start only
  // above it, because the cluster refuses writes below it.
  const uint64_t min_free_bytes = context_.get_min_free_bytes(missing_bytes);
  const uint64_t shared_bytes =
      reservation_.is_held() ? min_free_bytes : std::max(min_free_bytes, context_.disk_reserve_bytes.load());
  // Without a missing table, the snapshot can only free space.
  const auto headroom =
      missing_bytes > 0 ? SpaceLedger::Headroom{min_free_bytes, shared_bytes} : SpaceLedger::Headroom{};
  const uint64_t unwritten_bytes = missing_bytes + transfer_.manifest_size;
  const SpaceLedger::Result result = reservation_.try_reserve_bytes(directory_, unwritten_bytes, headroom);
  lacks_space_ = result == SpaceLedger::Result::kNoSpace;
  if (result == SpaceLedger::Result::kGranted) return true;

  const auto now = std::chrono::steady_clock::now();
  const bool has_files = !list_directory(directory_).empty();
  if (lacks_space_) {
    if (!last_warning_time_ || now - *last_warning_time_ > kWarningInterval) {
      last_warning_time_ = now;
      spdlog::warn("the snapshot in {} waits for {} bytes of free disk space", directory_.string(),
                   unwritten_bytes + headroom.exclusive_bytes);
    }
    // No running writer will free space. Transfers that kept their files could block each other for ever.
    if (has_files) discard_transfer();
  }
  if (!has_files && now - transfer_.manifest_time > kWaitingManifestLifetime) transfer_ = {};
  return false;
}

void SnapshotReceiver::remove_incoming_tables(const Path& store_directory) {
  const Path directory = get_incoming_directory(store_directory);
  if (!path_exists(directory)) return;
  for (const std::string& name : list_directory(directory)) {
    if (name.ends_with(".sst")) remove_path(directory / name);
  }
}

std::string SnapshotReceiver::make_request() const {
  FileRequest request{transfer_.manifest_checksum, {}};
  if (!transfer_.manifest) request.ranges.push_back({kManifestId, transfer_.manifest_bytes.size()});
  uint64_t requested_bytes = 0;
  for (const auto& [table_id, table] : transfer_.missing_tables) {
    if (is_waiting_ || request.ranges.size() == kMaxSnapshotRangeCount ||
        requested_bytes >= kMaxRequestedBytes)
      break;
    request.ranges.push_back({table_id, table.received_size});
    requested_bytes += table.info.size - table.received_size;
  }
  const std::string missing_data = wrap_in_envelope(encode(request));
  return encode(ChunkDemand{.received_bytes = transfer_.total_bytes - transfer_.missing_bytes,
                            .total_bytes = transfer_.total_bytes,
                            .chunk_bytes = kSnapshotChunkBytes,
                            .missing_data = missing_data});
}

bool SnapshotReceiver::is_idle(std::chrono::milliseconds timeout) const {
  return last_chunk_time_ && std::chrono::steady_clock::now() - *last_chunk_time_ > timeout;
}

void SnapshotReceiver::release_idle_reservation(std::chrono::milliseconds timeout) {
  if (is_idle(timeout)) reservation_.release_bytes();
}

bool SnapshotReceiver::discard_idle_transfer(std::chrono::milliseconds timeout) {
  if (!is_idle(timeout)) return false;
  discard_transfer();
  return true;
}

void SnapshotReceiver::store_manifest_piece(const FileChunk::Piece& piece) {
  std::string& bytes = transfer_.manifest_bytes;
  if (piece.table_id != kManifestId || piece.offset != bytes.size()) return;
  bytes += piece.bytes;
  if (bytes.size() < transfer_.manifest_size) return;
  if (extend_crc64(0, bytes) != transfer_.manifest_checksum ||
      !decode_manifest(bytes, transfer_.manifest.emplace())) {
    transfer_ = {};
    return;
  }
  transfer_.manifest_time = std::chrono::steady_clock::now();
  find_missing_tables();
}

void SnapshotReceiver::find_missing_tables() {
  versions_.ensure_directory();
  create_directory(context_.file_system, directory_);
  std::map<uint64_t, std::shared_ptr<Table>> live_tables;
  versions_.get_version()->visit_tables(
      [&](const auto& table) { live_tables[table->get_info().table_id] = table; });
  absl::flat_hash_set<std::string> needed_names;
  visit_table_infos(*transfer_.manifest, [&](const TableInfo& info) {
    transfer_.total_bytes += info.size;
    const auto live_table = live_tables.find(info.table_id);
    if (live_table != live_tables.end() && live_table->second->get_info().checksum == info.checksum) {
      transfer_.local_tables.insert(*live_table);
      return;
    }
    const Path path = get_table_path(directory_, info.table_id);
    needed_names.insert(path.filename());
    add_table({info, path_exists(path) ? get_file_size(path) : 0});
  });
  for (const std::string& name : list_directory(directory_)) {
    if (!needed_names.contains(name)) remove_path(directory_ / name);
  }
}

void SnapshotReceiver::store_table_piece(const FileChunk::Piece& piece) {
  const auto entry = transfer_.missing_tables.find(piece.table_id);
  if (entry == transfer_.missing_tables.end() || piece.offset != entry->second.received_size) return;
  File file(context_.file_system, get_table_path(directory_, piece.table_id), O_WRONLY | O_CREAT);
  file.write_bytes(piece.bytes, piece.offset);
  file.write_back(piece.offset, piece.bytes.size());
  IncomingTable table = std::move(transfer_.missing_tables.extract(entry).mapped());
  transfer_.missing_bytes -= table.info.size - table.received_size;
  table.received_size += piece.bytes.size();
  add_table(std::move(table));
}

void SnapshotReceiver::add_table(IncomingTable table) {
  if (table.received_size == 0 || table.received_size < table.info.size) {
    transfer_.missing_bytes += table.info.size - table.received_size;
    const uint64_t table_id = table.info.table_id;
    transfer_.missing_tables.emplace(table_id, std::move(table));
    return;
  }
  const auto check = std::make_shared<TableCheck>(*this, std::move(table.info));
  transfer_.checks.push_back(check);
  context_.maintenance_pool.post_task([weak_check = std::weak_ptr(check)] {
    if (const std::shared_ptr<TableCheck> pending_check = weak_check.lock()) pending_check->run_check();
  });
  finish_checks(kMaxCheckCount);
}

void SnapshotReceiver::finish_checks(size_t max_count) {
  while (transfer_.checks.size() > max_count) {
    const std::shared_ptr<TableCheck> check = std::move(transfer_.checks.front());
    transfer_.checks.pop_front();
    if (check->is_valid()) continue;
    const TableInfo& info = check->get_info();
    const Path path = get_table_path(directory_, info.table_id);
    spdlog::warn("discarding the invalid snapshot table {}", path.string());
    remove_path(path);
    transfer_.missing_bytes += info.size;
    transfer_.missing_tables.emplace(info.table_id, IncomingTable{info});
  }
}

bool SnapshotReceiver::is_valid_table(const TableInfo& info) const {
  const Path path = get_table_path(directory_, info.table_id);
  File(context_.file_system, path, O_WRONLY).sync_data();
  if (get_file_size(path) != info.size) return false;
  TableInfo incoming_info = info;
  incoming_info.file_id = info.table_id;
  const Table table(context_, directory_, incoming_info);
  try {
    // The page cache may hold bytes whose sync failed in an earlier process, so this reads the disk.
    table.verify_checksum([](size_t) {});
    return table.read_filter() != nullptr && has_ordered_rows(table);
  } catch (const StorageError& error) {
    if (!error.is_corruption()) throw;
    return false;
  }
}

Checkpoint SnapshotReceiver::install_snapshot() {
  const Manifest& manifest = *transfer_.manifest;
  std::map<uint64_t, std::shared_ptr<Table>>& tables = transfer_.local_tables;
  visit_table_infos(manifest, [&](TableInfo info) {
    std::shared_ptr<Table>& table = tables[info.table_id];
    if (table) return;
    info.file_id = generate_unique_id();
    table = std::make_shared<Table>(context_, versions_.get_directory(), info);
    rename_path(get_table_path(directory_, info.table_id), table->get_path());
  });
  // The renames changed this directory too. Committing the manifest syncs only the other one.
  sync_directory(context_.file_system, directory_);
  versions_.install_snapshot(manifest, [&](const TableInfo& info) { return tables.at(info.table_id); });
  Checkpoint checkpoint{manifest.index, manifest.metadata};
  discard_transfer();
  return checkpoint;
}

void SnapshotReceiver::discard_tables() {
  transfer_ = {};
  is_waiting_ = false;
  reservation_.release_bytes();
  remove_incoming_tables(versions_.get_directory());
}

void SnapshotReceiver::discard_transfer() {
  discard_tables();
  last_chunk_time_.reset();
  remove_path(directory_);
}

}  // namespace tideline
