// The position of the log's last sync, in shared memory. It outlives the process but not a reboot, and no
// restore of a disk changes it. So it can prove that a start has found the log as the last process left it,
// which the disk cannot.
#pragma once

#include <optional>
#include <span>
#include <string>

#include "ports/log.h"

namespace tideline {

// One thread at a time may call it.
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
  // Returns false if the node has used the waiver `waiver_id` before on this machine.
  static bool record_waiver(const std::string& name, uint64_t waiver_id);

  // These two are as in NodeStart, and constant.
  uint64_t get_continuity_id() const { return continuity_id_; }
  bool is_log_rolled_back() const { return is_log_rolled_back_; }
  // Must precede every report of that sync. Throws StorageError.
  void record_sync(uint64_t segment_salt, LogSequence sequence);

 private:
  const std::string name_;
  int descriptor_ = -1;
  uint64_t continuity_id_ = 0;
  bool is_log_rolled_back_ = false;
};

}  // namespace tideline
