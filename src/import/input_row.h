// What the readers of import files produce.
#pragma once

#include <absl/functional/function_ref.h>
#include <fmt/core.h>

#include <stdexcept>
#include <string>
#include <string_view>

#include "tideline/snapshot.h"

namespace tideline {

struct InputRow : client::RowView {
  // Starts at 1.
  uint64_t line_number = 0;
  // The file has the header of an export, whose partitions are consecutive and ascending unless it was
  // edited.
  bool is_from_export = false;
};

// The row's bytes are valid only during the call.
using InputRowVisitor = absl::FunctionRef<void(const InputRow&)>;

class InputError : public std::runtime_error {
 public:
  InputError(uint64_t line_number, std::string_view cause)
      : std::runtime_error(fmt::format("line {}: {}", line_number, cause)) {}
};

// Returns the start of `text` in quotes, with control characters escaped.
std::string quote_input(std::string_view text);
std::string describe_key(const client::RowView& row);
std::string_view trim_whitespace(std::string_view text);
std::string_view remove_byte_order_mark(std::string_view text);

// Parses a decimal integer. Throws an InputError that names `field_name`.
int64_t parse_input_integer(std::string_view text, std::string_view field_name, uint64_t line_number);
// Throws InputError if `row` exceeds a limit of the API.
void check_row_limits(const InputRow& row);

}  // namespace tideline
