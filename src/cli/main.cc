#include <cstdlib>
#include <exception>

#include "cli/command_line.h"
#include "cli/commands.h"
#include "cli/standard_streams.h"

namespace tideline {
namespace {

int run_program(int argc, char** argv) {
  CLI::App app("Tideline, a geo-replicated transactional key-value store", "tideline");
  app.set_version_flag("--version", "tideline " TIDELINE_VERSION);
  app.require_subcommand(1);
  add_server_commands(app, {.newest = kNewestClusterVersion + TIDELINE_ARTIFICIAL_VERSION_COUNT});
  add_cluster_commands(app);
  add_data_commands(app);
  add_execute_command(app);
  add_snapshot_commands(app);
  add_import_command(app);
  add_deletion_commands(app);
  add_retention_commands(app);
  add_feed_command(app);
  add_diagnostics_commands(app);
  add_admin_commands(app);
  add_topology_commands(app);
  add_placement_commands(app);
  add_split_command(app);
  add_backup_commands(app);
  add_restore_command(app);
  add_archive_commands(app);
  add_bench_command(app);
  add_chaos_command(app);
  add_emulator_command(app);
  add_certificates_command(app);

  const int exit_status = run_command_line(app, {argv + 1, argv + argc});
  if (exit_status == 0) flush_standard_output();
  return exit_status;
}

}  // namespace
}  // namespace tideline

int main(int argc, char** argv) {
  // gRPC's default resolver waits for DNS even if /etc/hosts has the name. This one calls getaddrinfo.
  setenv("GRPC_DNS_RESOLVER", "native", /*replace=*/0);
  try {
    tideline::reserve_standard_descriptors();
    return tideline::run_program(argc, argv);
  } catch (const std::exception& error) {
    tideline::print_error(error.what());
    return 1;
  }
}
