// Sums how long each node has been absent. Every node runs one, so that a new controller knows the past.
#pragma once

#include <deque>
#include <vector>

#include "base/time.h"
#include "model/ids.h"

namespace tideline {

// From the best to the worst.
enum class Presence : uint8_t {
  kPresent,
  // It has returned, and gets no copy until it has been present for as long as it was absent.
  kOnProbation,
  // It is absent, perhaps for a restart.
  kInterrupted,
  // It has been absent for so long that the moves to it are cancelled.
  kAbsent,
  // Its copies are to be replaced. It is absent, or has recently had too many interruptions.
  kFailed,
};

class AbsenceTracker {
 public:
  explicit AbsenceTracker(Duration repair_delay) : repair_delay_(repair_delay) {}

  // `is_absent` is indexed by NodeId, and describes the time since the last call.
  void record_sample(const std::vector<bool>& is_absent, Time now);
  Presence get_presence(NodeId node) const;
  // Returns how much longer the absent `node` must stay so to become kFailed.
  Duration get_time_until_failure(NodeId node) const;

 private:
  struct Interval {
    Time start;
    Time end;
  };

  Duration sum_absence(NodeId node) const;
  // Sums the absences that are too short for kAbsent, each with a minimum cost.
  Duration sum_interruptions(NodeId node) const;

  const Duration repair_delay_;
  Time now_ = Time::min();
  // Indexed by NodeId, oldest first.
  std::vector<std::deque<Interval>> absences_;
};

}  // namespace tideline
