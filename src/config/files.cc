#include "config/files.h"

#include <fmt/core.h>
#include <unistd.h>

#include <cstring>
#include <fstream>
#include <memory>
#include <sstream>

#include "config/config_error.h"

namespace tideline {

std::string read_file(const std::filesystem::path& file) {
  std::ifstream stream(file, std::ios::binary);
  if (!stream || std::filesystem::is_directory(file)) {
    throw ConfigError(
        fmt::format("cannot read {}: {}", file.string(), std::strerror(stream ? EISDIR : errno)));
  }
  std::ostringstream text;
  text << stream.rdbuf();
  return text.str();
}

void replace_file(const std::filesystem::path& file, std::string_view text) {
  const std::string temporary_file = file.string() + ".tmp";
  const std::unique_ptr<FILE, int (*)(FILE*)> stream(std::fopen(temporary_file.c_str(), "we"), std::fclose);
  if (!stream || std::fwrite(text.data(), 1, text.size(), stream.get()) != text.size() ||
      std::fflush(stream.get()) != 0 || fsync(fileno(stream.get())) != 0) {
    throw std::system_error(errno, std::generic_category(), "cannot write " + temporary_file);
  }
  std::filesystem::rename(temporary_file, file);
}

}  // namespace tideline
