#include "bench/capacity_search.h"

#include <algorithm>
#include <cmath>
#include <optional>
#include <vector>

namespace tideline::bench {
namespace {

// The rate grows by this factor in the first trials, and then doubles.
constexpr double kGrowthFactor = 1.5;
constexpr size_t kSlowGrowthTrialCount = 3;
// The search ends when the lowest failing rate is within this factor of the highest passing one.
constexpr double kPrecisionFactor = 1.06;
constexpr uint32_t kMinRate = 100;
// If so many trials keep up with their load and none is within kMaxExcessMs, the cause is not the load.
constexpr int kMaxNoisyTrialCount = 3;

struct Trial {
  uint32_t rate = 0;
  double excess_ms = 0;
  Json summary;
};

// Returns the trial with the highest rate among those within `max_excess_ms`, or null.
const Trial* find_best_trial(const std::vector<Trial>& trials, double max_excess_ms) {
  const Trial* best = nullptr;
  for (const Trial& trial : trials) {
    if (trial.excess_ms <= max_excess_ms && (best == nullptr || trial.rate > best->rate)) best = &trial;
  }
  return best;
}

// Returns the next rate in the search for the highest one within `max_excess_ms`, or nothing at its end.
std::optional<uint32_t> choose_next_rate(const std::vector<Trial>& trials, double max_excess_ms) {
  const Trial* best = find_best_trial(trials, max_excess_ms);
  const uint32_t passing_rate = best != nullptr ? best->rate : 0;
  std::vector<uint32_t> failing_rates;
  for (const Trial& trial : trials) {
    if (trial.rate > passing_rate) failing_rates.push_back(trial.rate);
  }
  if (failing_rates.empty())
    return static_cast<uint32_t>(passing_rate * (trials.size() < kSlowGrowthTrialCount ? kGrowthFactor : 2));
  const uint32_t failing_rate = std::ranges::min(failing_rates);
  if (best == nullptr) return failing_rate / 2 >= kMinRate ? std::optional(failing_rate / 2) : std::nullopt;
  if (failing_rate > passing_rate * kPrecisionFactor) {
    return static_cast<uint32_t>(std::sqrt(static_cast<double>(passing_rate) * failing_rate));
  }
  // A single failure may have been a stall of the host.
  return failing_rates.size() == 1 ? std::optional(failing_rate) : std::nullopt;
}

double choose_max_excess_ms(const std::vector<Trial>& trials) {
  const auto sustained_count = std::ranges::count_if(
      trials, [](const Trial& trial) { return trial.excess_ms <= kMaxSustainedExcessMs; });
  const bool is_noisy =
      sustained_count >= kMaxNoisyTrialCount && find_best_trial(trials, kMaxExcessMs) == nullptr;
  return is_noisy ? kMaxSustainedExcessMs : kMaxExcessMs;
}

Json summarize_trials(const std::vector<Trial>& trials) {
  const Trial* passed = find_best_trial(trials, kMaxExcessMs);
  const Trial* sustained = find_best_trial(trials, kMaxSustainedExcessMs);
  const Trial* reported = passed != nullptr ? passed : sustained;
  Json summary = (reported != nullptr ? *reported : trials.back()).summary;
  summary["capacity"] = passed != nullptr ? passed->summary["confirmed_per_second"] : Json(0);
  summary["sustained"] = sustained != nullptr ? sustained->summary["confirmed_per_second"] : Json(0);
  for (const Trial& trial : trials) {
    summary["trials"].push_back({{"rate", trial.rate},
                                 {"confirmed_per_second", trial.summary["confirmed_per_second"]},
                                 {"excess_ms", trial.summary["excess_ms"]},
                                 {"payer_floor_excess_ms", trial.summary["payer_floor_excess_ms"]},
                                 {"passed", trial.excess_ms <= kMaxExcessMs}});
  }
  return summary;
}

}  // namespace

Json find_capacity(uint32_t first_rate, const std::function<Json(uint32_t rate)>& run_at_rate) {
  std::vector<Trial> trials;
  for (std::optional rate = std::max(first_rate, kMinRate); rate && trials.size() < kMaxTrialCount;
       rate = choose_next_rate(trials, choose_max_excess_ms(trials))) {
    Json summary = run_at_rate(*rate);
    if (summary["audit_passed"] == false) return summary;
    const double excess_ms = get_figure(summary["excess_ms"]["p99"]);
    trials.push_back({*rate, excess_ms, std::move(summary)});
  }
  return summarize_trials(trials);
}

}  // namespace tideline::bench
