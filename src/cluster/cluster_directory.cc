#include "cluster/cluster_directory.h"

#include <fmt/format.h>

#include <deque>
#include <fstream>

#include "admin/cluster_certificates.h"
#include "cluster/local_config.h"
#include "cluster/ports.h"
#include "config/files.h"

namespace tideline {
namespace {

namespace fs = std::filesystem;

constexpr char kMarkerFile[] = "local-cluster";
constexpr char kMarkerText[] = "Tideline local cluster, layout version 1\n";
constexpr char kProgramLink[] = "run/program";
constexpr char kStagingDirectory[] = "run/new";
constexpr size_t kLogTailLineCount = 5;

}  // namespace

ClusterDirectory::ClusterDirectory(const fs::path& path) {
  if (path.empty()) throw std::runtime_error("the path of the cluster directory is empty");
  path_ = fs::weakly_canonical(fs::absolute(path));
  if (!path_.has_filename()) path_ = path_.parent_path();
}

void ClusterDirectory::check_cluster_exists() const {
  if (!fs::exists(path_ / kMarkerFile)) {
    throw std::runtime_error(
        fmt::format("{} holds no local cluster; `tideline cluster up` creates one", path_.string()));
  }
  if (read_file(path_ / kMarkerFile) != kMarkerText) {
    throw std::runtime_error(fmt::format("{} has an unknown layout version", (path_ / kMarkerFile).string()));
  }
}

FileDescriptor ClusterDirectory::acquire_lock() const {
  FileDescriptor lock(path_, O_RDONLY | O_DIRECTORY);
  lock.lock_exclusively();
  return lock;
}

FileDescriptor ClusterDirectory::prepare_cluster(const LocalClusterOptions& options) const {
  const fs::path program = fs::canonical(options.program);
  // Invalid options must not leave a directory behind.
  if (!fs::exists(path_ / kMarkerFile)) make_local_config(path_, options);
  if (!fs::exists(path_)) fs::create_directories(path_);
  FileDescriptor lock = acquire_lock();
  if (!fs::exists(path_ / kMarkerFile)) {
    if (!fs::is_empty(path_))
      throw std::runtime_error(fmt::format("{} is not empty and holds no local cluster", path_.string()));
    replace_file(path_ / kMarkerFile, kMarkerText);
  }
  check_cluster_exists();
  fs::create_directory(path_ / "run");
  fs::create_directory(path_ / "logs");
  fs::remove(path_ / kProgramLink);
  fs::create_symlink(program, path_ / kProgramLink);
  if (!fs::exists(get_config_file()))
    create_cluster(options, [this](const ClusterConfig& config) { run_init(config); });
  return lock;
}

void ClusterDirectory::create_with_data(const LocalClusterOptions& options,
                                        const DataWriter& write_data) const {
  const bool is_new_directory = fs::create_directories(path_);
  const FileDescriptor lock = acquire_lock();
  if (!fs::is_empty(path_))
    throw std::runtime_error(fmt::format("{} is not empty. A restore never overwrites data", path_.string()));
  try {
    create_cluster(options, write_data);
  } catch (const std::exception&) {
    fs::remove_all(is_new_directory ? path_ : path_ / "run");
    throw;
  }
  // It comes last, or `cluster up` would complete an interrupted restore as an empty cluster.
  replace_file(path_ / kMarkerFile, kMarkerText);
}

// The data directories are initialized under other names, and the cluster file appears last. So an
// interrupted creation can be repeated, and existing data is never deleted.
void ClusterDirectory::create_cluster(const LocalClusterOptions& options,
                                      const DataWriter& write_data) const {
  if (fs::exists(path_ / "data")) {
    throw std::runtime_error(
        fmt::format("{} has data, but {} is missing", path_.string(), get_config_file().string()));
  }
  const ClusterDirectory staging(path_ / kStagingDirectory);
  fs::remove_all(staging.path_);
  fs::create_directories(staging.path_ / "data");
  ClusterConfig config = make_local_config(staging.path_, options);
  assign_free_ports(config);
  staging.write_config(config);
  write_data(config);
  if (!config.tls_directory.empty()) create_cluster_certificates(config, path_ / "tls");
  fs::rename(staging.path_ / "data", path_ / "data");
  fs::rename(staging.get_config_file(), get_config_file());
  fs::remove(staging.path_);
  fsync(FileDescriptor(path_, O_RDONLY).get_descriptor());
}

void ClusterDirectory::run_init(const ClusterConfig& config) const {
  std::vector<std::string> arguments = {"init", "--config",
                                        ClusterDirectory(path_ / kStagingDirectory).get_config_file()};
  for (const NodeConfig& node : config.nodes) arguments.insert(arguments.end(), {"--node", node.name});
  if (!run_command(make_command("init", arguments))) {
    throw std::runtime_error("cannot initialize the data directories:\n" + read_log_tail("init"));
  }
}

void ClusterDirectory::write_config(ClusterConfig config) const {
  for (NodeConfig& node : config.nodes) node.data_directory = node.data_directory.lexically_proximate(path_);
  if (!config.tls_directory.empty()) config.tls_directory = config.tls_directory.lexically_proximate(path_);
  replace_file(get_config_file(), format_cluster_config(config));
}

Command ClusterDirectory::make_command(const std::string& name, std::vector<std::string> arguments) const {
  arguments.insert(arguments.begin(), fs::read_symlink(path_ / kProgramLink));
  return {std::move(arguments), path_, get_log_file(name)};
}

std::string ClusterDirectory::read_log_tail(const std::string& name) const {
  std::ifstream log(get_log_file(name));
  std::deque<std::string> lines;
  for (std::string line; std::getline(log, line);) {
    lines.push_back("  " + line);
    if (lines.size() > kLogTailLineCount) lines.pop_front();
  }
  return fmt::format("{}", fmt::join(lines, "\n"));
}

}  // namespace tideline
