// Verifies a history against the store's guarantees: strict serializability, atomicity, exactly-once
// execution, definite aborts, justified rejections and consistent snapshots.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "checker/history.h"

namespace tideline::checker {

enum class Anomaly : uint8_t {
  // An answer does not fit its request, or a send has too many answers.
  kMalformedAnswer,
  // The history does not determine the outcome of a write, so the data cannot be checked.
  kUnresolvedRequest,
  kExecutedTwice,
  // A resend or a look-up did not return the first outcome of its request id.
  kOutcomeChanged,
  // A request id has an outcome although every send that could have stored it was aborted.
  kAbortedButExecuted,
  kProvisionalMismatch,
  // A confirmed read returned data that no committed transaction wrote.
  kUncommittedRead,
  kDependencyCycle,
  // No serial order of one partition's transactions gives their results, rejections and bounds.
  kNoSerialOrder,
  kStampOrder,
  // A read or a rejection of a long-lived counter contradicts the committed adds, or breaks a bound.
  kCounterOutOfRange,
  kBankTotal,
  // The committed writes up to the clock of a stamp or a token do not give that answer.
  kNotInStampOrder,
  // A snapshot does not cover its token or, if it is fresh, an earlier confirmed transaction.
  kStaleSnapshot,
};

struct Violation {
  Anomaly anomaly = Anomaly::kMalformedAnswer;
  // Several lines, which list the transactions involved.
  std::string explanation;
};

struct CheckStatistics {
  // Requests by outcome. Look-ups are excluded.
  uint64_t committed_count = 0;
  uint64_t rejected_count = 0;
  // Sends.
  uint64_t send_count = 0;
  uint64_t aborted_count = 0;
  uint64_t rolled_back_count = 0;
  uint64_t unknown_count = 0;
  uint64_t duplicate_count = 0;
  uint64_t id_conflict_count = 0;
  uint64_t look_up_count = 0;
  // Partitions, and those for which the search for a serial order reached its state limit.
  uint64_t partition_count = 0;
  uint64_t inconclusive_partition_count = 0;
  // Answered snapshot reads, and complete passes over a shard of a pinned snapshot.
  uint64_t snapshot_read_count = 0;
  uint64_t pass_count = 0;
};

struct CheckResult {
  // At most a few. Empty if the history is valid.
  std::vector<Violation> violations;
  CheckStatistics statistics;

  bool is_valid() const { return violations.empty(); }
};

// `history` must contain every write to its partitions. Takes time near-linear in its size.
CheckResult check_history(const History& history);

// Returns one line of counts.
std::string format_statistics(const CheckStatistics& statistics);
// Returns the name and the explanation of each violation.
std::string format_violations(const CheckResult& result);

}  // namespace tideline::checker
