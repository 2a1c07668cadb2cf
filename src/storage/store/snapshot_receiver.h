#pragma once

#include <chrono>
#include <map>
#include <optional>

#include "storage/store/snapshot_format.h"
#include "storage/store/version_set.h"

namespace tideline {

// Collects the files of a snapshot in the store's subdirectory "incoming", where they survive a restart, and
// installs it. It ignores whatever fails validation. One thread at a time may call it.
class SnapshotReceiver {
 public:
  SnapshotReceiver(StoreContext& context, VersionSet& versions)
      : context_(context), versions_(versions), directory_(versions.get_directory() / "incoming") {}

  // Returns the installed checkpoint if `chunk` completed a snapshot.
  std::optional<Checkpoint> store_chunk(EpochIndex min_index, std::string_view chunk);
  // Returns the request for the next chunk.
  std::string make_request() const;
  // Removes the files of a transfer that has received nothing for `timeout`. Returns true if it did.
  bool discard_idle_transfer(std::chrono::milliseconds timeout);

 private:
  struct IncomingTable {
    TableInfo info;
    uint64_t received_size = 0;
  };
  // Maps are keyed by table_id.
  struct Transfer {
    EpochIndex index = 0;
    uint64_t manifest_checksum = 0;
    uint64_t manifest_size = 0;
    std::string manifest_bytes;
    std::optional<Manifest> manifest;
    std::map<uint64_t, IncomingTable> missing_tables;
    // The tables that the store already has. Holding them keeps their files.
    std::map<uint64_t, std::shared_ptr<Table>> local_tables;
  };

  void store_manifest_piece(const FileChunk::Piece& piece);
  void find_missing_tables();
  void store_table_piece(const FileChunk::Piece& piece);
  // Returns true if the table is complete and valid. Removes its file if it is complete and invalid.
  bool finish_table(IncomingTable& table);
  bool is_valid_table(const TableInfo& info);
  Checkpoint install_snapshot();
  void discard_transfer();

  StoreContext& context_;
  VersionSet& versions_;
  const Path directory_;
  Transfer transfer_;
  // None if there are no files to discard.
  std::optional<std::chrono::steady_clock::time_point> last_chunk_time_ = std::chrono::steady_clock::now();
};

}  // namespace tideline
