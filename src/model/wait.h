// Why a send was delayed, for the log of slow requests. docs/operations/monitoring.md explains the causes.
#pragma once

#include <absl/container/inlined_vector.h>

#include <array>
#include <string>
#include <string_view>

#include "base/codec.h"
#include "base/time.h"
#include "model/ids.h"

namespace tideline {

enum class WaitCause : uint8_t {
  kQueue,
  kLock,
  kDiskRead,
  kMemory,
  // For an earlier write of the partition, which awaits another shard.
  kDependency,
  // For the next batch of cross-shard reads, or for the clock of a token.
  kSchedule,
  // The origin has repeated attempts after lock conflicts.
  kRetry,
  kReplication,
  kElection,
  // The front end has repeated aborted sends.
  kResend,
  kSnapshot,
  kOther,
  kLast = kOther,
};

constexpr std::string_view get_name(WaitCause cause) {
  constexpr std::array kNames{"queue", "lock",        "disk_read", "memory", "dependency", "schedule",
                              "retry", "replication", "election",  "resend", "snapshot",   "other"};
  static_assert(kNames.size() == static_cast<size_t>(WaitCause::kLast) + 1);
  return kNames[static_cast<size_t>(cause)];
}

struct Wait {
  WaitCause cause = WaitCause::kOther;
  uint64_t duration_us = 0;
  ShardId shard = 0;
  // Empty unless the wait was for a key of this partition.
  std::string partition;
  // For kRetry and kResend.
  uint32_t repeat_count = 0;

  TIDELINE_FIELDS(cause, duration_us, shard, partition, repeat_count)
};

// The longest waits of one send. Those on different shards may overlap in time.
class WaitList {
 public:
  static constexpr size_t kMaxWaitCount = 8;

  // Adds to the entry with the same cause, shard and partition. A full list drops its shortest wait.
  void add_wait(Wait wait);
  // Adds the part of `total_duration` that the entries do not cover, if there is any, as `wait`.
  void add_remainder(Duration total_duration, Wait wait);
  // Returns the longest entry with `cause`, or null.
  const Wait* find_wait(WaitCause cause) const;

  // The longest comes first.
  auto begin() const { return waits_.begin(); }
  auto end() const { return waits_.end(); }

 private:
  absl::InlinedVector<Wait, 2> waits_;
};

}  // namespace tideline
