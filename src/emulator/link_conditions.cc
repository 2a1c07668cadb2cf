#include "emulator/link_conditions.h"

#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include <algorithm>

namespace tideline::emulator {
namespace {

constexpr Duration kMaxDelay = std::chrono::minutes(1);

bool is_selected(const std::string& selector, const EmulatedNode& node) {
  return selector == "*" || selector == node.name || selector == node.site;
}

bool is_applicable(const LinkRule& rule, const EmulatedNode& from, const EmulatedNode& to) {
  if (rule.is_for_clients || (rule.is_wan_only && from.site == to.site)) return false;
  return (is_selected(rule.from, from) && is_selected(rule.to, to)) ||
         (rule.is_bidirectional && is_selected(rule.from, to) && is_selected(rule.to, from));
}

}  // namespace

absl::Status check_rule(const LinkRule& rule, std::span<const EmulatedNode> nodes) {
  const auto make_error = [&](const std::string& cause) {
    return absl::InvalidArgumentError(fmt::format("rule \"{}\": {}", absl::CHexEscape(rule.name), cause));
  };
  for (const std::string& selector : {rule.from, rule.to}) {
    if (std::ranges::none_of(nodes, [&](const EmulatedNode& node) { return is_selected(selector, node); })) {
      return make_error(fmt::format("\"{}\" is not a node or a site", absl::CHexEscape(selector)));
    }
  }
  for (const auto& [name, value] : {std::pair("delay", rule.delay), std::pair("jitter", rule.jitter)}) {
    if (value >= Duration::zero() && value <= kMaxDelay) continue;
    return make_error(fmt::format("{} is {} us, expected 0 to {}", name, value.count(), kMaxDelay.count()));
  }
  if (rule.loss_probability >= 0 && rule.loss_probability <= 1) return absl::OkStatus();
  return make_error(fmt::format("loss_probability is {}, expected 0 to 1", rule.loss_probability));
}

LinkConditions combine_rules(std::span<const LinkRule> rules, const EmulatedNode& from,
                             const EmulatedNode& to) {
  LinkConditions conditions;
  for (const LinkRule& rule : rules) {
    if (!is_applicable(rule, from, to)) continue;
    conditions.delay += rule.delay;
    conditions.jitter += rule.jitter;
    conditions.loss_probability += (1 - conditions.loss_probability) * rule.loss_probability;
    if (rule.bytes_per_second != 0 &&
        (conditions.bytes_per_second == 0 || rule.bytes_per_second < conditions.bytes_per_second)) {
      conditions.bytes_per_second = rule.bytes_per_second;
    }
    conditions.is_blocked |= rule.is_blocked;
  }
  return conditions;
}

LinkConditions combine_client_rules(std::span<const LinkRule> rules, const EmulatedNode& node) {
  LinkConditions conditions;
  for (const LinkRule& rule : rules) {
    if (!rule.is_for_clients || !is_selected(rule.to, node)) continue;
    conditions.delay += rule.delay;
    conditions.is_blocked |= rule.is_blocked;
  }
  return conditions;
}

}  // namespace tideline::emulator
