// `tideline emulator`.
#include <csignal>
#include <memory>

#include "base/throw_on_error.h"
#include "cli/commands.h"
#include "config/files.h"
#include "emulator/emulator.h"

namespace tideline {
namespace {

void run_emulator(const std::string& options_file) {
  EmulatorOptions options = get_value_or_throw(parse_emulator_options(read_file(options_file)));
  // The emulator's threads inherit the mask, so only sigwait receives these signals.
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGINT);
  sigaddset(&signals, SIGTERM);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  const std::unique_ptr<Emulator> emulator =
      get_value_or_throw(Emulator::create_emulator(std::move(options)));
  int received_signal = 0;
  sigwait(&signals, &received_signal);
}

}  // namespace

void add_emulator_command(CLI::App& app) {
  const auto options_file = std::make_shared<std::string>();
  CLI::App* command =
      app.add_subcommand("emulator", "Run the link emulator between the nodes on this machine");
  command->add_option("--config", *options_file, "JSON file with the nodes, base rules and control socket")
      ->required();
  command->callback([options_file] { run_emulator(*options_file); });
}

}  // namespace tideline
