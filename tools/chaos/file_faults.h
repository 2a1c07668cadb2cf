// Faults of the files in the data directory of a stopped node. Each function returns what it has done.
#pragma once

#include <filesystem>
#include <string>

#include "base/random.h"

namespace tideline::chaos {

// Flips a bit in one of the last frames of the log, truncates the log there, or deletes its last segment.
std::string damage_log_end(const std::filesystem::path& data_directory, Random& random);

// Replaces one file or directory of `data_directory` with its counterpart in `source_directory`, which is an
// older copy or the data directory of another node.
std::string replace_random_entry(const std::filesystem::path& data_directory,
                                 const std::filesystem::path& source_directory, Random& random);

}  // namespace tideline::chaos
