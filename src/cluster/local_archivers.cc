#include "cluster/local_archivers.h"

#include <csignal>
#include <fstream>
#include <nlohmann/json.hpp>
#include <thread>

#include "cluster/cluster_processes.h"
#include "cluster/core_partition.h"
#include "config/files.h"

namespace tideline {
namespace {

std::filesystem::path get_flags_file(const ClusterDirectory& directory) {
  return directory.get_path() / "archiver-flags.json";
}

std::string get_archiver_name(const SiteConfig& site) { return "archiver-" + site.name; }

bool has_logged_start(const std::filesystem::path& log_file, std::streamoff offset) {
  std::ifstream log(log_file);
  log.seekg(std::max<std::streamoff>(offset, 0));
  for (std::string line; std::getline(log, line);) {
    if (line.find(" event=archiving ") != std::string::npos) return true;
  }
  return false;
}

}  // namespace

void configure_archivers(const ClusterDirectory& directory, const std::vector<std::string>& flags) {
  const std::filesystem::path file = get_flags_file(directory);
  const std::string text = nlohmann::json(flags).dump() + "\n";
  if (std::filesystem::exists(file) && read_file(file) == text) return;
  stop_archivers(directory);
  // The spools belong to the previous archive and its key.
  std::filesystem::remove_all(directory.get_path() / "spool");
  replace_file(file, text);
}

void start_archivers(const ClusterDirectory& directory, const ClusterConfig& config) {
  if (!std::filesystem::exists(get_flags_file(directory))) return;
  const auto flags =
      nlohmann::json::parse(read_file(get_flags_file(directory))).get<std::vector<std::string>>();
  const CorePartition cores(config.sites.size());
  for (const SiteConfig& site : config.sites) {
    const std::string name = get_archiver_name(site);
    if (Process::find_lock_holder(directory.get_pid_file(name))) continue;
    const ScopedAffinity affinity(cores.site_cores[config.get_site_id(site.name)]);
    std::vector<std::string> arguments = {"archiver", "--config", directory.get_config_file(), "--site",
                                          site.name,  "--spool",  "spool/" + site.name};
    arguments.insert(arguments.end(), flags.begin(), flags.end());
    const std::streamoff log_offset = std::ifstream(directory.get_log_file(name), std::ios::ate).tellg();
    Process::start_exclusively(directory.get_pid_file(name), directory.make_command(name, arguments));
    while (!has_logged_start(directory.get_log_file(name), log_offset)) {
      check_process_runs(directory, name);
      std::this_thread::sleep_for(std::chrono::milliseconds(10));
    }
  }
}

void stop_archivers(const ClusterDirectory& directory) {
  std::vector<std::string> names;
  for (const SiteConfig& site : make_default_sites()) names.push_back(get_archiver_name(site));
  stop_processes(directory, names, SIGTERM);
}

}  // namespace tideline
