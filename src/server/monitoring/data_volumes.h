// The file systems that a node writes to. Its data directory, and the directories of its data, log and
// shards, may each be a mount point or a symbolic link.
#pragma once

#include <filesystem>
#include <functional>
#include <set>
#include <vector>

#include "admission/catch_up_space.h"
#include "admission/disk_space.h"

namespace tideline {

struct VolumeReport {
  std::filesystem::path directory;
  DiskSpace space = DiskSpace::kSufficient;
  uint64_t available_bytes = 0;
  uint64_t reserve_bytes = 0;
};

class DataVolumes {
 public:
  // The node's storage has created its directories.
  explicit DataVolumes(std::filesystem::path data_directory);

  // Measures all volumes, and returns the one that is shortest of space. Each volume with data must have room
  // for all of `working_bytes`.
  VolumeReport measure_volumes(uint64_t working_bytes, bool is_storage_idle = false);
  // Returns the least free space above the reserve, at the last measure_volumes, among the volumes with data
  // and the one that gets new replicas.
  uint64_t get_spare_bytes() const;
  // Measures the volumes with data, and returns their least get_usable_disk_bytes.
  UsableDiskBytes measure_usable_bytes(
      uint64_t working_bytes, const std::function<uint64_t(uint64_t device)>& get_pending_bytes) const;

 private:
  struct Volume {
    VolumeReport report;
    // False if it has only the few small files at the top of the data directory.
    bool has_data = false;
    uint64_t device = 0;
  };

  // Keeps the last DiskSpace of each volume.
  void list_volumes();

  const std::filesystem::path data_directory_;
  // That of data/ at the last list_volumes. It changes when a replica is created or deleted.
  std::filesystem::file_time_type modification_time_;
  // Timestamps are coarse, so each change causes a second list_volumes.
  bool was_modified_ = true;
  std::vector<Volume> volumes_;
  std::set<uint64_t> store_devices_;
};

}  // namespace tideline
