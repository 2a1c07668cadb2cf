#pragma once

#include <string>

namespace tideline {

// Returns a commented cluster file with five sites of one node each, on loopback addresses.
std::string format_sample_config(const std::string& cluster_id);

}  // namespace tideline
