// Damages the files of a stopped node.
#pragma once

#include <cstdint>
#include <filesystem>

namespace tideline {

// Inverts a few bytes of one file in `data_directory`, and returns its path. `seed` selects the file and the
// offset. Throws if the directory has no data file.
std::filesystem::path corrupt_random_file(const std::filesystem::path& data_directory, uint64_t seed);

}  // namespace tideline
