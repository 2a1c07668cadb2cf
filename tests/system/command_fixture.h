// A SystemTest that runs the commands of the tideline program.
#pragma once

#include "cluster/process.h"
#include "config/files.h"
#include "system/system_fixture.h"

namespace tideline {

inline auto is_success(const std::string& text = "") {
  return testing::AllOf(testing::StartsWith("success: "), testing::HasSubstr(text));
}
inline auto is_failure(const std::string& text) {
  return testing::AllOf(testing::StartsWith("failure: "), testing::HasSubstr(text));
}

class CommandTest : public SystemTest {
 protected:
  // Returns "success: " or "failure: ", and the output.
  std::string run_program(std::vector<std::string> arguments, const std::string& program = TIDELINE_PROGRAM) {
    const std::filesystem::path output_file = cluster_->get_directory() / "output";
    std::filesystem::remove(output_file);
    arguments.insert(arguments.begin(), program);
    const bool has_succeeded = run_command({arguments, cluster_->get_directory(), output_file});
    return (has_succeeded ? "success: " : "failure: ") + read_file(output_file);
  }

  std::string run_on_cluster(std::vector<std::string> arguments) {
    arguments.insert(arguments.end(), {"--dir", "."});
    return run_program(arguments);
  }
};

}  // namespace tideline
