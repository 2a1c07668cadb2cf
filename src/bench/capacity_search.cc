#include "bench/capacity_search.h"

#include <cmath>

namespace tideline::bench {
namespace {

constexpr double kGrowthFactor = 1.5;
// The search ends when the lowest failing rate is within this factor of the highest passing one.
constexpr double kPrecisionFactor = 1.06;
constexpr uint32_t kMinRate = 100;

}  // namespace

Json find_capacity(uint32_t first_rate, const std::function<Json(uint32_t rate)>& run_at_rate) {
  Json best_summary;
  Json trials = Json::array();
  uint32_t passing_rate = 0;
  uint32_t failing_rate = 0;
  for (uint32_t rate = std::max(first_rate, kMinRate); rate >= kMinRate;) {
    Json summary = run_at_rate(rate);
    if (summary["audit_passed"] == false) return summary;
    const bool has_passed = get_figure(summary["excess_ms"]["p99"]) <= kMaxExcessMs;
    trials.push_back({{"rate", rate},
                      {"confirmed_per_second", summary["confirmed_per_second"]},
                      {"excess_ms", summary["excess_ms"]},
                      {"passed", has_passed}});
    (has_passed ? passing_rate : failing_rate) = rate;
    if (has_passed || passing_rate == 0) best_summary = std::move(summary);

    if (failing_rate == 0) {
      rate = static_cast<uint32_t>(rate * kGrowthFactor);
    } else if (passing_rate == 0) {
      rate /= 2;
    } else if (failing_rate > passing_rate * kPrecisionFactor) {
      rate = static_cast<uint32_t>(std::sqrt(static_cast<double>(passing_rate) * failing_rate));
    } else {
      break;
    }
  }
  best_summary["capacity"] = passing_rate == 0 ? Json(0) : best_summary["confirmed_per_second"];
  best_summary["trials"] = trials;
  return best_summary;
}

}  // namespace tideline::bench
