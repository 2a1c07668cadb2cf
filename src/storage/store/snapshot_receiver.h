#pragma once

#include <chrono>
#include <deque>
#include <map>
#include <optional>

#include "storage/store/snapshot_format.h"
#include "storage/store/version_set.h"

namespace tideline {

// Collects the files of a snapshot in the store's subdirectory "incoming", where they survive a restart, and
// installs it. It ignores whatever fails validation. One thread at a time may call it.
//
// A transfer stores tables only while it has reserved the disk space for all that it lacks.
class SnapshotReceiver {
 public:
  SnapshotReceiver(StoreContext& context, VersionSet& versions)
      : context_(context),
        versions_(versions),
        directory_(get_incoming_directory(versions.get_directory())),
        reservation_(context.space_ledger) {}

  // Removes the received tables of the store in `store_directory`, but not a discarded store beside them.
  static void remove_incoming_tables(const Path& store_directory);

  // Returns the installed checkpoint if `chunk` completed a snapshot.
  std::optional<Checkpoint> store_chunk(EpochIndex min_index, std::string_view chunk);
  // Returns the request for the next chunk.
  std::string make_request() const;
  // True if the transfer lacks disk space. Its request then asks for no table.
  bool is_waiting_for_space() const { return is_waiting_; }
  // Only while it waits: no running writer will free that space.
  bool lacks_space() const { return lacks_space_; }
  // Releases the reservation of a transfer that has received nothing for `timeout`.
  void release_idle_reservation(std::chrono::milliseconds timeout);
  // Removes the files of a transfer that has received nothing for `timeout`. Returns true if it did.
  bool discard_idle_transfer(std::chrono::milliseconds timeout);
  // Ends the transfer, and calls remove_incoming_tables.
  void discard_tables();

 private:
  struct IncomingTable {
    TableInfo info;
    uint64_t received_size = 0;
  };
  class TableCheck;
  // Maps are keyed by table_id.
  struct Transfer {
    EpochIndex index = 0;
    uint64_t manifest_checksum = 0;
    uint64_t manifest_size = 0;
    std::string manifest_bytes;
    std::optional<Manifest> manifest;
    std::map<uint64_t, IncomingTable> missing_tables;
    // Of the complete tables that are not yet known to be valid, oldest first.
    std::deque<std::shared_ptr<TableCheck>> checks;
    // The tables that the store already has. Holding them keeps their files.
    std::map<uint64_t, std::shared_ptr<Table>> local_tables;
    std::chrono::steady_clock::time_point manifest_time;
    // Of all tables, and of what missing_tables lack.
    uint64_t total_bytes = 0;
    uint64_t missing_bytes = 0;
  };

  static Path get_incoming_directory(const Path& store_directory) { return store_directory / "incoming"; }
  bool is_idle(std::chrono::milliseconds timeout) const;
  // Returns false if the transfer has to wait. It may then have been reset.
  bool reserve_space();
  void store_manifest_piece(const FileChunk::Piece& piece);
  void find_missing_tables();
  void store_table_piece(const FileChunk::Piece& piece);
  // Adds `table` to the missing ones, or starts its check if it is complete.
  void add_table(IncomingTable table);
  // Waits until at most `max_count` checks remain. An invalid table is removed, and missing again.
  void finish_checks(size_t max_count);
  // Syncs the table first. Any thread may call it.
  bool is_valid_table(const TableInfo& info) const;
  Checkpoint install_snapshot();
  void discard_transfer();

  StoreContext& context_;
  VersionSet& versions_;
  const Path directory_;
  Transfer transfer_;
  SpaceLedger::Reservation reservation_;
  bool is_waiting_ = false;
  bool lacks_space_ = false;
  std::optional<std::chrono::steady_clock::time_point> last_warning_time_;
  // None if there are no files to discard.
  std::optional<std::chrono::steady_clock::time_point> last_chunk_time_ = std::chrono::steady_clock::now();
};

}  // namespace tideline
