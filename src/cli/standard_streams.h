// Standard input, output and error, each of which may be closed or fail.
#pragma once

#include <string_view>

namespace tideline {

// Fills each closed standard descriptor with one whose use fails. Otherwise the next file or socket would get
// its number, and receive the program's output.
void reserve_standard_descriptors();
// Throws if any output so far could not be written.
void flush_standard_output();
// Ignores a failed write, which must not change the exit status.
void print_error(std::string_view message);

}  // namespace tideline
