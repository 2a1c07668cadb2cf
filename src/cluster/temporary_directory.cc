#include "cluster/temporary_directory.h"

#include <sys/wait.h>

#include <csignal>

#include "cluster/process.h"

namespace tideline {
namespace {

// The watchdog ignores the signals with which a supervisor ends a whole tree of processes.
constexpr char kWatchdogScript[] =
    R"(trap '' INT TERM HUP; read -r line; "$0" cluster down --force --dir "$1"; rm -rf -- "$1")";

}  // namespace

TemporaryClusterDirectory::TemporaryClusterDirectory(const std::filesystem::path& program) {
  const std::filesystem::path program_path = std::filesystem::canonical(program);
  int pipe_ends[2];
  if (pipe2(pipe_ends, O_CLOEXEC) != 0) throw std::system_error(errno, std::generic_category(), "pipe2");
  const FileDescriptor pipe_reader(pipe_ends[0]);
  pipe_writer_ = FileDescriptor(pipe_ends[1]);

  std::string name = std::filesystem::absolute(std::filesystem::temp_directory_path()) / "tideline-XXXXXX";
  if (mkdtemp(name.data()) == nullptr)
    throw std::system_error(errno, std::generic_category(), "cannot create " + name);
  path_ = name;
  watchdog_pid_ = spawn_command({{"/bin/sh", "-c", kWatchdogScript, program_path, path_}, "/"}, &pipe_reader);
}

TemporaryClusterDirectory::~TemporaryClusterDirectory() {
  std::error_code ignored_error;
  std::filesystem::remove_all(path_, ignored_error);
  kill(watchdog_pid_, SIGKILL);
  TEMP_FAILURE_RETRY(waitpid(watchdog_pid_, nullptr, 0));
}

}  // namespace tideline
