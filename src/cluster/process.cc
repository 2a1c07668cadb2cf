#include "cluster/process.h"

#include <fmt/core.h>
#include <poll.h>
#include <spawn.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <csignal>
#include <fstream>
#include <thread>

namespace tideline {
namespace {

constexpr Duration kKillTimeout = std::chrono::seconds(60);

// The shell receives the locked pid file as its standard input. It keeps that open as descriptor 3, writes
// its own pid, and becomes the program, so the file is complete even if the parent dies meanwhile.
constexpr char kLaunchScript[] = R"(exec 3<&0 </dev/null; echo $$ >&3; exec "$@")";

bool is_locked(const FileDescriptor& file) {
  struct flock lock = {.l_type = F_WRLCK};
  return fcntl(file.get_descriptor(), F_OFD_GETLK, &lock) == 0 && lock.l_type != F_UNLCK;
}

// Returns 0 while the file is incomplete.
pid_t read_pid(const FileDescriptor& file) {
  char text[16] = {};
  const ssize_t size = pread(file.get_descriptor(), text, sizeof(text) - 1, 0);
  return size > 0 && text[size - 1] == '\n' ? std::atoi(text) : 0;
}

void spawn_lock_holder(const std::filesystem::path& pid_file, const Command& command) {
  // The stale pid is erased before the file is locked, under a lock that only starters take.
  const FileDescriptor file(pid_file, O_RDWR | O_CREAT);
  const FileDescriptor start_lock(pid_file, O_RDONLY);
  start_lock.lock_exclusively();
  if (is_locked(file)) return;
  struct flock lock = {.l_type = F_WRLCK};
  if (ftruncate(file.get_descriptor(), 0) != 0 || fcntl(file.get_descriptor(), F_OFD_SETLK, &lock) != 0) {
    throw std::system_error(errno, std::generic_category(), "cannot lock " + pid_file.string());
  }
  Command launcher = command;
  launcher.arguments.insert(launcher.arguments.begin(), {"/bin/sh", "-c", kLaunchScript, "sh"});
  spawn_command(launcher, &file);
}

}  // namespace

pid_t spawn_command(const Command& command, const FileDescriptor* input) {
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  if (input != nullptr) {
    posix_spawn_file_actions_adddup2(&actions, input->get_descriptor(), STDIN_FILENO);
  } else {
    posix_spawn_file_actions_addopen(&actions, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  }
  posix_spawn_file_actions_addopen(&actions, STDOUT_FILENO, command.log_file.c_str(),
                                   O_WRONLY | O_CREAT | O_APPEND, 0644);
  posix_spawn_file_actions_adddup2(&actions, STDOUT_FILENO, STDERR_FILENO);
  posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + 1);
  posix_spawn_file_actions_addchdir_np(&actions, command.working_directory.c_str());

  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  sigset_t signals;
  sigemptyset(&signals);
  posix_spawnattr_setsigmask(&attributes, &signals);
  sigfillset(&signals);
  posix_spawnattr_setsigdefault(&attributes, &signals);
  // Not a new session: Linux's autogroup scheduling gives each session an equal share of the processors, so
  // the caller's clients would all together get the share of one server.
  posix_spawnattr_setflags(&attributes,
                           POSIX_SPAWN_SETPGROUP | POSIX_SPAWN_SETSIGMASK | POSIX_SPAWN_SETSIGDEF);

  std::vector<char*> arguments;
  for (const std::string& argument : command.arguments)
    arguments.push_back(const_cast<char*>(argument.c_str()));
  arguments.push_back(nullptr);
  pid_t pid = 0;
  const int error = posix_spawn(&pid, arguments[0], &actions, &attributes, arguments.data(), environ);
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&actions);
  if (error != 0)
    throw std::system_error(error, std::generic_category(), "cannot run " + command.arguments[0]);
  return pid;
}

bool run_command(const Command& command) {
  const pid_t pid = spawn_command(command);
  int status = 0;
  return TEMP_FAILURE_RETRY(waitpid(pid, &status, 0)) == pid && status == 0;
}

void Process::start_exclusively(const std::filesystem::path& pid_file, const Command& command) {
  spawn_lock_holder(pid_file, command);
  // This waits for the pid. A rename cannot publish the file instead, because the lock belongs to its inode.
  find_lock_holder(pid_file);
}

std::optional<Process> Process::find_lock_holder(const std::filesystem::path& pid_file) {
  const FileDescriptor file(open(pid_file.c_str(), O_RDONLY | O_CLOEXEC));
  const auto deadline = std::chrono::steady_clock::now() + kKillTimeout;
  while (is_locked(file)) {
    const pid_t pid = read_pid(file);
    FileDescriptor pid_descriptor(pid > 0 ? static_cast<int>(syscall(SYS_pidfd_open, pid, 0)) : -1);
    if (pid_descriptor.is_open() && is_locked(file) && read_pid(file) == pid) {
      return Process(pid, std::move(pid_descriptor));
    }
    if (std::chrono::steady_clock::now() > deadline) {
      throw std::runtime_error(
          fmt::format("{} is locked by a process that cannot be found", pid_file.string()));
    }
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
  }
  return std::nullopt;
}

bool Process::is_paused() const {
  std::string line;
  std::getline(std::ifstream(fmt::format("/proc/{}/stat", pid_)), line);
  // The state follows the program's name, which is in parentheses.
  const size_t name_end = line.rfind(')');
  return name_end != std::string::npos && line.substr(name_end).starts_with(") T");
}

void Process::send_signal(int signal_number) const {
  if (syscall(SYS_pidfd_send_signal, pid_descriptor_.get_descriptor(), signal_number, nullptr, 0) == 0 ||
      errno == ESRCH)
    return;
  throw std::system_error(errno, std::generic_category(), fmt::format("cannot signal process {}", pid_));
}

bool Process::wait_for_exit(Duration timeout) const {
  pollfd request = {.fd = pid_descriptor_.get_descriptor(), .events = POLLIN};
  const auto milliseconds = std::chrono::ceil<std::chrono::milliseconds>(timeout).count();
  if (TEMP_FAILURE_RETRY(poll(&request, 1, static_cast<int>(milliseconds))) <= 0) return false;
  siginfo_t information;
  waitid(P_PIDFD, pid_descriptor_.get_descriptor(), &information, WEXITED | WNOHANG);
  return true;
}

void terminate_processes(const std::vector<Process>& processes, int signal_number, Duration timeout) {
  for (const Process& process : processes) process.send_signal(signal_number);
  for (const Process& process : processes) process.send_signal(SIGCONT);
  for (const Process& process : processes) {
    if (process.wait_for_exit(timeout)) continue;
    process.send_signal(SIGKILL);
    if (!process.wait_for_exit(kKillTimeout)) {
      throw std::runtime_error(fmt::format("process {} does not exit after SIGKILL", process.get_pid()));
    }
  }
}

}  // namespace tideline
