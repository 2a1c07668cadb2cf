// An integer id of one kind. It converts to and from plain integers, so it indexes vectors and counts in
// loops, but it cannot be passed for, assigned to or compared with an id of another kind.
#pragma once

#include <fmt/format.h>

#include <compare>
#include <concepts>
#include <functional>
#include <type_traits>
#include <utility>

#include "base/codec.h"

namespace tideline {

template <typename Tag, std::unsigned_integral Integer>
class DistinctId {
 public:
  constexpr DistinctId() = default;
  // A template, so that no other id converts to its parameter.
  template <typename Source>
  requires std::integral<Source> ||
      (std::is_enum_v<Source>&& std::convertible_to<Source, Integer>)constexpr DistinctId(Source value)
      : value_(static_cast<Integer>(value)) {}
  constexpr operator Integer() const { return value_; }

  constexpr DistinctId& operator++() {
    ++value_;
    return *this;
  }

  template <typename State>
  friend State AbslHashValue(State state, DistinctId id) {
    return State::combine(std::move(state), id.value_);
  }

  friend void to_json(auto& json, DistinctId id) { json = id.value_; }
  TIDELINE_FIELDS(value_)

 private:
  Integer value_ = 0;
};

template <typename Left, typename Right, typename Integer>
requires(!std::same_as<Left, Right>) bool operator==(DistinctId<Left, Integer>,
                                                     DistinctId<Right, Integer>) = delete;
template <typename Left, typename Right, typename Integer>
requires(!std::same_as<Left, Right>) std::strong_ordering operator<=>(DistinctId<Left, Integer>,
                                                                      DistinctId<Right, Integer>) = delete;

}  // namespace tideline

template <typename Tag, typename Integer>
struct fmt::formatter<tideline::DistinctId<Tag, Integer>> : fmt::formatter<Integer> {};

template <typename Tag, typename Integer>
struct std::hash<tideline::DistinctId<Tag, Integer>> : std::hash<Integer> {};
