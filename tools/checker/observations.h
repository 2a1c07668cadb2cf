// Reduces the steps of a partition to single keys: which steps wrote each, and what other steps saw of it.
#pragma once

#include <array>
#include <map>
#include <optional>
#include <string_view>
#include <vector>

#include "checker/conventions.h"
#include "checker/partition_history.h"

namespace tideline::checker {

// What a step learned about a key from a get, a scan, a check or a rejection.
struct Observation {
  int reader = 0;
  // Empty if the step learned only that the key exists.
  std::optional<Value> value;
  // The tags that the step itself wrote to the key before.
  TagSet own_tags = 0;
};

struct KeyHistory {
  StepSet writers = 0;
  // Writers with a put or a delete, which hide all earlier writes.
  StepSet overwriters = 0;
  // Writers whose last write is a delete.
  StepSet deleters = 0;
  TagSet committed_tags = 0;
  std::array<uint8_t, kTagCount> writer_by_tag{};
  std::vector<Observation> observations;
};

using KeyHistories = std::map<std::string_view, KeyHistory>;

// The writes of `partition` must follow conventions.h. The result points into `partition`.
KeyHistories collect_observations(const PartitionHistory& partition);

// Returns whether a scan or range check that returned `entries` would have returned `item` if it existed.
bool is_covered(const Operation& operation, const std::vector<Entry>& entries, std::string_view item);

}  // namespace tideline::checker
