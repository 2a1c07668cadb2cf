// The one-line syntax of operations and entries, for traces and for the explanation of a violation.
// A subclass defines how items, values and integers print.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "model/transaction.h"

namespace tideline::checker {

class OperationFormatter {
 public:
  virtual ~OperationFormatter() = default;

  // Returns `kind(partition_label item arguments...)`.
  std::string format_operation(const Operation& operation, std::string_view partition_label) const;
  // Returns `[item=value ...]`, or `malformed` if `encoded_entries` cannot be decoded.
  std::string format_entries(std::string_view encoded_entries) const;

 private:
  virtual std::string format_item(std::string_view item) const = 0;
  virtual std::string format_value(const Value& value) const = 0;
  virtual std::string format_amount(int64_t amount) const = 0;
  virtual std::string format_bound(int64_t bound) const = 0;
  // Returns whether an entry with an empty item, such as the result of a get, prints as its value alone.
  virtual bool omits_empty_items() const = 0;
};

}  // namespace tideline::checker
