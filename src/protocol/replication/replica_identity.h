#pragma once

#include <vector>

#include "protocol/session/node_start.h"

namespace tideline {

// What a vote or an acknowledgement says about its sender. The receiver decides what it counts for, because
// the sender's own membership may be outdated.
struct ReplicaIdentity {
  ProcessId process = 0;
  Incarnation incarnation = kInitialIncarnation;
  // The earlier incarnations for which a waiver lets the sender count.
  std::vector<Incarnation> waived_incarnations;
  DataLoss data_loss = DataLoss::kNone;

  TIDELINE_FIELDS(process, incarnation, waived_incarnations, data_loss)
};

}  // namespace tideline
