// Derives a shard's watermark from the publications of its voters.
#pragma once

#include <algorithm>
#include <array>
#include <optional>

#include "protocol/durability/dependency_vector.h"
#include "protocol/planted_bug.h"
#include "protocol/records/membership.h"

namespace tideline {

struct Publication {
  Position position;
  // Membership::find_publishing_slot at that position.
  VoterSlot slot = 0;
  TIDELINE_FIELDS(position, slot)
};

// Orders the positions of one shard. It is a function object, so that the algorithms inline it.
inline constexpr auto kIsEarlier = [](const Position& left, const Position& right) {
  return left.term != right.term ? left.term < right.term : left.index < right.index;
};

// The highest publication of each voter of one shard.
class PublicationSet {
 public:
  // The voter in `slot` has synced `position`, which is in its current term. Returns the highest position
  // that is durable because of that, or none if `position` is not new or no other voter is in its term.
  std::optional<Position> record_publication(VoterSlot slot, const Position& position) {
    if (!kIsEarlier(positions_[slot], position)) return std::nullopt;
    positions_[slot] = position;
    if (is_planted(PlantedBug::confirm_on_one_copy)) return position;
    std::optional<EpochIndex> index;
    for (VoterSlot other = 0; other < kVoterCount; ++other) {
      if (other != slot && positions_[other].term == position.term)
        index = std::max(index.value_or(0), positions_[other].index);
    }
    if (!index) return std::nullopt;
    return Position{position.shard, position.term, std::min(position.index, *index)};
  }

  const Position& get_position(VoterSlot slot) const { return positions_[slot]; }
  const Position& get_highest_position() const { return *std::ranges::max_element(positions_, kIsEarlier); }

 private:
  std::array<Position, kVoterCount> positions_;
};

}  // namespace tideline
