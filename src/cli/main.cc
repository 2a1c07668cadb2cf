#include <fmt/core.h>

#include <exception>

#include "cli/commands.h"
#include "config/table_reader.h"

namespace tideline {
namespace {

// CLI11 would only say that a subcommand is required.
void check_command_name(const CLI::App& app, const std::string& name) {
  std::vector<std::string> names;
  for (const CLI::App* command : app.get_subcommands({})) {
    if (command->check_name(name)) return;
    names.push_back(command->get_name());
  }
  if (!name.starts_with('-')) throw std::runtime_error(describe_unknown_name("command", name, names));
}

int run_program(int argc, char** argv) {
  CLI::App app("Tideline, a geo-replicated transactional key-value store", "tideline");
  app.set_version_flag("--version", "tideline " TIDELINE_VERSION);
  app.require_subcommand(1);
  add_server_commands(app);
  add_cluster_commands(app);
  add_data_commands(app);
  add_admin_commands(app);
  add_bench_command(app);
  add_chaos_command(app);
  add_network_commands(app);

  if (argc == 1) return app.exit(CLI::CallForHelp());
  check_command_name(app, argv[1]);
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
