// Structured logs: one logfmt line per event, through spdlog's default logger.
#pragma once

#include <absl/strings/str_cat.h>

#include <cstdint>
#include <initializer_list>
#include <string>
#include <string_view>

namespace tideline {

struct LogField {
  std::string_view key;
  // Any text or number.
  absl::AlphaNum value;
};

// Logs `event` and `fields` at the level info. Text is quoted and escaped as needed.
void log_event(std::string_view event, std::initializer_list<LogField> fields = {});
// The same at the level error.
void log_error_event(std::string_view event, std::initializer_list<LogField> fields = {});

// Sends the logs of the process, gRPC's included, to stderr as
//   time=2027-01-06T09:00:00.000000Z level=info node=virginia-1 event="became leader" shard=3 term=1
// A message that is logged through spdlog directly becomes the value of `event`.
//
// Logging never blocks: lines are queued, and dropped if stderr stays blocked. A message at the level
// critical is never dropped from the queue. spdlog's flush, abort and std::terminate wait as flush_logs does.
// Call this once. It starts a thread, which inherits the caller's signal mask.
void configure_process_logging(std::string_view node_name);

// Waits up to two seconds for the queued lines. Returns false if stderr is still blocked.
bool flush_logs();

uint64_t get_dropped_log_line_count();

}  // namespace tideline
