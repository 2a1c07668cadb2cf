// The values that keys hold, and the rows that scans return.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "tideline/integer.h"

namespace tideline::client {

// The state of one key. The field that `kind` does not select is zero or empty.
struct Value {
  enum class Kind : uint8_t { kAbsent, kBytes, kInteger };

  Kind kind = Kind::kAbsent;
  int64_t integer = 0;
  std::string bytes;

  static Value make_bytes(std::string_view bytes) { return {Kind::kBytes, 0, std::string(bytes)}; }
  static Value make_integer(int64_t integer) { return {Kind::kInteger, integer, {}}; }
  static Value make_integer(WideNumber auto integer) { return make_integer(convert_to_int64(integer)); }
  bool is_present() const { return kind != Kind::kAbsent; }
  bool operator==(const Value&) const = default;
};

struct Row {
  std::string item;
  Value value;

  bool operator==(const Row&) const = default;
};

}  // namespace tideline::client
