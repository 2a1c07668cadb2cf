#pragma once

#include <cstdint>
#include <string_view>

namespace tideline {

enum class ValueKind : uint8_t { kAbsent, kBytes, kInteger, kLast = kInteger };

// The state of one key. It does not own `bytes`. The field that `kind` does not select is zero or empty.
struct Value {
  ValueKind kind = ValueKind::kAbsent;
  int64_t integer = 0;
  std::string_view bytes;

  static Value make_bytes(std::string_view bytes) { return {ValueKind::kBytes, 0, bytes}; }
  static Value make_integer(int64_t integer) { return {ValueKind::kInteger, integer, {}}; }
  bool is_present() const { return kind != ValueKind::kAbsent; }
  bool operator==(const Value&) const = default;

  void visit_fields(auto& visit) {
    visit(kind);
    if (kind == ValueKind::kBytes) visit(bytes);
    if (kind == ValueKind::kInteger) visit(integer);
  }
};

// One row of a scan. A list of entries is the concatenation of their encodings.
struct Entry {
  std::string_view item;
  Value value;

  bool operator==(const Entry&) const = default;
  void visit_fields(auto& visit) { visit(item, value); }
};

}  // namespace tideline
