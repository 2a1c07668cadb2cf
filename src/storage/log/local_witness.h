// The position of the log's last sync, in shared memory. It outlives the process but not a reboot, and no
// restore of a disk changes it. So it can prove that a start has found the log as the last process left it,
// which the disk cannot. A process locks its witness.
#pragma once

#include <array>
#include <optional>
#include <span>
#include <string>

#include "base/codec.h"
#include "ports/log.h"

namespace tideline {

// Lets a waiver count once, and only on the machine and in the state in which it was given. The waiver's file
// has these fields, and shared memory has an object that is named after `id`. A backup brings back only the
// file.
struct WaiverToken {
  // `witness_name` is as in LocalWitness. Throws StorageError.
  static WaiverToken create_token(const std::string& witness_name);
  // Removes the object. Returns false if that was gone, or if the node has run since create_token.
  bool redeem_token(const std::string& witness_name) const;

  uint64_t id = 0;
  // From LocalWitness::read_segment_salt, or 0.
  uint64_t segment_salt = 0;

  TIDELINE_FIELDS(id, segment_salt)
};

// One thread at a time may call it.
class LocalWitness {
 public:
  // Opens the previous process's witness. `name` is that of shm_open(3), and identifies the node. Nothing is
  // recorded if it is empty.
  explicit LocalWitness(const std::string& name);
  LocalWitness(const LocalWitness&) = delete;
  LocalWitness& operator=(const LocalWitness&) = delete;
  ~LocalWitness();

  // Frees the shared memory of a node that will not start again.
  static void remove_witness(const std::string& name);
  // Returns the salt of the segment of the last recorded sync. A log without that segment gets a new
  // incarnation.
  static std::optional<uint64_t> read_segment_salt(const std::string& name);
  // The witness also keeps the bounds of the cluster time's offset from the monotonic clock, which are valid
  // until a reboot too. Any thread may call these. Saving has no effect without a witness.
  static std::optional<std::array<int64_t, 2>> read_clock_offset(const std::string& name);
  static void save_clock_offset(const std::string& name, const std::array<int64_t, 2>& bounds);

  // The recovered log ends at `sequence`, and its segments have the salts `segment_salts`.
  StartEvidence collect_evidence(std::span<const uint64_t> segment_salts, LogSequence sequence) const;
  // Precedes the first record_sync. A new incarnation gets a new shared memory object.
  void begin_recording(Incarnation incarnation, std::span<const uint64_t> segment_salts);
  // Must precede every report of that sync. Replaces a deleted object. Throws StorageError.
  void record_sync(uint64_t segment_salt, LogSequence sequence);

 private:
  struct SyncPosition {
    Incarnation incarnation = kInitialIncarnation;
    uint64_t segment_salt = 0;
    LogSequence sequence = 0;
  };

  static std::optional<SyncPosition> read_position(int descriptor);
  void close_object();
  void create_object();

  const std::string name_;
  int descriptor_ = -1;
  std::optional<SyncPosition> previous_position_;
  bool is_previous_locked_ = false;
  Incarnation incarnation_ = kInitialIncarnation;
};

}  // namespace tideline
