// Checked conversions of other numeric types to the 64-bit integers that keys hold.
#pragma once

#include <concepts>
#include <cstdint>
#include <limits>
#include <optional>
#include <stdexcept>
#include <string>

namespace tideline::client {

// A type with values that int64_t lacks, such as double, uint64_t and __int128.
template <typename T>
concept WideNumber = std::numeric_limits<T>::is_specialized &&
    (!std::numeric_limits<T>::is_integer || std::numeric_limits<T>::digits > 63);

// Throws std::invalid_argument if the conversion would change the value of `number`.
template <std::convertible_to<int64_t> T>
constexpr int64_t convert_to_int64(const T& number) {
  if constexpr (WideNumber<T>) {
    static_assert(std::numeric_limits<long double>::digits >= 64);
    const auto exact = static_cast<long double>(number);
    if (!(exact >= -0x1p63L && exact < 0x1p63L) ||
        static_cast<long double>(static_cast<int64_t>(exact)) != exact)
      throw std::invalid_argument(std::to_string(exact) + " is not a signed 64-bit integer");
  }
  return static_cast<int64_t>(number);
}

// A std::optional<int64_t> that takes its value through convert_to_int64.
struct OptionalInteger : std::optional<int64_t> {
  constexpr OptionalInteger() = default;
  constexpr OptionalInteger(std::nullopt_t /*none*/) {}
  template <std::convertible_to<int64_t> T>
  constexpr OptionalInteger(const T& number) : optional(convert_to_int64(number)) {}
  template <std::convertible_to<int64_t> T>
  constexpr OptionalInteger(const std::optional<T>& number) {
    if (number) emplace(convert_to_int64(*number));
  }

  // The operators of std::optional would take an OptionalInteger for a value.
  template <class T>
  friend constexpr bool operator==(const OptionalInteger& left, const std::optional<T>& right) {
    return static_cast<const optional&>(left) == right;
  }
  template <class T>
  friend constexpr bool operator==(const std::optional<T>& left, const OptionalInteger& right) {
    return right == left;
  }
  template <class T>
  friend constexpr bool operator!=(const std::optional<T>& left, const OptionalInteger& right) {
    return !(right == left);
  }
  template <std::same_as<OptionalInteger> T>
  friend constexpr bool operator==(const T& left, const T& right) {
    return left == static_cast<const optional&>(right);
  }
};

}  // namespace tideline::client
