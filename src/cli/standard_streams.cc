#include "cli/standard_streams.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <unistd.h>

#include <cstdio>
#include <system_error>

namespace tideline {

void reserve_standard_descriptors() {
  for (const int descriptor : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    if (fcntl(descriptor, F_GETFD) < 0 &&
        open("/dev/null", descriptor == STDIN_FILENO ? O_WRONLY : O_RDONLY) < 0)
      throw std::system_error(errno, std::generic_category(), "/dev/null");
  }
}

void flush_standard_output() {
  if (std::fflush(stdout) != 0) throw std::system_error(errno, std::generic_category(), "standard output");
  if (std::ferror(stdout) != 0) throw std::runtime_error("standard output: a write failed");
}

void print_error(std::string_view message) {
  static_cast<void>(std::fputs(fmt::format("tideline: {}\n", message).c_str(), stderr));
}

}  // namespace tideline
