// The sending half of a session: turns frames into datagrams, adds parity, and retransmits what is lost.
#pragma once

#include <array>
#include <memory>

#include "net/link/backlog_pacer.h"
#include "net/link/datagram_sink.h"
#include "net/link/datagram_sizer.h"
#include "net/link/loss_estimator.h"
#include "net/link/parity_group.h"
#include "net/link/protection.h"
#include "net/link/rate_controller.h"
#include "net/link/send_history.h"
#include "net/link/uplink_pacer.h"
#include "net/transport.h"

namespace tideline::net {

class SessionSender {
 public:
  SessionSender(const TransportOptions& options, uint32_t session_id, std::unique_ptr<Protection> protection,
                UplinkPacer& uplink_pacer, PeerStatistics& statistics);
  // Counts the queued frames as dropped.
  ~SessionSender();

  void queue_frame(OutgoingFrame frame);
  uint64_t get_queued_bytes() const;
  // Whether the path has dropped each retransmission of some bytes for peer_timeout, while reports arrive.
  bool has_stalled_lane() const;
  // Returns whether the report has a datagram that no earlier report had.
  bool apply_report(const Report& report, Time now);
  // Gives up retransmitting the frames that were sent completely.
  void discard_sent_frames();
  // Gives up everything that was sent, also a part of a frame.
  void discard_started_frames();

  // Whether write_datagrams would now send a chunk.
  bool can_send_chunk(Time now);
  // Sends `report` unless it is null, the chunks that the rate allows, and the parity that is due.
  // It completes `report` with the fields that describe this node's sending.
  void write_datagrams(Report* report, Time now, DatagramSink& sink);
  // Returns when write_datagrams has more to send, unless a report arrives first.
  Time get_next_write_time() const;

  // Whether the peer has yet to report a datagram that had a chunk or requested a report.
  bool is_awaiting_report() const { return highest_reported_number_ < last_requesting_number_; }
  bool needs_prompt_reports(Time now) const { return pacer_.is_probing(now); }
  Time get_oldest_chunk_time() const { return history_.get_oldest_chunk_time(); }
  Duration get_round_trip() const { return rate_.get_round_trip(); }

 private:
  // Returns the index of the lane that sends next, or kLaneCount if none has bytes and may send them.
  size_t find_sendable_lane(Time now) const;
  bool can_send_lane(size_t lane, Time now) const;
  // Clients can keep a link full, which leaves no spare capacity. A backlog of epochs then takes turns with
  // their data.
  bool has_client_backlog() const;
  // Returns the lane whose token threshold applies to `lane`.
  Lane get_priority_lane(size_t lane) const;
  // Whether the lane's bytes are a backlog, which may use only spare capacity.
  bool is_paced(size_t lane) const;
  Time get_backlog_send_time() const { return std::max(pacer_.get_send_time(), uplink_send_time_); }
  void record_uplink_sample(const DeliverySample& sample, Time now);
  void record_uplink_bytes(size_t size, bool is_backlog, Time now);
  void update_rate_limits(Time now);
  // Returns when the rate limit admits waiting bytes, or Time::max() if none wait for it.
  Time get_retry_time() const;
  // Returns when the control lane next repeats its unacknowledged bytes, or Time::max().
  Time get_repetition_time() const;
  Duration get_group_duration() const;
  Time get_parity_time() const;
  size_t get_payload_size(size_t datagram_size) const;
  void update_loss_probability(const Report& report, bool is_probe_lost, Time now);
  // Sends a size probe, or lowers the datagram size, if either is due.
  void run_size_timer(Time now, DatagramSink& sink);
  void write_records(Report* report, Time now, DatagramSink& sink);
  size_t write_report(Report& report, char* output);
  size_t write_chunk(size_t lane, char* output, size_t capacity, SentDatagram& description);
  void write_parity(Time now, DatagramSink& sink);
  void commit_datagram(DatagramHeader header, char* datagram, size_t payload_size, SentDatagram description,
                       DatagramSink& sink);

  const TransportOptions& options_;
  uint32_t session_id_;
  std::unique_ptr<Protection> protection_;
  UplinkPacer& uplink_pacer_;
  PeerStatistics& statistics_;
  DatagramSizer sizer_;
  uint64_t last_probe_number_ = 0;

  std::array<SendStream, kLaneCount> streams_;
  // The lanes after the control lane take turns. This one had the last.
  size_t last_served_lane_ = 0;
  SendHistory history_;
  uint64_t highest_reported_number_ = 0;
  uint64_t last_requesting_number_ = 0;
  RateController rate_;
  BacklogPacer pacer_;
  // The bytes of backlogs that uplink_pacer_ has yet to be told of, and its last result.
  size_t turn_bytes_ = 0;
  Time uplink_send_time_ = Time::min();
  // When the last of those turns ended.
  Time last_turn_time_ = Time::min();
  DeliverySample last_sample_;

  Time next_repetition_time_;
  Time repetition_end_time_ = Time::min();

  LossEstimator loss_estimator_;
  uint64_t reported_loss_count_ = 0;
  uint64_t lost_probe_count_ = 0;
  double loss_probability_ = 0;
  ParityGroup group_;
};

}  // namespace tideline::net
