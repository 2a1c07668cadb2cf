// The specification of the operations: what each does to one partition when nothing runs concurrently.
// It shares no code with the protocol's executor.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "model/answer.h"
#include "model/transaction.h"

namespace tideline::checker {

// A set of RejectReasons. An operation can fail for several, and the store may report any of them.
using ReasonSet = uint32_t;
constexpr ReasonSet make_reason_set(RejectReason reason) { return ReasonSet{1} << static_cast<int>(reason); }

// Returns whether `item` is within the bounds of the scan or range check `operation`.
bool is_in_range(const Operation& operation, std::string_view item);

// It does not own the bytes of its items.
class PartitionState {
 public:
  // Returns the reasons why `operation` fails, or 0.
  ReasonSet find_failures(const Operation& operation) const;
  // Returns the encoded entries of a get, a scan or a range check.
  std::string read_entries(const Operation& operation) const;
  // Applies a put, delete, append or add that does not fail. Other operations have no effect.
  void apply_write(const Operation& operation);
  // An absent `value` deletes `item`.
  void set_value(std::string_view item, const Value& value);

  uint64_t compute_hash(uint64_t seed) const;

 private:
  struct Row {
    std::string_view item;
    ValueKind kind = ValueKind::kAbsent;
    int64_t integer = 0;
    std::string bytes;

    Value get_value() const { return {kind, integer, bytes}; }
  };

  Value get_value(std::string_view item) const;

  // Sorted by item.
  std::vector<Row> rows_;
};

}  // namespace tideline::checker
