// Parsing of the command line, such that each argument is taken as it was written, or refused.
#pragma once

#include <string>
#include <vector>

#include "cli/number_flags.h"

namespace tideline {

// Parses `arguments`, which lack the program's name, and runs their command. Returns the exit status, or
// throws the cause of status 1.
int run_command_line(CLI::App& app, const std::vector<std::string>& arguments);

}  // namespace tideline
