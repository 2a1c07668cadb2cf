#include "cli/command_line.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>

#include "cli/shell_quoting.h"
#include "config/unknown_name.h"

namespace tideline {
namespace {

// The arguments whose empty value is a value like any other, or is left for the node to refuse.
constexpr std::array<std::string_view, 6> kEmptiableArguments = {"PARTITION", "START",    "ITEM",
                                                                 "VALUE",     "--prefix", "--title"};

// CLI11 reads an empty number as 0, and most commands would take an empty name or path for their default.
void refuse_empty_values(CLI::App& command) {
  for (CLI::Option* option : command.get_options()) {
    if (std::ranges::count(kEmptiableArguments, option->get_name()) == 0)
      option->check([](const std::string& value) { return value.empty() ? "the value is empty" : ""; });
  }
  for (CLI::App* subcommand : command.get_subcommands({})) refuse_empty_values(*subcommand);
}

// Returns the option that `argument` names as --NAME or --NAME=VALUE, or null.
const CLI::Option* find_option(const CLI::App* command, const std::string& argument) {
  if (!argument.starts_with("--")) return nullptr;
  const CLI::Option* option = command->get_option_no_throw(argument.substr(0, argument.find('=')));
  return option == nullptr && command->get_fallthrough() ? find_option(command->get_parent(), argument)
                                                         : option;
}

// Returns `arguments` as CLI11 must get them, and throws for those that it would misread. It takes the next
// argument for the value of "--NAME=", an option for the value of the preceding one, "-hold" for "-h", and
// "++" for the end of a command.
std::vector<std::string> normalize_arguments(const CLI::App& app, const std::vector<std::string>& arguments) {
  std::vector<std::string> normalized;
  const CLI::App* command = &app;
  auto next = arguments.begin();
  while (next != arguments.end() && *next != "--") {
    const std::string& argument = *next++;
    normalized.push_back(argument);
    if (argument == "++" || (argument.starts_with("-h") && argument != "-h")) {
      throw CLI::ValidationError(
          fmt::format("{} is no option; to pass it as a value, put -- before it", quote_argument(argument)));
    }
    const auto subcommands = command->get_subcommands(
        [&](const CLI::App* subcommand) { return !argument.empty() && subcommand->get_name() == argument; });
    if (!subcommands.empty()) command = subcommands[0];
    const CLI::Option* const option = find_option(command, argument);
    if (option == nullptr) continue;
    const bool takes_value = option->get_items_expected_max() > 0;
    const size_t separator_index = argument.find('=');
    if (separator_index == argument.size() - 1) {
      if (!takes_value) throw CLI::ValidationError(option->get_name(), "the value is empty");
      normalized.back().pop_back();
      normalized.emplace_back();
    } else if (separator_index == std::string::npos && takes_value && next != arguments.end()) {
      const bool starts_positionals =
          *next == "--" && next + 1 != arguments.end() && find_option(command, next[1]) == nullptr;
      if (starts_positionals || find_option(command, *next) != nullptr) {
        throw CLI::ValidationError(
            argument, fmt::format("the value is missing before {0}; if that is the value, write {1}={0}",
                                  quote_argument(*next), argument));
      }
      normalized.push_back(*next++);
    }
  }
  normalized.insert(normalized.end(), next, arguments.end());
  return normalized;
}

// Returns `app`, its parsed subcommand, and so on.
std::vector<const CLI::App*> list_parsed_commands(const CLI::App& app) {
  std::vector<const CLI::App*> commands = {&app};
  while (!commands.back()->get_subcommands().empty())
    commands.push_back(commands.back()->get_subcommands()[0]);
  return commands;
}

// Throws if -h, --help or --version may be the value of a positional argument, as in `put P memo "$TEXT"`.
// Exit status 0 would then report work that was not done.
void check_help_request(const CLI::App& app, size_t argument_count) {
  const std::vector<const CLI::App*> commands = list_parsed_commands(app);
  const auto required_positionals = commands.back()->get_options(
      [](const CLI::Option* option) { return option->get_positional() && option->get_required(); });
  // The names of the subcommands, and the flag.
  if (required_positionals.empty() || argument_count == commands.size()) return;
  throw std::runtime_error(
      fmt::format("{} was not run; to pass a value that starts with a dash, put -- before it",
                  commands.back()->get_name()));
}

// Throws if the parsed command lacks its subcommand. CLI11 would name neither the mistake nor the choices.
void check_subcommand(const CLI::App& app) {
  const CLI::App* command = list_parsed_commands(app).back();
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

}  // namespace

int run_command_line(CLI::App& app, const std::vector<std::string>& arguments) {
  refuse_empty_values(app);
  try {
    std::vector<std::string> normalized = normalize_arguments(app, arguments);
    // CLI11 takes the arguments from the back.
    std::ranges::reverse(normalized);
    app.parse(std::move(normalized));
  } catch (const CLI::RequiredError& error) {
    check_subcommand(app);
    throw make_usage_error(error);
  } catch (const CLI::Success& request) {
    app.exit(request);
    check_help_request(app, arguments.size());
  } catch (const CLI::RuntimeError& exit_status) {
    return exit_status.get_exit_code();
  } catch (const CLI::ParseError& error) {
    throw make_usage_error(error);
  }
  return 0;
}

}  // namespace tideline
