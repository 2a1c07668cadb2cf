#include <fmt/core.h>

#include <exception>

#include "cli/commands.h"

namespace tideline {
namespace {

int run_program(int argc, char** argv) {
  CLI::App app("Tideline, a geo-replicated transactional key-value store", "tideline");
  app.set_version_flag("--version", "tideline " TIDELINE_VERSION);
  app.require_subcommand(1);
  add_cluster_commands(app);
  add_admin_commands(app);

  try {
    app.parse(argc, argv);
  } catch (const CLI::ParseError& error) {
    return app.exit(error);
  }
  return 0;
}

}  // namespace
}  // namespace tideline

int main(int argc, char** argv) {
  try {
    return tideline::run_program(argc, argv);
  } catch (const std::exception& error) {
    fmt::print(stderr, "tideline: {}\n", error.what());
    return 1;
  }
}
