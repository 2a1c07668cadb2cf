// The files of a local cluster:
//
//   local-cluster     marks the directory, with the version of this layout
//   cluster.toml      the cluster file, with relative paths so that the directory can be moved
//   data/NODE/        data directories
//   saved/NODE/       copies of them
//   logs/NAME.log     the output of each node and of the emulator
//   run/              pid files, the emulator's options and socket, and a symbolic link to the program
//   tls/              certificates
//   spool/SITE/       the spool of each archiver; archiver-flags.json names their archive
#pragma once

#include <filesystem>
#include <string>

#include "base/file_descriptor.h"
#include "cluster/local_cluster.h"
#include "cluster/process.h"

namespace tideline {

class ClusterDirectory {
 public:
  using DataWriter = std::function<void(const ClusterConfig&)>;

  static constexpr char kEmulatorName[] = "emulator";
  // Relative to the directory, which is the working directory of every process.
  static constexpr char kControlSocket[] = "run/emulator.sock";

  explicit ClusterDirectory(const std::filesystem::path& path);

  const std::filesystem::path& get_path() const { return path_; }
  std::filesystem::path get_config_file() const { return path_ / "cluster.toml"; }
  std::filesystem::path get_emulator_file() const { return path_ / "run/emulator.json"; }
  std::filesystem::path get_pid_file(const std::string& name) const {
    return path_ / "run" / (name + ".pid");
  }
  std::filesystem::path get_log_file(const std::string& name) const {
    return path_ / "logs" / (name + ".log");
  }
  std::filesystem::path get_saved_disk(const std::string& name) const { return path_ / "saved" / name; }

  // Throws unless the directory holds a cluster.
  void check_cluster_exists() const;
  // Excludes other starts and stops of the whole cluster until the result is destroyed.
  FileDescriptor acquire_lock() const;
  // Creates the cluster unless it exists, and records options.program. Returns the lock.
  FileDescriptor prepare_cluster(const LocalClusterOptions& options) const;
  // Creates a cluster whose data directories `write_data` fills. The directory must be absent or empty, and
  // is so again after a failure.
  void create_with_data(const LocalClusterOptions& options, const DataWriter& write_data) const;

  void write_config(ClusterConfig config) const;
  // Returns a command that runs the recorded program, and writes to the log of `name`.
  Command make_command(const std::string& name, std::vector<std::string> arguments) const;
  // Returns the last lines of the log of `name`.
  std::string read_log_tail(const std::string& name) const;

 private:
  void create_cluster(const LocalClusterOptions& options, const DataWriter& write_data) const;
  void run_init(const ClusterConfig& config) const;

  std::filesystem::path path_;
};

}  // namespace tideline
