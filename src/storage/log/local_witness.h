// The position of the log's last sync, in shared memory. It outlives the process but not a reboot, and no
// restore of a disk changes it. So it can prove that a start has found the log as the last process left it,
// which the disk cannot.
#pragma once

#include <atomic>
#include <mutex>
#include <optional>
#include <span>
#include <string>

#include "base/codec.h"
#include "ports/log.h"

namespace tideline {

// What a process sees of a stopped node's machine. No restore of a disk brings it back.
struct MachineState {
  std::string boot_id;
  // From LocalWitness::read_segment_salt, or 0. Another container or user may not see the node's witness.
  uint64_t segment_salt = 0;

  // False if `later` shows that the machine has rebooted, or that the node has run.
  bool is_unchanged_in(const MachineState& later) const {
    return boot_id == later.boot_id && (segment_salt == 0 || segment_salt == later.segment_salt);
  }

  TIDELINE_FIELDS(boot_id, segment_salt)
};

// It is thread-safe.
class LocalWitness {
 public:
  // `name` is that of shm_open(3), and identifies the node. Nothing is recorded if it is empty. The recovered
  // log ends at `sequence`, and its segments have the salts `segment_salts`.
  LocalWitness(const std::string& name, std::span<const uint64_t> segment_salts, LogSequence sequence);
  LocalWitness(const LocalWitness&) = delete;
  LocalWitness& operator=(const LocalWitness&) = delete;
  ~LocalWitness();

  // Frees the shared memory of a node that will not start again.
  static void remove_witness(const std::string& name);
  // Returns the salt of the segment of the last recorded sync. A log without that segment counts as rolled
  // back.
  static std::optional<uint64_t> read_segment_salt(const std::string& name);
  static MachineState read_machine_state(const std::string& name);
  // Returns false if the node has used the waiver `waiver_id` before on this machine.
  static bool record_waiver(const std::string& name, uint64_t waiver_id);

  // These two are as in NodeStart.
  uint64_t get_continuity_id() const { return continuity_id_; }
  bool is_log_rolled_back() const { return is_log_rolled_back_; }
  // Must precede every report of that sync. Throws StorageError.
  void record_sync(uint64_t segment_salt, LogSequence sequence);
  // Withdraws the proof for the earlier starts, and returns the new id. Throws StorageError.
  uint64_t renew_continuity_id();

 private:
  // Requires mutex_.
  void write_position();

  const std::string name_;
  int descriptor_ = -1;
  std::atomic<uint64_t> continuity_id_ = 0;
  bool is_log_rolled_back_ = false;
  // Guards the shared memory and the arguments of the last record_sync.
  std::mutex mutex_;
  uint64_t segment_salt_ = 0;
  LogSequence sequence_ = 0;
};

}  // namespace tideline
