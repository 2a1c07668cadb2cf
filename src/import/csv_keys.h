// Refuses the keys of a CSV file that a spreadsheet has damaged, or that look like other keys.
#pragma once

#include "import/input_row.h"

namespace tideline {

// Returns `field` without the ASCII whitespace around it. Throws an InputError that names `column_name`.
std::string_view parse_csv_key(std::string_view field, std::string_view column_name, uint64_t line_number);

}  // namespace tideline
