// Reads the JSON Lines that `tideline export` writes.
#pragma once

#include <istream>

#include "import/input_row.h"

namespace tideline {

// The header is optional, but requires a trailer with the right row count. Throws InputError.
void read_json_lines(std::istream& input, InputRowVisitor visit_row);

}  // namespace tideline
