// The output of a run for a terminal.
#pragma once

#include <string>

#include "bench/report/summary.h"

namespace tideline::bench {

enum class Detail : uint8_t { kBrief, kFull };

std::string format_progress_header();
std::string format_progress(const RunPlan& plan, const Progress& progress);
// `summary` is the result of summarize_run. kFull adds the routes and the resources.
std::string format_summary(const Json& summary, Detail detail);
// `audit` is that field of a summary.
std::string format_audit(const Json& audit);
std::string format_json(const Json& json);

// Returns `value` with `decimal_count` decimals and separators between thousands: "inf" or "-" if not finite.
std::string format_number(double value, int decimal_count = 0);
// Returns `text` with its control characters and malformed UTF-8 escaped.
std::string escape_text(std::string_view text);

}  // namespace tideline::bench
