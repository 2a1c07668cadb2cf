#include <fmt/format.h>
#include <openssl/crypto.h>

#include <cstdlib>
#include <exception>

#include "cli/commands.h"
#include "config/unknown_name.h"

namespace tideline {
namespace {

// Throws if the parsed command lacks its subcommand. CLI11 would name neither the mistake nor the choices.
void check_subcommand(const CLI::App& app) {
  const CLI::App* command = &app;
  while (!command->get_subcommands().empty()) command = command->get_subcommands()[0];
  if (command->get_require_subcommand_min() == 0) return;
  std::vector<std::string> names;
  for (const CLI::App* subcommand : command->get_subcommands({})) {
    const bool is_hidden = subcommand->get_group().empty();
    if (!is_hidden) names.push_back(subcommand->get_name());
  }
  const std::vector<std::string> arguments = app.remaining(/*recurse=*/true);
  if (!arguments.empty() && !arguments[0].starts_with('-')) {
    throw std::runtime_error(describe_unknown_name("command", arguments[0], names));
  }
  throw std::runtime_error(
      fmt::format("expected a command ({}); --help describes them", fmt::join(names, ", ")));
}

// A usage error has exit status 1, like every other error. CLI11's own statuses are 100 and above.
std::runtime_error make_usage_error(const CLI::ParseError& error) {
  return std::runtime_error(fmt::format("{}; --help describes the arguments", error.what()));
}

int run_program(int argc, char** argv) {
  CLI::App app("Tideline, a geo-replicated transactional key-value store", "tideline");
  app.set_version_flag("--version", "tideline " TIDELINE_VERSION);
  app.require_subcommand(1);
  add_server_commands(app);
  add_cluster_commands(app);
  add_data_commands(app);
  add_execute_command(app);
  add_snapshot_commands(app);
  add_admin_commands(app);
  add_bench_command(app);
  add_chaos_command(app);
  add_emulator_command(app);
  add_certificates_command(app);

  try {
    app.parse(argc, argv);
  } catch (const CLI::RequiredError& error) {
    check_subcommand(app);
    throw make_usage_error(error);
  } catch (const CLI::Success& request) {
    return app.exit(request);
  } catch (const CLI::RuntimeError& exit_status) {
    return exit_status.get_exit_code();
  } catch (const CLI::ParseError& error) {
    throw make_usage_error(error);
  }
  return 0;
}

}  // namespace
}  // namespace tideline

int main(int argc, char** argv) {
  // gRPC's default resolver waits for DNS even if /etc/hosts has the name. This one calls getaddrinfo.
  setenv("GRPC_DNS_RESOLVER", "native", /*replace=*/0);
  // gRPC's threads can still be opening a TLS connection when main returns. OpenSSL's exit handler would free
  // the locks that they use, and a command that has succeeded would end with SIGSEGV.
  OPENSSL_init_crypto(OPENSSL_INIT_NO_ATEXIT, /*settings=*/nullptr);
  try {
    return tideline::run_program(argc, argv);
  } catch (const std::exception& error) {
    fmt::print(stderr, "tideline: {}\n", error.what());
    return 1;
  }
}
