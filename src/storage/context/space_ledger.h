// Counts, for each volume, the bytes that snapshot transfers and compactions are about to write, so that two
// of them do not rely on the same free space. It is thread-safe.
#pragma once

#include <map>
#include <mutex>

#include "storage/io/file_system.h"

namespace tideline {

class SpaceLedger {
 public:
  // The free space that must remain after all reservations of a volume are written.
  struct Headroom {
    // Applies if the volume has no other reservation.
    uint64_t exclusive_bytes = 0;
    uint64_t shared_bytes = 0;
  };
  enum class Result : uint8_t { kGranted, kWaitForOthers, kNoSpace };

  // The space of one writer. One thread at a time may call it. Methods with a `directory` use the disk.
  class Reservation {
   public:
    explicit Reservation(SpaceLedger& ledger) : ledger_(ledger) {}
    Reservation(const Reservation&) = delete;
    Reservation& operator=(const Reservation&) = delete;
    ~Reservation() { release_bytes(); }

    // Replaces the reservation with all of `byte_count` on the volume of `directory`, or with nothing.
    Result try_reserve_bytes(const Path& directory, uint64_t byte_count, Headroom headroom);
    void release_bytes();
    bool is_held() const { return byte_count_ > 0; }

   private:
    // Needs the ledger's mutex.
    void set_bytes(uint64_t device, uint64_t byte_count);

    SpaceLedger& ledger_;
    uint64_t device_ = 0;
    uint64_t byte_count_ = 0;
  };

  explicit SpaceLedger(FileSystem& file_system) : file_system_(file_system) {}

  uint64_t get_reserved_bytes(uint64_t device) const;

 private:
  FileSystem& file_system_;
  mutable std::mutex mutex_;
  std::map<uint64_t, uint64_t> reserved_bytes_by_device_;
};

}  // namespace tideline
