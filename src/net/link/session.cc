#include "net/link/session.h"

#include <algorithm>

namespace tideline::net {
namespace {

using namespace std::chrono_literals;

// A report accompanies chunks at this interval, or at kMinReportInterval if either node needs it promptly. It
// waits at most kMaxReportDelay for chunks, which outlasts the interval of heartbeats.
constexpr Duration kReportInterval = 25ms;
constexpr Duration kMinReportInterval = 5ms;
constexpr Duration kMaxReportDelay = 105ms;
// After this many bytes, a report waits at most kMinReportInterval.
constexpr size_t kPromptReportBytes = 16 << 10;
// A probe is a request for a report. It reveals the loss of the last datagrams, and whether the peer
// responds.
constexpr Duration kProbeInterval = 50ms;
constexpr Duration kIdleProbeInterval = 500ms;

}  // namespace

Session::Session(const TransportOptions& options, NodeId peer, SessionKeys keys, UplinkPacer& uplink_pacer,
                 PeerStatistics& statistics)
    : options_(options),
      id_(keys.session_id),
      statistics_(statistics),
      sender_(options, keys.session_id, std::move(keys.sending), uplink_pacer, statistics),
      receiver_(peer, std::move(keys.receiving), statistics) {}

void Session::receive_datagram(std::string_view datagram, Time now, std::vector<IncomingFrame>& frames) {
  const ReceivedDatagram received = receiver_.receive_datagram(datagram, now, frames);
  if (received.needs_report) {
    unreported_bytes_ += datagram.size();
    const bool is_prompt =
        unreported_bytes_ >= kPromptReportBytes || (received.report && received.report->requests_report);
    report_deadline_ = std::min(report_deadline_, now + (is_prompt ? kMinReportInterval : kMaxReportDelay));
  }
  if (received.report && sender_.apply_report(*received.report, now)) {
    is_confirmed_ = true;
    is_unresponsive_ = false;
    timeout_time_ = Time::max();
  }
}

void Session::check_peer_timeout(Time now) {
  if (now >= timeout_time_) {
    is_unresponsive_ = true;
    timeout_time_ = Time::max();
    sender_.discard_started_frames();
  }
  if (is_unresponsive_) sender_.discard_sent_frames();
}

Time Session::get_probe_time() const {
  const Time idle_time = last_request_time_ + kIdleProbeInterval;
  const Time chunk_time = sender_.get_oldest_chunk_time();
  if (chunk_time == Time::max() || is_unresponsive_) return idle_time;
  const Time overdue_time =
      chunk_time + sender_.get_round_trip() * 9 / 8 + kMaxReportDelay + kMinReportInterval;
  return std::clamp(overdue_time, last_request_time_ + kProbeInterval, idle_time);
}

Time Session::write_datagrams(Time now, DatagramSink& sink) {
  check_peer_timeout(now);
  const bool has_chunk = sender_.can_send_chunk(now);
  const bool is_probe = !has_chunk && now >= get_probe_time();
  const bool needs_prompt_reports = sender_.needs_prompt_reports(now);
  const Duration report_interval =
      needs_prompt_reports || unreported_bytes_ >= kPromptReportBytes ? kMinReportInterval : kReportInterval;
  // An unresponsive peer needs the discarded offsets to accept the chunks after them.
  const bool is_report_due = is_probe || now >= report_deadline_ ||
                             (has_chunk && (is_unresponsive_ || now >= last_report_time_ + report_interval));
  Report report{.requests_report = is_probe || needs_prompt_reports};
  if (is_report_due) {
    receiver_.fill_report(report, now);
    last_report_time_ = now;
    report_deadline_ = Time::max();
    unreported_bytes_ = 0;
  }
  sender_.write_datagrams(is_report_due ? &report : nullptr, now, sink);
  if (has_chunk || is_probe) last_request_time_ = now;
  if (sender_.is_awaiting_report()) timeout_time_ = std::min(timeout_time_, now + options_.peer_timeout);

  statistics_.queued_bytes = sender_.get_queued_bytes();
  statistics_.round_trip = sender_.get_round_trip();
  return std::min({sender_.get_next_write_time(), report_deadline_, timeout_time_, get_probe_time()});
}

}  // namespace tideline::net
