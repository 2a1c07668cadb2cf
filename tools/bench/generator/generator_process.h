// A load generator that runs as a child process, through the command `tideline bench generate`.
#pragma once

#include <sys/types.h>

#include <fstream>
#include <optional>

#include "base/file_descriptor.h"
#include "bench/generator/measurements.h"
#include "bench/run_plan.h"

namespace tideline::bench {

// A file in memory that other processes of this user can open. It vanishes with this process.
class MemoryFile {
 public:
  MemoryFile();
  std::filesystem::path get_path() const;

 private:
  FileDescriptor descriptor_;
};

// Called in the child: appends `progress` for GeneratorProcess::read_progress.
void append_progress(const std::filesystem::path& file, const Progress& progress);

// The child is killed when this object is destroyed or the thread that created it ends.
class GeneratorProcess {
 public:
  struct Launch {
    std::filesystem::path program;
    std::filesystem::path config_file;
    const ClusterConfig& config;
    const RunPlan& plan;
  };

  GeneratorProcess(const Launch& launch, SiteId site, uint32_t generator_index);
  GeneratorProcess(const GeneratorProcess&) = delete;
  ~GeneratorProcess();

  // These two block, and throw std::runtime_error with the child's output if it fails.
  // Returns the next second's progress.
  Progress read_progress();
  // Returns the path of the GeneratorResult, which lasts as long as this object.
  std::filesystem::path wait_for_result();

 private:
  std::vector<std::string> make_arguments(const Launch& launch, SiteId site, uint32_t generator_index) const;
  // `flags` are those of waitpid.
  void check_exit_status(int flags);

  std::string name_;
  MemoryFile workload_file_;
  MemoryFile log_file_;
  MemoryFile progress_file_;
  MemoryFile result_file_;
  std::ifstream progress_input_;
  std::string unread_progress_;
  // None once the child is reaped.
  std::optional<pid_t> pid_;
};

}  // namespace tideline::bench
