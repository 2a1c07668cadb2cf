// Evaluates link rules.
#pragma once

#include <absl/status/status.h>

#include <span>

#include "emulator/emulator.h"

namespace tideline::emulator {

// The combined effect of all rules on one direction between two nodes.
struct LinkConditions {
  Duration delay{0};
  Duration jitter{0};
  double loss_probability = 0;
  // Zero is unlimited.
  uint64_t bytes_per_second = 0;
  bool is_blocked = false;
};

// Fails if a selector matches none of `nodes`, or if a value is out of range.
absl::Status check_rule(const LinkRule& rule, std::span<const EmulatedNode> nodes);

LinkConditions combine_rules(std::span<const LinkRule> rules, const EmulatedNode& from,
                             const EmulatedNode& to);
LinkConditions combine_client_rules(std::span<const LinkRule> rules, const EmulatedNode& node);

}  // namespace tideline::emulator
