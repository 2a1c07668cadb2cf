// Output files, which may be devices or pipes. The functions throw std::runtime_error with the path and the
// cause.
#pragma once

#include <filesystem>
#include <string_view>

namespace tideline::bench {

void write_file(const std::filesystem::path& file, std::string_view content);
// Fails if write_file could not open `file`, so that a long run does not end without its output.
void check_writable(const std::filesystem::path& file);

}  // namespace tideline::bench
