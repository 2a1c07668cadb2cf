// The records of a shard's log. Each starts with its RecordKind.
//
// Prepare, Writes and Commit records take consecutive RecordIds, and stay open until a later record closes
// them. The open records are all the protocol state that a new leader or a checkpoint needs.
#pragma once

#include <absl/container/inlined_vector.h>

#include "model/horizons.h"
#include "model/partition_set.h"
#include "model/retention_settings.h"
#include "protocol/durability/dependency_vector.h"
#include "protocol/records/attempt.h"
#include "protocol/records/effects.h"
#include "protocol/records/epoch_format.h"

namespace tideline {

// The first id is 1.
using RecordId = uint64_t;

enum class RecordKind : uint8_t {
  kPrepare,
  kWrites,
  kCommit,
  kResolve,
  kClose,
  kClock,
  kDigest,
  kResolvedWrites,
  kRetention,
  kSplit,
  kSplitDone,
  kLast = kSplitDone
};

// A participant has executed its piece and holds the locks of `effects`.
struct PrepareRecord {
  static constexpr RecordKind kKind = RecordKind::kPrepare;
  Attempt attempt;
  EffectList effects;

  TIDELINE_FIELDS(attempt, effects)
};

// Decided writes, which are unconfirmed until `dependencies` is durable. If `prepare` is not 0, this record
// closes that PrepareRecord and takes its effects.
struct WritesRecord {
  static constexpr RecordKind kKind = RecordKind::kWrites;
  RecordId prepare = 0;
  DependencyVector dependencies;
  Verdict verdict;
  EffectList effects;

  TIDELINE_FIELDS(prepare, dependencies, verdict, effects)
};

// A decider's verdict on a cross-shard attempt, kept until every participant has it durably.
struct CommitRecord {
  static constexpr RecordKind kKind = RecordKind::kCommit;
  AttemptId attempt;
  DependencyVector dependencies;
  Verdict verdict;
  ShardList participants;
  // If the verdict has results: the participants that store them under the request id.
  ShardList id_holders;

  void visit_fields(auto& visit) {
    visit(attempt, dependencies, verdict, participants);
    if (visit.has_trailing_field(!id_holders.empty())) visit(id_holders);
  }
};

using DeltaResults = absl::InlinedVector<int64_t, 4>;

// Closes a confirmed WritesRecord and writes its rows to the store. It carries the value that results from
// each delta, so followers never read their stores.
struct ResolveRecord {
  static constexpr RecordKind kKind = RecordKind::kResolve;
  RecordId writes = 0;
  DeltaResults delta_results;

  TIDELINE_FIELDS(writes, delta_results)
};

// Writes that depend on no other shard. They are confirmed if their epoch is durable, which it is when it is
// applied, so this record stands for a WritesRecord and its ResolveRecord.
struct ResolvedWritesRecord {
  static constexpr RecordKind kKind = RecordKind::kResolvedWrites;
  Verdict verdict;
  EffectList effects;
  DeltaResults delta_results;
  TIDELINE_FIELDS(verdict, effects, delta_results)
};

// Closes a record with no effect: aborts a prepare, rolls back writes, or forgets a commit.
struct CloseRecord {
  static constexpr RecordKind kKind = RecordKind::kClose;
  RecordId record = 0;

  TIDELINE_FIELDS(record)
};

// The shard's hybrid logical clock at the end of the epoch.
struct ClockRecord {
  static constexpr RecordKind kKind = RecordKind::kClock;
  uint64_t clock = 0;

  TIDELINE_FIELDS(clock)
};

// Every replica computes a digest of its store at the end of this epoch.
struct DigestRecord {
  static constexpr RecordKind kKind = RecordKind::kDigest;

  void visit_fields(auto& /*visit*/) {}
};

// The shard had reached `clock` at least `age_us` ago, as measured on the monotonic clocks of its leaders.
struct ClockSample {
  uint64_t clock = 0;
  uint64_t age_us = 0;

  TIDELINE_FIELDS(clock, age_us)
};

// Replaces the shard's state of retention. No write follows it in its epoch.
struct RetentionRecord {
  static constexpr RecordKind kKind = RecordKind::kRetention;
  RetentionSettings settings;
  // The time of day from which the horizons derive.
  uint64_t trusted_clock = 0;
  // The RetentionSettings::erasure_clock whose results must expire before the next purge.
  uint64_t awaited_erasure_clock = 0;
  Horizons horizons;
  // The time of day of a recent write without a request time, or 0. See RetentionKeeper.
  uint64_t untimed_write_clock = 0;
  // These three are logged from cluster version 6 on. The limits ascend in both of their fields.
  std::vector<ErasureLimit> erasure_limits;
  // Oldest first. They date the stamps while the shard's clock is ahead of the time of day that it trusts.
  std::vector<ClockSample> clock_samples;
  // Oldest first. Each has the shard's clock at a time when stamps may have been below the true time.
  std::vector<ClockSample> late_stamp_samples;

  void visit_fields(auto& visit) {
    // No time of day is 1.
    constexpr uint8_t kVersion6Marker = 1;
    visit(settings, trusted_clock, awaited_erasure_clock, horizons);
    if (visit.has_marker(kVersion6Marker,
                         !erasure_limits.empty() || !clock_samples.empty() || !late_stamp_samples.empty()))
      visit(erasure_limits, clock_samples, late_stamp_samples);
    visit(untimed_write_clock);
  }
};

// Gives `partitions` to the new shard `child`. No open or later record uses them.
struct SplitRecord {
  static constexpr RecordKind kKind = RecordKind::kSplit;
  ShardId child = 0;
  PartitionSet partitions;
  // Their writes on this shard have lower clocks, and those on the child have higher ones.
  uint64_t clock = 0;
  // Those of the child's first checkpoint.
  TermId term_id = 0;
  Membership membership;

  TIDELINE_FIELDS(child, partitions, clock, term_id, membership)
};

// The child of the last SplitRecord has a durable epoch, so this shard no longer keeps the child's rows.
struct SplitDoneRecord {
  static constexpr RecordKind kKind = RecordKind::kSplitDone;

  void visit_fields(auto& /*visit*/) {}
};

}  // namespace tideline
