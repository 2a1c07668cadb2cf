#include "bench/process_usage.h"

#include <fmt/format.h>

#include <ctime>
#include <fstream>

namespace tideline::bench {
namespace {

// Returns the number after `label` in the file `file_name` of the process's directory in /proc.
std::optional<uint64_t> read_proc_field(pid_t pid, std::string_view file_name, std::string_view label) {
  std::ifstream input(fmt::format("/proc/{}/{}", pid, file_name));
  uint64_t value = 0;
  for (std::string word; input >> word;) {
    if (word == label && input >> value) return value;
  }
  return std::nullopt;
}

}  // namespace

std::optional<ProcessUsage> read_process_usage(pid_t pid) {
  clockid_t clock = 0;
  timespec time{};
  if (clock_getcpuclockid(pid, &clock) != 0 || clock_gettime(clock, &time) != 0) return std::nullopt;
  return ProcessUsage{.cpu_time = std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec / 1000),
                      .peak_memory_bytes = read_proc_field(pid, "status", "VmHWM:").value_or(0) * 1024,
                      .written_bytes = read_proc_field(pid, "io", "write_bytes:")};
}

}  // namespace tideline::bench
