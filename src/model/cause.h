// Why a send was aborted, or why its outcome is unknown. tideline.proto describes each cause.
#pragma once

#include <array>
#include <cstdint>
#include <string_view>

#include "base/cluster_version.h"

namespace tideline {

// The class of a Cause, which tells a client how to resend.
enum class AbortReason : uint8_t {
  kNone,
  // The send executed, but something that it depends on was lost.
  kRolledBack,
  // It lost a lock conflict, or waited past the lock timeout.
  kConflict,
  // A node or a shard lacks a resource. Answer::retry_after_ms is set.
  kOverloaded,
  // A shard has no reachable leader, or changed its leader.
  kUnavailable,
  kLast = kUnavailable,
};

// X(enumerator, metric label, AbortReason), in the order of v1::Cause.
#define TIDELINE_CAUSES(X)                               \
  X(kNone, "none", kNone)                                \
  X(kDependencyLost, "dependency_lost", kRolledBack)     \
  X(kLockConflict, "lock_conflict", kConflict)           \
  X(kLockTimeout, "lock_timeout", kConflict)             \
  X(kDependencyTimeout, "dependency_timeout", kConflict) \
  X(kReadTimeout, "read_timeout", kOverloaded)           \
  X(kWorkerQueue, "worker_queue", kOverloaded)           \
  X(kShardBacklog, "shard_backlog", kOverloaded)         \
  X(kStoreBacklog, "store_backlog", kOverloaded)         \
  X(kLogSyncDelay, "log_sync_delay", kOverloaded)        \
  X(kDiskFull, "disk_full", kOverloaded)                 \
  X(kRequestMemory, "request_memory", kOverloaded)       \
  X(kWriteMemory, "write_memory", kOverloaded)           \
  X(kResultMemory, "result_memory", kOverloaded)         \
  X(kNoLeader, "no_leader", kUnavailable)                \
  X(kLeaderChanged, "leader_changed", kUnavailable)      \
  X(kVoteTimeout, "vote_timeout", kUnavailable)          \
  X(kSendTimeout, "send_timeout", kUnavailable)          \
  X(kNodeStopping, "node_stopping", kUnavailable)        \
  X(kCancelled, "cancelled", kUnavailable)               \
  X(kTooStale, "too_stale", kUnavailable)                \
  X(kTokenTimeout, "token_timeout", kUnavailable)        \
  X(kNoReplica, "no_replica", kUnavailable)              \
  X(kSnapshotExpired, "snapshot_expired", kUnavailable)  \
  X(kSnapshotMemory, "snapshot_memory", kOverloaded)     \
  X(kTimeUnknown, "time_unknown", kUnavailable)

enum class Cause : uint8_t {
#define TIDELINE_DECLARE_CAUSE(enumerator, label, reason) enumerator,
  TIDELINE_CAUSES(TIDELINE_DECLARE_CAUSE)
#undef TIDELINE_DECLARE_CAUSE
      kLast = kTimeUnknown,
};

constexpr size_t kCauseCount = static_cast<size_t>(Cause::kLast) + 1;

// Returns the highest cause that peer messages of `version` can have.
constexpr Cause get_last_cause(ClusterVersion version) {
  return version < kVersion6 ? Cause::kSnapshotMemory : Cause::kLast;
}

constexpr std::string_view get_name(Cause cause) {
#define TIDELINE_GET_LABEL(enumerator, label, reason) label,
  constexpr std::array<std::string_view, kCauseCount> kLabels{TIDELINE_CAUSES(TIDELINE_GET_LABEL)};
#undef TIDELINE_GET_LABEL
  return kLabels[static_cast<size_t>(cause)];
}

constexpr AbortReason get_abort_reason(Cause cause) {
#define TIDELINE_GET_REASON(enumerator, label, reason) AbortReason::reason,
  constexpr std::array<AbortReason, kCauseCount> kReasons{TIDELINE_CAUSES(TIDELINE_GET_REASON)};
#undef TIDELINE_GET_REASON
  return kReasons[static_cast<size_t>(cause)];
}

// Returns the minimum delay before the resend of a send that was aborted with `cause`.
constexpr uint32_t get_retry_after_ms(Cause cause) {
  if (get_abort_reason(cause) != AbortReason::kOverloaded) return 0;
  return cause == Cause::kDiskFull ? 1000 : 50;
}

}  // namespace tideline
