#pragma once

#include <memory>
#include <optional>
#include <string>

#include "storage/io/file_system.h"
#include "storage/node_storage.h"

namespace tideline {

// The top level of a node's directory: its lock, its identity, its node record and the corruption marker.
// Methods throw StorageError.
class DataDirectory {
 public:
  // Creates the directory if it is missing, and locks it.
  DataDirectory(const StorageLocation& location, FileSystem& file_system);

  // Initializes an empty directory.
  void initialize_contents(std::string_view record);
  // Checks the identity and returns the durable node record. Initializes an empty directory without a record.
  std::optional<std::string> recover_record();
  void write_record(std::string_view record);
  // Throws corruption if the identity or the record is damaged on the disk.
  void verify_files() const;

  // Makes the next recover_record throw corruption with `cause`.
  void mark_corrupt(std::string_view cause);
  // Deletes the node record, then moves the log and the stores aside, and leaves an empty log.
  void discard_data();

  Path get_log_directory() const { return directory_ / "data" / "log"; }
  Path get_store_directory(ShardId shard) const;
  Path get_damaged_directory() const { return directory_ / "damaged"; }

 private:
  struct Identity {
    std::string cluster_id;
    std::string node_name;
    uint64_t topology_fingerprint = 0;

    TIDELINE_FIELDS(cluster_id, node_name, topology_fingerprint)
  };

  void check_identity() const;
  void create_empty_data();
  [[noreturn]] void throw_refusal(std::string_view reason) const;

  const Path directory_;
  const Identity identity_;
  FileSystem& file_system_;
  std::unique_ptr<File> lock_file_;
};

}  // namespace tideline
