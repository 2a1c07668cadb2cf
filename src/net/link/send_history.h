#pragma once

#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

#include "base/ring_queue.h"
#include "base/time.h"
#include "net/link/send_stream.h"
#include "net/link/wire.h"

namespace tideline::net {

struct SentChunk {
  Lane lane;
  StreamRange range;
};

struct SentDatagram {
  Time send_time;
  // The session's total, including this datagram.
  uint64_t sent_bytes = 0;
  size_t size = 0;
  // Empty once the datagram is reported as received.
  absl::InlinedVector<SentChunk, 2> chunks;
};

// Numbers the datagrams to the peer, and keeps their descriptions until each is known as received or lost.
class SendHistory {
 public:
  using LossHandler = absl::FunctionRef<void(const SentChunk& chunk)>;

  uint64_t get_next_number() const { return first_number_ + datagrams_.size(); }
  uint64_t get_lowest_unresolved_number() const { return first_number_; }
  void add_datagram(SentDatagram datagram) { datagrams_.push_back(std::move(datagram)); }
  // Returns null if `number` is resolved or was not sent.
  const SentDatagram* find_datagram(uint64_t number) const;

  // A datagram is lost if the report lacks it and has one that was sent more than `reorder_time` later.
  // Returns the size of the largest unresolved datagram that the report has.
  size_t apply_report(const Report& report, Duration reorder_time, LossHandler handle_loss);
  // Returns the send time of the oldest datagram whose chunks are unresolved, or Time::max().
  Time get_oldest_chunk_time() const;
  void forget_datagrams();

 private:
  RingQueue<SentDatagram> datagrams_;
  uint64_t first_number_ = 1;
};

}  // namespace tideline::net
