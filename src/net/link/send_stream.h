// The sending side of one lane: a byte stream of length-prefixed frames, which it keeps until they are
// received.
#pragma once

#include <deque>

#include "net/transport.h"

namespace tideline::net {

struct StreamRange {
  uint64_t offset = 0;
  uint64_t size = 0;
};

class SendStream {
 public:
  void append_frame(OutgoingFrame frame);
  uint64_t get_queued_bytes() const { return end_offset_ - released_offset_; }
  // Includes the bytes that follow a loss, as long as that awaits its retransmission.
  uint64_t get_unsent_bytes() const {
    return end_offset_ - (has_lost_bytes() ? lost_ranges_.front().offset : sent_offset_);
  }
  uint64_t get_discarded_offset() const { return discarded_offset_; }

  // Whether there are repeated or lost bytes, or new bytes within the window.
  bool has_sendable_bytes() const;
  bool has_lost_bytes() const { return !lost_ranges_.empty(); }
  // True from the loss of many consecutive bytes, as in an outage, until all queued bytes have been sent or
  // their amount has doubled.
  bool is_recovering() const { return get_queued_bytes() < recovery_limit_bytes_; }
  // Copies the next bytes to send, repeated and lost ones first, to `output`. Requires has_sendable_bytes.
  StreamRange take_chunk(char* output, size_t max_size);

  // Sends up to `max_size` unacknowledged bytes once more, before they are known as lost. It continues after
  // the bytes of the last call, and then starts again with the oldest.
  void repeat_bytes(uint64_t max_size);
  bool has_unacknowledged_bytes() const { return released_offset_ < sent_offset_; }
  // Whether take_chunk would return such bytes. Their loss needs no retransmission.
  bool is_repeating() const { return repeated_range_.size > 0; }

  void mark_lost(StreamRange range, Time now);
  // Returns the time from the first to the last loss of the lowest byte that the receiver lacks.
  Duration get_stall_duration() const { return stall_duration_; }
  // The receiver has all bytes below `offset`.
  void release_bytes(uint64_t offset);
  // Discards the frames that were sent completely, and returns their count.
  size_t discard_sent_frames();
  // Also discards a frame that was sent in part.
  size_t discard_started_frames();
  size_t get_frame_count() const { return frames_.size(); }

 private:
  struct Frame {
    uint64_t end_offset;
    uint32_t length;
    OutgoingFrame contents;

    uint64_t get_offset() const { return end_offset - length - sizeof length; }
  };

  uint64_t get_new_byte_count() const;
  void add_lost_range(StreamRange range);
  void copy_range(StreamRange range, char* output) const;

  std::deque<Frame> frames_;
  std::deque<StreamRange> lost_ranges_;
  StreamRange repeated_range_;
  // The end of the current pass of repeat_bytes.
  uint64_t repetition_end_offset_ = 0;
  // In ascending order.
  uint64_t discarded_offset_ = 0;
  uint64_t released_offset_ = 0;
  uint64_t sent_offset_ = 0;
  uint64_t end_offset_ = 0;
  // Zero outside a recovery.
  uint64_t recovery_limit_bytes_ = 0;
  Time stall_start_ = Time::max();
  Duration stall_duration_{0};
};

}  // namespace tideline::net
