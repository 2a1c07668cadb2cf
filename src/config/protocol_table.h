// The [protocol] table of the cluster file.
#pragma once

#include <string>

#include "config/table_reader.h"
#include "protocol/options.h"

namespace tideline {

ProtocolOptions read_protocol_table(const TableReader& root);

// Throws ConfigError unless read_protocol_table accepts these values.
void check_protocol_options(const ProtocolOptions& options);

// Returns the table with the options that differ from their defaults, or an empty string if none does.
std::string format_protocol_table(const ProtocolOptions& options);

}  // namespace tideline
