// Background processes that any later process can find and signal. Functions throw std::system_error.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "base/file_descriptor.h"
#include "base/time.h"

namespace tideline {

struct Command {
  // The first is the path of the program.
  std::vector<std::string> arguments;
  std::filesystem::path working_directory;
  // Standard output and standard error are appended to it.
  std::filesystem::path log_file = "/dev/null";
};

// Starts a child in a new process group, with default signal handling. It inherits only `input`, if given, as
// its standard input. The caller reaps it.
pid_t spawn_command(const Command& command, const FileDescriptor* input = nullptr);

// Runs `command` to its end, and returns whether its exit status is 0.
bool run_command(const Command& command);

// Refers to one process, even after its pid is reused.
//
// A process holds a lock on its pid file until it exits. The pid in the file counts only while the lock is
// held, so a stale or copied file never leads to a signal.
class Process {
 public:
  // Starts nothing if a process holds `pid_file`. Returns once that file has the pid.
  static void start_exclusively(const std::filesystem::path& pid_file, const Command& command);
  static std::optional<Process> find_lock_holder(const std::filesystem::path& pid_file);

  pid_t get_pid() const { return pid_; }
  bool is_paused() const;
  // Does nothing if the process has exited.
  void send_signal(int signal_number) const;
  // Returns whether the process has exited, and reaps it if it is a child of the caller.
  bool wait_for_exit(Duration timeout) const;

 private:
  Process(pid_t pid, FileDescriptor pid_descriptor) : pid_(pid), pid_descriptor_(std::move(pid_descriptor)) {}

  pid_t pid_;
  FileDescriptor pid_descriptor_;
};

// Sends `signal_number` to all of `processes` and waits for them. One that outlasts `timeout` gets SIGKILL.
void terminate_processes(const std::vector<Process>& processes, int signal_number, Duration timeout);

}  // namespace tideline
