// Reads and writes the table [controller] of the cluster file.
#pragma once

#include <string>

#include "config/controller_options.h"
#include "config/table_reader.h"

namespace tideline {

ControllerOptions read_controller_table(const TableReader& root);
// Returns only the values that differ from their defaults.
std::string format_controller_table(const ControllerOptions& options);
// Throws ConfigError for what read_controller_table would refuse.
void check_controller_options(const ControllerOptions& options);

}  // namespace tideline
