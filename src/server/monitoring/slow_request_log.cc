#include "server/monitoring/slow_request_log.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include "server/logging.h"

namespace tideline {
namespace {

constexpr size_t kMaxPartitionCount = 4;

// Percent-encodes the bytes that would separate entries, or that the log would escape.
std::string encode_name(std::string_view name) {
  std::string text;
  for (const char byte : name) {
    const bool is_plain =
        absl::ascii_isgraph(byte) && std::string_view(R"(%,='"\)").find(byte) == std::string_view::npos;
    text += is_plain ? std::string(1, byte) : fmt::format("%{:02X}", static_cast<uint8_t>(byte));
  }
  return text;
}

std::string format_partitions(const Transaction& transaction) {
  std::vector<std::string> names;
  for (const Operation& operation : transaction.operations) {
    std::string name = encode_name(operation.partition);
    if (std::ranges::count(names, name) > 0) continue;
    if (names.size() == kMaxPartitionCount) return fmt::format("{},...", fmt::join(names, ","));
    names.push_back(std::move(name));
  }
  return fmt::to_string(fmt::join(names, ","));
}

// The others only know the origin, which need not be the shard that was slow.
bool has_shard(WaitCause cause) {
  return cause != WaitCause::kResend && cause != WaitCause::kSnapshot && cause != WaitCause::kOther;
}

std::string_view get_outcome_name(Outcome outcome) {
  switch (outcome) {
    case Outcome::kCommitted:
      return "committed";
    case Outcome::kRejected:
      return "rejected";
    case Outcome::kAborted:
      return "aborted";
    case Outcome::kIdConflict:
      return "id_conflict";
    case Outcome::kNotFound:
      return "not_found";
    case Outcome::kSnapshot:
      return "snapshot";
    case Outcome::kExpired:
      return "expired";
    case Outcome::kUnknown:
      break;
  }
  return "unknown";
}

}  // namespace

std::string format_waits(const WaitList& waits) {
  std::vector<std::string> entries;
  for (const Wait& wait : waits) {
    const uint64_t duration_ms = wait.duration_us / 1000;
    if (duration_ms == 0 && wait.repeat_count == 0) continue;
    std::string entry = fmt::format("{} {}ms", get_name(wait.cause), duration_ms);
    if (has_shard(wait.cause)) entry += fmt::format(" shard {}", int{wait.shard});
    if (!wait.partition.empty()) entry += " partition " + encode_name(wait.partition);
    if (wait.repeat_count > 0) entry += fmt::format(" count {}", wait.repeat_count);
    entries.push_back(std::move(entry));
  }
  return fmt::to_string(fmt::join(entries, ", "));
}

void SlowRequestLog::add_waits(uint32_t slot, const WaitList& waits) {
  const auto [entry, is_new] = waits_by_slot_.try_emplace(slot, waits);
  if (is_new) return;
  for (const Wait& wait : waits) entry->second.add_wait(wait);
}

bool SlowRequestLog::admit_line(Time now) {
  if (budget_time_ > now + (kBurstLineCount - 1) * kLineInterval) {
    ++suppressed_count_;
    return false;
  }
  budget_time_ = std::max(budget_time_, now) + kLineInterval;
  return true;
}

void SlowRequestLog::log_request(uint32_t slot, const SlowRequest& request) {
  const auto entry = waits_by_slot_.find(slot);
  WaitList waits = entry == waits_by_slot_.end() ? WaitList() : entry->second;
  const Transaction* const transaction = request.transaction;
  const bool is_snapshot_read = request.verdict.outcome == Outcome::kSnapshot ||
                                (transaction != nullptr && transaction->read_options.is_snapshot());
  // A gateway's report covers the time from when its worker took the send until the answer.
  WaitCause remainder_cause = entry == waits_by_slot_.end() ? WaitCause::kOther : WaitCause::kQueue;
  if (is_snapshot_read) remainder_cause = WaitCause::kSnapshot;
  if (request.resend_count > 0) remainder_cause = WaitCause::kResend;
  waits.add_remainder(
      request.duration,
      {.cause = remainder_cause, .shard = request.origin, .repeat_count = request.resend_count});
  const std::string_view request_id = transaction == nullptr ? "" : transaction->request_id;
  const auto to_string = [](std::string_view text) { return std::string(text); };
  log_event("slow request", {{"duration_ms", request.duration / std::chrono::milliseconds(1)},
                             {"outcome", to_string(get_outcome_name(request.verdict.outcome))},
                             {"cause", to_string(get_name(request.verdict.cause))},
                             {"waits", format_waits(waits)},
                             {"client", request.client.caller},
                             {"host", request.client.host},
                             {"id_hex", absl::BytesToHexString(to_string(request_id))},
                             {"partitions", transaction == nullptr ? "" : format_partitions(*transaction)},
                             {"suppressed_count", std::exchange(suppressed_count_, 0)}});
}

}  // namespace tideline
