// A fixture for tests that run the tideline program.
#pragma once

#include <gmock/gmock.h>
#include <sys/wait.h>

#include "cluster/local_cluster.h"
#include "cluster/process.h"
#include "cluster/temporary_directory.h"
#include "config/files.h"

namespace tideline {

class ProgramFixture : public testing::Test {
 protected:
  ~ProgramFixture() override { run_program({"cluster", "down", "--force", "--dir", cluster_directory_}); }

  // Returns "exit STATUS: OUTPUT", with both standard output and standard error.
  std::string run_program(std::vector<std::string> arguments) const {
    const std::filesystem::path output_file = scratch_.get_path() / "output";
    std::filesystem::remove(output_file);
    arguments.insert(arguments.begin(), TIDELINE_PROGRAM);
    int status = 0;
    waitpid(spawn_command({arguments, scratch_.get_path(), output_file}), &status, 0);
    return "exit " + std::to_string(WIFEXITED(status) ? WEXITSTATUS(status) : -1) + ": " +
           read_file(output_file);
  }

  std::string run_on_cluster(std::vector<std::string> arguments) const {
    arguments.insert(arguments.end(), {"--dir", cluster_directory_});
    return run_program(std::move(arguments));
  }

  static auto is_success(const std::string& expected_output = "") {
    return testing::AllOf(testing::StartsWith("exit 0:"), testing::HasSubstr(expected_output));
  }

  static auto is_failure(const std::string& expected_output) {
    return testing::AllOf(testing::ContainsRegex("^exit [1-9]"), testing::HasSubstr(expected_output));
  }

  const TemporaryClusterDirectory scratch_{TIDELINE_PROGRAM};
  // Longer than the path of a Unix socket may be, and with characters that are special to a shell.
  const std::filesystem::path cluster_directory_ =
      scratch_.get_path() / ("a 'b' $c " + std::string(110, 'd'));
};

}  // namespace tideline
