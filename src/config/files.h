// Small text files, read and written whole.
#pragma once

#include <filesystem>
#include <string>
#include <string_view>

namespace tideline {

// Throws ConfigError with the path and the cause.
std::string read_file(const std::filesystem::path& file);

// Replaces `file` atomically, after an fsync of the new contents. Throws std::system_error.
void replace_file(const std::filesystem::path& file, std::string_view text);

}  // namespace tideline
