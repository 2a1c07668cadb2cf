// The data of one file: what a process reads, and what a power loss leaves.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "base/random.h"

namespace tideline::storage_sim {

class SimulatedFile {
 public:
  // The unit that a disk writes atomically.
  static constexpr size_t kSectorBytes = 512;

  std::string_view get_contents() const { return contents_; }
  // A direct read bypasses the page cache, so it sees what a failed sync has lost.
  size_t read_bytes(char* buffer, size_t size, size_t offset, bool is_direct) const;
  void write_bytes(std::string_view bytes, size_t offset, bool is_direct);
  void set_size(size_t size);
  void sync_data();
  // Persists only some sectors. As on Linux, the others stay readable, and no later sync writes them.
  void fail_sync(Random& random);
  // Keeps each unsynced sector with `keep_percent`. Returns true if it kept some but not all.
  bool lose_power(Random& random, int keep_percent);

  // Damage reaches the disk and the page cache.
  void flip_bit(size_t bit_index);
  void truncate_durably(size_t size);

 private:
  enum class SectorState : uint8_t {
    kDurable,
    kInPageCache,
    // Written with O_DIRECT, and in the volatile cache of the device.
    kInDeviceCache,
    // The same after a failed sync.
    kLostInPageCache,
    kLostInDeviceCache,
  };

  void mark_sectors(size_t begin_offset, size_t end_offset, SectorState state);
  void persist_sector(size_t sector_index);

  std::string contents_;
  std::string durable_contents_;
  // Covers the largest size that the file has had.
  std::vector<SectorState> sectors_;
};

}  // namespace tideline::storage_sim
