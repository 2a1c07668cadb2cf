// What identifies the history of a log. Terms and indexes do not, because a cluster that is created again or
// set back to a backup uses them again. So each leader draws a random id for its term.
#pragma once

#include <vector>

#include "ports/log.h"
#include "protocol/durability/dependency_vector.h"
#include "protocol/records/epoch_format.h"

namespace tideline {

// What the headers of a log say, up to some index.
struct TermHistory {
  std::vector<Cut> cuts;
  // One for each cut.
  std::vector<TermId> term_ids;
  // Absent if no epoch has one.
  Membership membership;
  LogEnd common_end;
};

// Names an epoch and, with it, all epochs that precede it. The index 0 names the start of every log.
struct EpochIdentity {
  Term term = 0;
  TermId term_id = 0;
  EpochIndex index = 0;

  TIDELINE_FIELDS(term, term_id, index)
};

// What a replica tells its peers, so that they can compare its history with theirs.
struct HistorySummary {
  EpochIdentity durable_epoch;
  // The last epoch of each term that has epochs after durable_epoch.
  std::vector<EpochIdentity> later_epochs;

  TIDELINE_FIELDS(durable_epoch, later_epochs)
};

}  // namespace tideline
