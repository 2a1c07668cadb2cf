// Checks in real time that a local read has the writes to its partitions that were confirmed more than
// max_staleness before its request. It reads no node's clock.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "base/time.h"
#include "model/answer.h"
#include "model/transaction.h"

namespace tideline::sim {

class StalenessMonitor {
 public:
  void start_send(uint64_t id, const Transaction& transaction, Time now);
  // `answer` is final.
  void finish_send(uint64_t id, const Answer& answer, Time now);

 private:
  struct PendingSend {
    std::vector<std::string> written_partitions;
    // For a local read: the lowest clock that its snapshot may have.
    uint64_t min_clock = 0;
  };

  // Returns the highest stamp clock of the writes to `partition` that were confirmed at or before `time`.
  uint64_t find_confirmed_clock(std::string_view partition, Time time) const;

  std::map<uint64_t, PendingSend> pending_sends_;
  // By partition and confirmation time: the highest stamp clock so far.
  std::map<std::string, std::map<Time, uint64_t>, std::less<>> confirmed_clocks_;
};

}  // namespace tideline::sim
