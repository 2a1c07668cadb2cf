#include "net/link/session_sender.h"

#include <algorithm>

namespace tideline::net {
namespace {

using namespace std::chrono_literals;

// The longest that a lost datagram waits for its parity.
constexpr Duration kMaxGroupDuration = 4ms;
// Below any retransmission across a wide-area link, yet long enough that a thin link sends little parity.
constexpr Duration kLossFreeGroupDuration = 40ms;
// While bytes wait for the rate limit, bandwidth matters more, and larger groups need less parity.
constexpr Duration kMaxRateLimitedGroupDuration = 30ms;
// More than the requests and answers of one tick.
constexpr uint64_t kMinClientBacklogBytes = 256 << 10;
// A lost control datagram holds its lane for a round trip, and a few in a row last an election timeout. So
// after a loss that parity did not repair, and while clients' data may overflow the path, the lane repeats
// its unacknowledged bytes at this interval, with at most this share of the delivery rate.
constexpr Duration kRepetitionInterval = 20ms;
constexpr double kMaxRepetitionShare = 0.04;
constexpr double kMinRepetitionBytes = 3000;
constexpr Duration kRepetitionDuration = 5s;
constexpr Duration kMaxSampleGap = std::chrono::milliseconds(200);
constexpr auto kControlLane = static_cast<size_t>(Lane::kControl);

}  // namespace

SessionSender::SessionSender(const TransportOptions& options, uint32_t session_id,
                             std::unique_ptr<Protection> protection, UplinkPacer& uplink_pacer,
                             PeerStatistics& statistics)
    : options_(options),
      session_id_(session_id),
      protection_(std::move(protection)),
      uplink_pacer_(uplink_pacer),
      statistics_(statistics),
      sizer_(options.max_datagram_bytes) {}

SessionSender::~SessionSender() {
  for (const SendStream& stream : streams_) statistics_.dropped_frames += stream.get_frame_count();
}

void SessionSender::queue_frame(OutgoingFrame frame) {
  SendStream& stream = streams_[static_cast<size_t>(frame.lane)];
  if (stream.get_queued_bytes() >= options_.max_queued_bytes) {
    ++statistics_.dropped_frames;
    return;
  }
  stream.append_frame(std::move(frame));
  ++statistics_.sent_frames;
}

uint64_t SessionSender::get_queued_bytes() const {
  uint64_t byte_count = 0;
  for (const SendStream& stream : streams_) byte_count += stream.get_queued_bytes();
  return byte_count;
}

bool SessionSender::has_stalled_lane() const {
  return std::ranges::any_of(streams_, [&](const SendStream& stream) {
    return stream.get_stall_duration() >= options_.peer_timeout;
  });
}

bool SessionSender::apply_report(const Report& report, Time now) {
  if (report.highest_number < highest_reported_number_ ||
      report.highest_number >= history_.get_next_number()) {
    return false;
  }
  const bool is_progress = report.highest_number > highest_reported_number_;
  const bool has_passed_probe =
      highest_reported_number_ < last_probe_number_ && last_probe_number_ < report.highest_number;
  highest_reported_number_ = report.highest_number;
  if (const SentDatagram* highest = history_.find_datagram(report.highest_number); highest && is_progress) {
    const DeliverySample sample{highest->send_time,
                                highest->sent_bytes,
                                report.received_bytes,
                                report.arrival_time_us,
                                now - Duration(report.delay_us),
                                Duration(report.delay_us)};
    rate_.add_sample(sample);
    pacer_.add_sample(sample);
    record_uplink_sample(sample, now);
    statistics_.send_rate_limit = rate_.get_rate_limit();
  }
  for (size_t lane = 0; lane < kLaneCount; ++lane)
    streams_[lane].release_bytes(report.received_offsets[lane]);
  const size_t largest_size =
      history_.apply_report(report, kMaxGroupDuration + get_round_trip() / 8, [&](const SentChunk& chunk) {
        streams_[static_cast<size_t>(chunk.lane)].mark_lost(chunk.range, now);
        repetition_end_time_ = now + kRepetitionDuration;
      });
  if (is_progress) sizer_.apply_report(largest_size);
  if (options_.use_error_correction)
    update_loss_probability(report, has_passed_probe && largest_size < options_.max_datagram_bytes, now);
  return is_progress;
}

void SessionSender::record_uplink_sample(const DeliverySample& sample, Time now) {
  const DeliverySample start = std::exchange(last_sample_, sample);
  // A long gap between two samples is an outage of this link.
  if (last_turn_time_ > start.send_time - get_round_trip() ||
      sample.send_time - start.send_time > kMaxSampleGap)
    return;
  const DeliveryInterval interval(start, sample);
  uplink_pacer_.record_delivery(interval.sent_bytes, interval.sent_bytes - interval.received_bytes,
                                sample.send_time, now);
}

void SessionSender::record_uplink_bytes(size_t size, bool is_backlog, Time now) {
  if (!is_backlog) return uplink_pacer_.record_live_bytes(size);
  turn_bytes_ += size;
  if (turn_bytes_ < UplinkPacer::kTurnBytes) return;
  uplink_send_time_ = uplink_pacer_.record_backlog_bytes(std::exchange(turn_bytes_, 0), now);
  last_turn_time_ = now;
}

void SessionSender::update_loss_probability(const Report& report, bool is_probe_lost, Time now) {
  // A path with a small MTU loses every size probe, and needs no parity for that.
  if (is_probe_lost && report.loss_count > reported_loss_count_) ++lost_probe_count_;
  reported_loss_count_ = std::max(reported_loss_count_, report.loss_count);
  loss_estimator_.add_report(report.highest_number, reported_loss_count_ - lost_probe_count_, now);
  // The lower rate ends the losses that congestion caused, so they need no parity.
  if (rate_.is_reduction_pending() || pacer_.is_path_overflowing()) loss_estimator_.forget_losses();
  loss_probability_ = loss_estimator_.get_loss_probability();
}

void SessionSender::discard_sent_frames() {
  for (SendStream& stream : streams_) statistics_.dropped_frames += stream.discard_sent_frames();
}

void SessionSender::discard_started_frames() {
  for (SendStream& stream : streams_) statistics_.dropped_frames += stream.discard_started_frames();
  history_.forget_datagrams();
}

bool SessionSender::has_client_backlog() const {
  return streams_[static_cast<size_t>(Lane::kResult)].has_sendable_bytes() ||
         streams_[static_cast<size_t>(Lane::kTransaction)].get_unsent_bytes() > kMinClientBacklogBytes;
}

Lane SessionSender::get_priority_lane(size_t lane) const {
  return Lane(lane) == Lane::kBulk && has_client_backlog() ? Lane::kResult : Lane(lane);
}

bool SessionSender::is_paced(size_t lane) const {
  if (Lane(lane) != Lane::kReplication) return get_priority_lane(lane) == Lane::kBulk;
  return streams_[lane].is_recovering() && !pacer_.has_jitter() && !has_client_backlog();
}

bool SessionSender::can_send_lane(size_t lane, Time now) const {
  return streams_[lane].has_sendable_bytes() && rate_.can_send(get_priority_lane(lane)) &&
         (!is_paced(lane) || now >= get_backlog_send_time());
}

size_t SessionSender::find_sendable_lane(Time now) const {
  if (can_send_lane(kControlLane, now)) return kControlLane;
  size_t paced_lane = kLaneCount;
  for (size_t step = 1; step <= kLaneCount; ++step) {
    const size_t lane = (last_served_lane_ + step) % kLaneCount;
    if (!can_send_lane(lane, now)) continue;
    if (!is_paced(lane)) return lane;
    paced_lane = std::min(paced_lane, lane);
  }
  return paced_lane;
}

void SessionSender::update_rate_limits(Time now) {
  rate_.refill_tokens(now);
  if (has_client_backlog()) repetition_end_time_ = std::max(repetition_end_time_, now + get_round_trip());
  if (!streams_[kControlLane].has_unacknowledged_bytes()) {
    next_repetition_time_ = now + kRepetitionInterval;
  } else if (now >= get_repetition_time()) {
    next_repetition_time_ = now + kRepetitionInterval;
    streams_[kControlLane].repeat_bytes(static_cast<uint64_t>(std::max(
        kMinRepetitionBytes,
        kMaxRepetitionShare * rate_.get_peak_delivery_rate() * convert_to_seconds(kRepetitionInterval))));
  }
  for (size_t lane = 0; lane < kLaneCount; ++lane) {
    if (is_paced(lane) && streams_[lane].has_sendable_bytes())
      pacer_.prepare_to_send(now, rate_.get_peak_delivery_rate());
  }
}

bool SessionSender::can_send_chunk(Time now) {
  update_rate_limits(now);
  return find_sendable_lane(now) < kLaneCount;
}

void SessionSender::write_datagrams(Report* report, Time now, DatagramSink& sink) {
  update_rate_limits(now);
  // An idle link would send each datagram twice, so its parity follows the next datagram and protects both.
  const bool is_idle = loss_probability_ == 0 && group_.has_one_datagram();
  if (!is_idle && now >= get_parity_time()) write_parity(now, sink);
  run_size_timer(now, sink);
  statistics_.datagram_bytes = sizer_.get_size();
  for (; report != nullptr || find_sendable_lane(now) < kLaneCount; report = nullptr) {
    write_records(report, now, sink);
    if (group_.is_full()) write_parity(now, sink);
  }
  // The end of a backlog shortens the group's duration.
  if (now >= get_parity_time()) write_parity(now, sink);
}

size_t SessionSender::get_payload_size(size_t datagram_size) const {
  return datagram_size - sizeof(DatagramHeader) - protection_->get_trailer_size();
}

void SessionSender::run_size_timer(Time now, DatagramSink& sink) {
  if (now < sizer_.get_timer_deadline(get_round_trip())) return;
  // The numbers of a parity group are consecutive, and its parity is as large as its largest datagram. So
  // both a probe and a lower size end it.
  if (group_.is_open()) write_parity(now, sink);
  if (!sizer_.run_timer(now)) return;
  last_probe_number_ = history_.get_next_number();
  char* datagram = sink.reserve_datagram(options_.max_datagram_bytes);
  std::memset(datagram, 0, options_.max_datagram_bytes);
  commit_datagram({.type = DatagramType::kSizeProbe}, datagram, get_payload_size(options_.max_datagram_bytes),
                  {.send_time = now}, sink);
}

Time SessionSender::get_repetition_time() const {
  const bool is_needed = options_.use_error_correction && next_repetition_time_ < repetition_end_time_ &&
                         streams_[kControlLane].has_unacknowledged_bytes();
  return is_needed ? next_repetition_time_ : Time::max();
}

Duration SessionSender::get_group_duration() const {
  if (loss_probability_ == 0) return kLossFreeGroupDuration;
  return get_retry_time() == Time::max() ? kMaxGroupDuration : kMaxRateLimitedGroupDuration;
}

Time SessionSender::get_parity_time() const {
  return group_.is_open() ? group_.get_start_time() + get_group_duration() : Time::max();
}

Time SessionSender::get_next_write_time() const {
  // The parity of a loss-free link waits for the next datagram, so that an idle node needs no timer for it.
  return std::min({loss_probability_ > 0 ? get_parity_time() : Time::max(), get_retry_time(),
                   get_repetition_time(), sizer_.get_timer_deadline(get_round_trip())});
}

Time SessionSender::get_retry_time() const {
  Time time = Time::max();
  for (size_t lane = 0; lane < kLaneCount; ++lane) {
    if (!streams_[lane].has_sendable_bytes()) continue;
    const Lane priority_lane = get_priority_lane(lane);
    const Time rate_time = rate_.can_send(priority_lane) ? Time::min() : rate_.get_retry_time(priority_lane);
    time = std::min(time, is_paced(lane) ? std::max(rate_time, get_backlog_send_time()) : rate_time);
  }
  return time;
}

void SessionSender::write_records(Report* report, Time now, DatagramSink& sink) {
  char* datagram = sink.reserve_datagram(options_.max_datagram_bytes);
  char* payload = datagram + sizeof(DatagramHeader);
  SentDatagram description{.send_time = now};
  size_t size = report != nullptr ? write_report(*report, payload) : 0;
  const size_t capacity = get_payload_size(sizer_.get_size());
  bool has_backlog_chunk = false;
  for (size_t lane = 0; size < capacity && (lane = find_sendable_lane(now)) < kLaneCount;) {
    has_backlog_chunk |= is_paced(lane);
    if (lane != kControlLane) last_served_lane_ = lane;
    size += write_chunk(lane, payload + size, capacity - size, description);
  }
  if (has_backlog_chunk) pacer_.record_backlog_chunk(now);
  record_uplink_bytes(size, has_backlog_chunk, now);
  const bool has_chunk = !description.chunks.empty();
  if (has_chunk || (report != nullptr && report->requests_report)) {
    last_requesting_number_ = history_.get_next_number();
  }

  const bool is_grouped = group_.is_open() || (has_chunk && options_.use_error_correction);
  const DatagramHeader header = is_grouped ? group_.add_payload({payload, size}, loss_probability_, now)
                                           : DatagramHeader{.type = DatagramType::kRecords};
  commit_datagram(header, datagram, size, std::move(description), sink);
}

size_t SessionSender::write_report(Report& report, char* output) {
  report.lowest_unresolved_number = history_.get_lowest_unresolved_number();
  for (size_t lane = 0; lane < kLaneCount; ++lane) {
    report.discarded_offsets[lane] = streams_[lane].get_discarded_offset();
  }
  const std::string content = encode(report);
  const RecordHeader record{.type = RecordType::kReport, .size = static_cast<uint16_t>(content.size())};
  std::memcpy(output, &record, sizeof record);
  return sizeof record + content.copy(output + sizeof record, content.size());
}

size_t SessionSender::write_chunk(size_t lane, char* output, size_t capacity, SentDatagram& description) {
  // Padding keeps the datagram at its full size, so that it does not end a batch.
  if (capacity <= sizeof(RecordHeader)) {
    std::memset(output, 0, capacity);
    return capacity;
  }
  const bool is_repetition = streams_[lane].is_repeating();
  const bool is_retransmission = is_repetition || streams_[lane].has_lost_bytes();
  const StreamRange range =
      streams_[lane].take_chunk(output + sizeof(RecordHeader), capacity - sizeof(RecordHeader));
  const RecordHeader record{RecordType::kChunk, Lane(lane), static_cast<uint16_t>(range.size), range.offset};
  std::memcpy(output, &record, sizeof record);
  if (!is_repetition) description.chunks.push_back({Lane(lane), range});
  if (is_retransmission) statistics_.retransmitted_bytes += range.size;
  return sizeof record + range.size;
}

void SessionSender::write_parity(Time now, DatagramSink& sink) {
  group_.finish_group(loss_probability_, [&](const DatagramHeader& header, const std::string& parity) {
    char* datagram = sink.reserve_datagram(options_.max_datagram_bytes);
    parity.copy(datagram + sizeof header, parity.size());
    commit_datagram(header, datagram, parity.size(), {.send_time = now}, sink);
    statistics_.parity_bytes += parity.size();
  });
}

void SessionSender::commit_datagram(DatagramHeader header, char* datagram, size_t payload_size,
                                    SentDatagram description, DatagramSink& sink) {
  header.sender = options_.node;
  header.session_id = session_id_;
  header.number = history_.get_next_number();
  std::memcpy(datagram, &header, sizeof header);
  protection_->seal_datagram(datagram, sizeof header + payload_size);
  const size_t size = sizeof header + payload_size + protection_->get_trailer_size();
  if (header.type == DatagramType::kSizeProbe) {
    // Congestion control does not count it, or its loss would look like congestion of a nearly idle link.
    sink.commit_unfragmented_datagram(size);
  } else {
    sink.commit_datagram(size);
    rate_.record_sent_bytes(size);
    pacer_.record_sent_bytes(size, description.send_time);
  }
  if (!description.chunks.empty()) sizer_.record_datagram(size, description.send_time);
  statistics_.sent_bytes += size;
  ++statistics_.sent_datagrams;
  description.size = size;
  description.sent_bytes = rate_.get_sent_bytes();
  history_.add_datagram(std::move(description));
}

}  // namespace tideline::net
