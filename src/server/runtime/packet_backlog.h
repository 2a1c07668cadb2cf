// The packets that wait for one worker. All workers of a node share each PacketBatch, so a stalled worker
// would otherwise keep the traffic of the others in memory, which no sender's window limits.
#pragma once

#include <deque>
#include <functional>
#include <vector>

#include "base/time.h"
#include "protocol/messages/schema.h"
#include "protocol/timeouts.h"
#include "server/runtime/packet_batch.h"

namespace tideline {

// While the backlog exceeds its limit, a batch expires after Timeouts::worker_stall. So a
// burst costs a worker nothing unless its peers already regard it as failed. An expired batch from peers is
// lost, which ports/network.h allows. Messages between the workers of a node are lost only if later
// heartbeats repeat them.
// Reads no clock, and is not thread-safe.
class PacketBacklog {
 public:
  using EnvelopeFilter = std::function<bool(const Envelope&)>;

  PacketBacklog(size_t limit_bytes, const Timeouts& timeouts, EnvelopeFilter is_for_worker);

  // Returns a copy with half of the limit.
  PacketBacklog make_half_backlog() const {
    PacketBacklog backlog = *this;
    backlog.limit_bytes_ /= 2;
    return backlog;
  }

  void add_batch(SharedPacketBatch batch, Time now);
  // Moves the oldest batches to the end of `batches`, in the order of each sender, until their memory reaches
  // `max_bytes`. Returns the number of packets that were lost since the last call.
  size_t take_batches(std::vector<SharedPacketBatch>& batches, size_t max_bytes = SIZE_MAX);
  bool is_empty() const { return entries_.empty(); }
  // Returns Time::max() if the backlog is empty.
  Time get_first_arrival_time() const { return is_empty() ? Time::max() : entries_.front().arrival_time; }

 private:
  struct Entry {
    SharedPacketBatch batch;
    Time arrival_time;
    size_t memory_bytes = 0;
  };

  void expire_batch(const PacketBatch& batch);
  void copy_local_messages(const ReceivedPacket& packet);

  size_t limit_bytes_;
  Duration expiry_timeout_;
  EnvelopeFilter is_for_worker_;
  std::deque<Entry> entries_;
  // The sum over entries_.
  size_t memory_bytes_ = 0;
  // Its body has this worker's messages from the expired batches of other workers.
  OutgoingFrame local_frame_;
  size_t lost_packet_count_ = 0;
};

}  // namespace tideline
