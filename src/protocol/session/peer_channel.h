// The data frames between this process and one other node. It chooses the process of that node to exchange
// frames with, and accepts each frame at most once. Safety does not depend on that choice.
#pragma once

#include <array>
#include <map>

#include "protocol/session/frames.h"

namespace tideline {

class PeerChannel {
 public:
  // A frame of `process` has arrived. A process that was never heard before is probably the newest.
  void record_frame(ProcessId process, Time now) {
    if (received_counts_.try_emplace(process).second) select_process(process, now);
  }
  // `process` has answered a Hello of `sent_at`, so it has had the node's address since then.
  void record_reply(ProcessId process, Time sent_at, Time now) {
    if (process != process_ && sent_at >= selected_at_) select_process(process, now);
  }

  uint32_t count_processes() const { return static_cast<uint32_t>(received_counts_.size()); }

  DataHeader make_header(Lane lane) { return {process_, lane, ++sent_counts_[static_cast<size_t>(lane)]}; }
  // Returns false if the frame is not of the chosen process, or if it or a later one of its lane was
  // accepted.
  bool accept_frame(ProcessId sender, const DataHeader& header) {
    uint64_t& received_count = received_counts_[sender][static_cast<size_t>(header.lane)];
    if (sender != process_ || header.sequence <= received_count) return false;
    received_count = header.sequence;
    return true;
  }

 private:
  using LaneCounts = std::array<uint64_t, kLaneCount>;

  void select_process(ProcessId process, Time now) {
    process_ = process;
    selected_at_ = now;
  }

  ProcessId process_ = 0;
  Time selected_at_;
  LaneCounts sent_counts_{};
  // A replaced process may resume at any time, so each start of the peer keeps its entry.
  std::map<ProcessId, LaneCounts> received_counts_;
};

}  // namespace tideline
