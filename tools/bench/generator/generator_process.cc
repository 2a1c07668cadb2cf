#include "bench/generator/generator_process.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>
#include <sys/mman.h>
#include <sys/wait.h>

#include <csignal>
#include <thread>

#include "bench/output_file.h"
#include "cluster/process.h"
#include "config/files.h"

namespace tideline::bench {

MemoryFile::MemoryFile() : descriptor_(memfd_create("tideline-bench", MFD_CLOEXEC)) {
  if (!descriptor_.is_open()) throw fmt::system_error(errno, "memfd_create");
}

std::filesystem::path MemoryFile::get_path() const {
  return fmt::format("/proc/{}/fd/{}", getpid(), descriptor_.get_descriptor());
}

void append_progress(const std::filesystem::path& file, const Progress& progress) {
  std::ofstream(file, std::ios::binary | std::ios::app) << encode(progress);
}

GeneratorProcess::GeneratorProcess(const Launch& launch, SiteId site, uint32_t generator_index)
    : name_(fmt::format("generator {} of {}", generator_index, launch.config.sites[site].name)),
      progress_input_(progress_file_.get_path(), std::ios::binary) {
  write_file(workload_file_.get_path(), launch.plan.workload_source);
  pid_ = spawn_command(
      {make_arguments(launch, site, generator_index), std::filesystem::current_path(), log_file_.get_path()});
}

GeneratorProcess::~GeneratorProcess() {
  if (!pid_) return;
  kill(*pid_, SIGKILL);
  waitpid(*pid_, nullptr, 0);
}

std::vector<std::string> GeneratorProcess::make_arguments(const Launch& launch, SiteId site,
                                                          uint32_t generator_index) const {
  const RunPlan& plan = launch.plan;
  std::vector<std::string> arguments = {launch.program, "bench", "generate", workload_file_.get_path()};
  // The parent has loaded or checked the accounts.
  arguments.emplace_back("--overwrite-accounts");
  const auto add_flag = [&](const char* name, const auto& value) {
    arguments.insert(arguments.end(), {name, fmt::to_string(value)});
  };
  add_flag("--name", plan.workload_name);
  add_flag("--config", launch.config_file.string());
  if (!launch.config.tls_directory.empty()) add_flag("--tls-dir", launch.config.tls_directory.string());
  if (plan.connections_per_site > 0) add_flag("--connections-per-site", plan.connections_per_site);
  add_flag("--accounts", plan.account_count);
  add_flag("--rate", plan.rate);
  add_flag("--duration", plan.duration_ms / 1000.0);
  add_flag("--warm-up", plan.warm_up_ms / 1000.0);
  add_flag("--timeout", plan.timeout_ms / 1000.0);
  add_flag("--seed", plan.seed);
  add_flag("--request-ids", plan.has_random_request_ids ? "random" : "uuidv7");
  add_flag("--start-time", static_cast<double>(plan.start_unix_ms) / 1000);
  add_flag("--generators-per-site", plan.generators_per_site);
  if (plan.fault.kind != FaultKind::kNone) add_flag("--fault", get_fault_name(plan.fault.kind));
  if (is_shard_fault(plan.fault.kind)) add_flag("--fault-shard", plan.fault.shard);
  if (is_site_fault(plan.fault.kind)) add_flag("--fault-site", launch.config.sites[plan.fault.site].name);
  if (plan.fault.duration_ms > 0) add_flag("--fault-duration", plan.fault.duration_ms / 1000.0);
  add_flag("--site", launch.config.sites[site].name);
  add_flag("--index", generator_index);
  add_flag("--output", result_file_.get_path().string());
  add_flag("--progress-file", progress_file_.get_path().string());
  return arguments;
}

void GeneratorProcess::check_exit_status(int flags) {
  int status = 0;
  if (!pid_ || TEMP_FAILURE_RETRY(waitpid(*pid_, &status, flags)) == 0) return;
  pid_.reset();
  if (status == 0) return;
  const std::string cause =
      WIFSIGNALED(status) ? fmt::format("ended by signal {}", WTERMSIG(status)) : "failed";
  std::string output = read_file(log_file_.get_path());
  absl::StripAsciiWhitespace(&output);
  throw std::runtime_error(fmt::format("{} {}: {}", name_, cause, output));
}

Progress GeneratorProcess::read_progress() {
  while (true) {
    check_exit_status(WNOHANG);
    unread_progress_.append(std::istreambuf_iterator<char>(progress_input_), {});
    Decoder decoder(unread_progress_);
    if (Progress progress; decoder.read(progress)) {
      unread_progress_ = std::string(decoder.get_remainder());
      return progress;
    }
    if (!pid_) throw std::runtime_error(name_ + " ended before the run did");
    std::this_thread::sleep_for(std::chrono::milliseconds(50));
  }
}

std::filesystem::path GeneratorProcess::wait_for_result() {
  check_exit_status(0);
  return result_file_.get_path();
}

}  // namespace tideline::bench
