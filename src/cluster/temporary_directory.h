#pragma once

#include <filesystem>

#include "base/file_descriptor.h"

namespace tideline {

// The directory of a temporary cluster, under TMPDIR, which the destructor deletes.
//
// A watchdog process reads a pipe that only this process can write. If this process ends without running the
// destructor, even by SIGKILL, the watchdog kills the cluster's processes and deletes the directory.
class TemporaryClusterDirectory {
 public:
  // `program` is the tideline program.
  explicit TemporaryClusterDirectory(const std::filesystem::path& program);
  TemporaryClusterDirectory(const TemporaryClusterDirectory&) = delete;
  ~TemporaryClusterDirectory();

  const std::filesystem::path& get_path() const { return path_; }

 private:
  std::filesystem::path path_;
  FileDescriptor pipe_writer_;
  pid_t watchdog_pid_ = 0;
};

}  // namespace tideline
