#include "bench/output_file.h"

#include <fmt/format.h>

#include <fstream>

namespace tideline::bench {

void write_file(const std::filesystem::path& file, std::string_view content) {
  std::ofstream output(file, std::ios::binary);
  output.write(content.data(), std::ssize(content));
  output.close();
  if (!output) throw fmt::system_error(errno, "cannot write {}", file.string());
}

void check_writable(const std::filesystem::path& file) {
  const bool existed = std::filesystem::exists(std::filesystem::symlink_status(file));
  if (!std::ofstream(file, std::ios::app)) throw fmt::system_error(errno, "cannot write {}", file.string());
  if (!existed) std::filesystem::remove(file);
}

}  // namespace tideline::bench
