#include "archive/restore/offline_store.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <unistd.h>

#include "archive/archive_error.h"

namespace tideline::archive {
namespace {

// It sizes the read windows and the indexes in memory. Nothing is allocated in advance.
constexpr size_t kMemoryBudgetBytes = size_t{512} << 20;
constexpr Duration kBacklogPollInterval = std::chrono::milliseconds(20);

// A pool takes megabytes, and thousands of stores may be open, so they share one.
BlockPool& get_block_pool() {
  static BlockPool pool(/*max_reserved_bytes=*/0);
  return pool;
}

}  // namespace

RowKey decode_stored_key(Tree tree, std::string_view stored_key) {
  if (tree == kRequestTree) {
    const std::optional<RowKey> key = parse_request_key(stored_key);
    if (!key.has_value()) throw_error("a table has a malformed request key");
    return *key;
  }
  RowKey key;
  Decoder decoder(stored_key.substr(std::min(sizeof(PartitionTag), stored_key.size())));
  if (!decoder.read(key.partition)) throw_error("a table has a malformed key");
  key.item = decoder.get_remainder();
  key.partition_hash = hash_bytes(key.partition);
  return key;
}

void download_tables(const Archive& archive, const Manifest& manifest, const Path& directory,
                     Progress& progress) {
  FileSystem file_system;
  create_directory(file_system, directory);
  absl::Cleanup remove_tables = [&] {
    visit_table_infos(
        manifest, [&](const TableInfo& table) { unlink(get_table_path(directory, table.file_id).c_str()); });
  };
  visit_table_infos(manifest, [&](const TableInfo& table) {
    File file(file_system, get_table_path(directory, table.file_id), O_WRONLY | O_CREAT | O_EXCL);
    file.write_bytes(archive.read_table(table), 0);
    file.sync_data();
    progress.add_bytes(table.size);
  });
  std::move(remove_tables).Cancel();
}

OfflineStore::OfflineStore(const Path& directory, const FileOwner& owner, const Manifest& manifest,
                           size_t max_buffer_bytes)
    : max_buffer_bytes_(max_buffer_bytes),
      stop_signal_([this](const StorageError& error) {
        const std::lock_guard lock(error_mutex_);
        compaction_error_ = error;
      }),
      context_(file_system_, stop_signal_, MemoryBudget(kMemoryBudgetBytes)),
      scheduler_member_(context_.checkpoint_scheduler.add_member([] {})),
      checkpoint_(std::make_shared<const Checkpoint>(Checkpoint{manifest.index, manifest.metadata})),
      horizons_(std::make_shared<const Horizons>(manifest.horizons)) {
  context_.file_owner = owner;
  create_directory(file_system_, directory);
  write_manifest_file(context_, directory, absl::Cord(encode_manifest(manifest)));
  versions_.emplace(context_, directory, /*jitter=*/0, [](const Version&) {});
  replace_buffer();
}

std::unique_ptr<WriteBuffer> OfflineStore::replace_buffer() {
  if (buffer_ != nullptr) buffer_->close_buffer();
  return std::exchange(buffer_, std::make_unique<WriteBuffer>(get_block_pool(), context_.checkpoint_scheduler,
                                                              scheduler_member_));
}

void OfflineStore::write_row(const RowKey& key, const Value& value) {
  std::unique_lock lock(buffer_mutex_);
  buffer_->append_row(key, value);
  if (scheduler_member_.open_buffer_bytes < max_buffer_bytes_) return;
  const std::unique_ptr<WriteBuffer> full_buffer = replace_buffer();
  lock.unlock();
  flush_buffer(*full_buffer);
}

void OfflineStore::set_horizons(const Horizons& horizons) {
  const std::lock_guard lock(flush_mutex_);
  has_new_checkpoint_ |= horizons != *horizons_;
  horizons_ = std::make_shared<const Horizons>(horizons);
}

Horizons OfflineStore::get_horizons() {
  const std::lock_guard lock(flush_mutex_);
  return *horizons_;
}

void OfflineStore::set_metadata(std::string metadata) {
  const std::lock_guard lock(flush_mutex_);
  has_new_checkpoint_ = true;
  checkpoint_ = std::make_shared<const Checkpoint>(Checkpoint{checkpoint_->index, std::move(metadata)});
}

void OfflineStore::flush_buffer(const WriteBuffer& buffer) {
  const std::lock_guard lock(flush_mutex_);
  if (!std::exchange(has_new_checkpoint_, false) && buffer.get_row_count() == 0) return;
  for (check_compactions(); versions_->get_version()->is_backlogged; check_compactions())
    std::this_thread::sleep_for(kBacklogPollInterval);
  versions_->flush_buffer(buffer, checkpoint_, horizons_, versions_->get_version()->ownership, [] {});
}

bool OfflineStore::has_row(const RowKey& key) {
  flush_buffer(*replace_buffer());
  KeyEncoder encoder;
  const std::string_view stored_key = encoder.encode_key(key);
  return versions_->get_version()->read_value(get_tree(key.kind), stored_key, hash_bytes(stored_key)) !=
         encode(Value{});
}

void OfflineStore::visit_rows(absl::FunctionRef<void(Tree, std::string_view, std::string_view)> visit) {
  flush_buffer(*replace_buffer());
  const std::shared_ptr<const Version> version = versions_->get_version();
  for (const Tree tree : kTrees) {
    CursorList cursors;
    version->append_sequential_cursors(tree, cursors);
    for (MergeCursor rows(std::move(cursors), /*is_reverse=*/false); rows.advance_row();) {
      if (!rows.is_tombstone()) visit(tree, rows.get_key(), rows.get_value());
    }
  }
}

Manifest OfflineStore::close_store() {
  flush_buffer(*replace_buffer());
  stop_compactions();
  check_compactions();
  const Path& directory = versions_->get_directory();
  std::optional<Manifest> manifest = read_durable_manifest(context_, directory);
  if (!manifest)
    throw_error("the files in {} were damaged or removed while they were written", directory.string());
  remove_unreferenced_files(directory, *manifest);
  return *std::move(manifest);
}

void OfflineStore::stop_compactions() {
  stop_signal_.request_stop();
  context_.stop_threads();
}

void OfflineStore::check_compactions() {
  const std::lock_guard lock(error_mutex_);
  if (compaction_error_) throw StorageError(*compaction_error_);
}

}  // namespace tideline::archive
