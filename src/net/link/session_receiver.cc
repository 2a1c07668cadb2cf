#include "net/link/session_receiver.h"

#include <algorithm>

namespace tideline::net {

SessionReceiver::SessionReceiver(NodeId peer, std::unique_ptr<Protection> protection,
                                 PeerStatistics& statistics)
    : protection_(std::move(protection)),
      statistics_(statistics),
      streams_{{{peer, Lane::kControl},
                {peer, Lane::kTransaction},
                {peer, Lane::kReplication},
                {peer, Lane::kResult},
                {peer, Lane::kBulk}}} {}

ReceivedDatagram SessionReceiver::receive_datagram(std::string_view datagram, Time now,
                                                   std::vector<IncomingFrame>& frames) {
  ReceivedDatagram result;
  const std::optional<std::string_view> payload = protection_->open_datagram(datagram);
  if (!payload) return result;
  const auto header = load_value<DatagramHeader>(datagram);
  if (!history_.record_arrival(header.number, datagram.size(), now)) return result;

  if (header.type == DatagramType::kSizeProbe) {
    history_.record_acceptance(header.number);
    statistics_.received_bytes += datagram.size();
    return {.needs_report = true};
  }

  const size_t previous_frame_count = frames.size();
  const bool is_parity = header.type == DatagramType::kParity || header.type == DatagramType::kXorParity;
  if (is_parity || receive_records(*payload, result, frames)) history_.record_acceptance(header.number);
  const auto accept_recovered = [&](const RecoveredPayload& recovered) {
    ++statistics_.recovered_datagrams;
    if (receive_records(recovered.payload, result, frames)) history_.record_acceptance(recovered.number);
  };
  if (header.type == DatagramType::kXorRecords || header.type == DatagramType::kXorParity) {
    if (const auto recovered = xor_parity_.add_datagram(header, *payload)) accept_recovered(*recovered);
  } else if (header.type != DatagramType::kRecords) {
    std::ranges::for_each(parity_.add_datagram(header, *payload), accept_recovered);
  }
  statistics_.received_bytes += datagram.size();
  statistics_.received_frames += frames.size() - previous_frame_count;
  return result;
}

bool SessionReceiver::receive_records(std::string_view payload, ReceivedDatagram& result,
                                      std::vector<IncomingFrame>& frames) {
  while (payload.size() >= sizeof(RecordHeader)) {
    const auto record = load_value<RecordHeader>(payload);
    payload.remove_prefix(sizeof record);
    if (record.type == RecordType::kPadding) break;
    if (record.size > payload.size() || record.lane > Lane::kLast) return false;
    const std::string_view content = payload.substr(0, record.size);
    payload.remove_prefix(record.size);

    if (record.type == RecordType::kChunk) {
      result.needs_report = true;
      if (!streams_[static_cast<size_t>(record.lane)].add_chunk(record.offset, content, frames)) return false;
      continue;
    }
    Report report;
    if (record.type != RecordType::kReport || !decode(content, report)) return false;
    history_.forget_numbers_below(report.lowest_unresolved_number);
    for (size_t lane = 0; lane < kLaneCount; ++lane) {
      streams_[lane].skip_to_offset(report.discarded_offsets[lane], frames);
    }
    result.needs_report |= report.requests_report;
    last_report_ = std::move(report);
    result.report = &last_report_;
  }
  return true;
}

void SessionReceiver::fill_report(Report& report, Time now) {
  history_.fill_report(report, now);
  for (size_t lane = 0; lane < kLaneCount; ++lane) {
    report.received_offsets[lane] = streams_[lane].get_received_offset();
  }
}

bool SessionReceiver::has_malformed_stream() const {
  return std::ranges::any_of(streams_, &ReceiveStream::is_malformed);
}

}  // namespace tideline::net
