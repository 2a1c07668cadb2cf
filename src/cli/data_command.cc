#include "cli/data_command.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_replace.h>
#include <absl/time/time.h>
#include <fmt/core.h>
#include <unistd.h>

#include <csignal>

#include "admin/cluster_certificates.h"
#include "cli/shell_quoting.h"
#include "cli/standard_streams.h"
#include "cli/unit_flags.h"
#include "client/denial.h"

namespace tideline {
namespace {

using client::Client;
using client::Outcome;
using client::Result;

// Makes a signal that ends the process report an unknown outcome, with `hint`. Otherwise the user would not
// learn a generated id, and could only repeat the command under a new one.
void install_interrupt_handler(const std::string& hint) {
  // It is never destroyed, because a signal can arrive while the process exits.
  static std::string& message = *new std::string;
  message = fmt::format("tideline: unknown: the command was interrupted; {}\n", hint);
  const auto handle_signal = [](int /*signal_number*/) {
    [[maybe_unused]] const ssize_t written_bytes = write(STDERR_FILENO, message.data(), message.size());
    _exit(static_cast<int>(ExitStatus::kUnknown));
  };
  for (const int signal_number : {SIGHUP, SIGINT, SIGTERM}) {
    // A signal that the parent ignores, as nohup does, stays ignored.
    if (std::signal(signal_number, handle_signal) == SIG_IGN)
      static_cast<void>(std::signal(signal_number, SIG_IGN));
  }
  // The exit status must describe the outcome even if nothing reads the output.
  static_cast<void>(std::signal(SIGPIPE, SIG_IGN));
}

std::string parse_token(const std::string& text) {
  // An empty token, such as an unset shell variable, must not silently allow a stale read.
  if (text.empty() || text.size() % 2 != 0 || text.find_first_not_of("0123456789abcdef") != std::string::npos)
    throw CLI::ValidationError("--token", "expected the hexadecimal digits that --print-token printed");
  return absl::HexStringToBytes(text);
}

std::chrono::system_clock::time_point parse_request_time(const std::string& text) {
  absl::Time time;
  // RFC 3339 permits a space between the date and the time.
  if (!absl::ParseTime(absl::RFC3339_full, absl::StrReplaceAll(text, {{" ", "T"}}), &time, nullptr))
    throw CLI::ValidationError("--request-time",
                               "expected a time with its zone, such as 2027-01-09T12:00:00Z");
  return absl::ToChronoTime(time);
}

CLI::Option* add_token_option(CLI::App& command, DataArguments& arguments) {
  return command
      .add_option_function<std::string>(
          "--token", [&arguments](const std::string& text) { arguments.token = parse_token(text); },
          "Order this request after the write that printed this token")
      ->type_name("TOKEN");
}

}  // namespace

void exit_with_message(ExitStatus status, const std::string& message) {
  print_error(message);
  throw CLI::RuntimeError(static_cast<int>(status));
}

client::ClientOptions make_client_options(const DataArguments& arguments) {
  const ConnectionTarget target = arguments.connection.resolve_target();
  client::ClientOptions options{
      .endpoints = target.endpoints,
      .tls = find_client_tls_options(target.tls_directory, target.get_access_rules(), target.identity)};
  // A cluster file has all nodes, and --endpoint selects some on purpose.
  options.discover_nodes = false;
  if (target.config) options.cluster_id = target.config->cluster_id;
  options.timeout =
      std::chrono::ceil<std::chrono::milliseconds>(std::chrono::duration<double>(arguments.timeout_seconds));
  return options;
}

Client make_client(const DataArguments& arguments) { return Client(make_client_options(arguments)); }

void exit_with_failure(Result result) {
  if (result.outcome == Outcome::kRejected) exit_with_message(ExitStatus::kRejected, result.to_string());
  if (result.counts.send_count == 0 && result.outcome != Outcome::kInvalid) {
    result.message +=
        "; check that the cluster runs and, if it uses TLS, that --tls-dir has its certificates";
  }
  if (result.outcome == Outcome::kAborted) exit_with_message(ExitStatus::kAborted, result.to_string());
  if (result.outcome == Outcome::kUnknown) exit_with_message(ExitStatus::kUnknown, result.to_string());
  // The library has no outcome for a denial.
  if (result.outcome == Outcome::kInvalid && client::is_denial(result))
    throw std::runtime_error("denied: " + result.message.substr(client::kDenialMessagePrefix.size()));
  throw std::runtime_error(result.to_string());
}

void require_success(const Result& result) {
  if (!result.is_committed() && !result.is_snapshot()) exit_with_failure(result);
}

client::RequestOptions get_read_options(const DataArguments& arguments) {
  return {.read_mode = arguments.is_local ? client::ReadMode::kLocal : client::ReadMode::kStrict,
          .token = arguments.token,
          .max_staleness = arguments.max_staleness};
}

Result execute_write(const DataArguments& arguments, const client::Transaction& transaction,
                     client::RequestOptions options) {
  // A generated id is text, so that the user can pass it to --id and to lookup.
  const bool is_generated = arguments.request_id.empty();
  const std::string request_id =
      is_generated ? client::format_uuid(client::generate_request_id()) : arguments.request_id;
  const bool resembles_option = request_id.starts_with("--") && request_id != "--";
  const std::string hint = fmt::format("repeat the command with --id{}{} to apply it at most once",
                                       resembles_option ? '=' : ' ', quote_argument(request_id));
  install_interrupt_handler(hint);
  options.request_id = request_id;
  options.id_partition = arguments.id_partition;
  options.id_scope = arguments.id_scope.value_or(client::IdScope::kGlobal);
  options.request_time = arguments.request_time;
  options.token = arguments.token;
  Result result = make_client(arguments).execute(transaction, options);
  // The library assumes that another process may have sent the id, which is false for a generated one.
  const uint32_t unaborted_count = result.counts.send_count - result.counts.abort_count;
  if (result.outcome == Outcome::kUnknown) {
    // The denied send had no effect, but an earlier one without an answer may have committed.
    if (is_generated && client::is_denial(result) && unaborted_count <= 1) {
      result.outcome = Outcome::kInvalid;
    } else if (is_generated && unaborted_count == 0) {
      result.outcome = Outcome::kAborted;
    } else {
      result.message += "; " + hint;
    }
  }
  if (result.outcome == Outcome::kExpired && unaborted_count > 1) {
    exit_with_message(ExitStatus::kUnknown,
                      fmt::format("unknown: a send of the request id {} got no outcome, and its resend is {}",
                                  quote_argument(request_id), result.to_string()));
  }
  if (result.outcome != Outcome::kRejected) require_success(result);
  return result;
}

std::string format_success(const DataArguments& arguments, const Result& result) {
  if (arguments.prints_token) return absl::BytesToHexString(result.token) + "\n";
  return result.to_string() + (result.is_duplicate ? " (by an earlier request with this id)\n" : "\n");
}

void print_commit(const DataArguments& arguments, const Result& result) {
  require_success(result);
  // A failed write is ignored: a script would take an error status for a failed payment, and repeat it.
  dprintf(STDOUT_FILENO, "%s", format_success(arguments, result).c_str());
}

CommandBuilder& CommandBuilder::add_command(const std::string& name, const std::string& description,
                                            std::function<void(const DataArguments&)> run) {
  command_ = app_.add_subcommand(name, description);
  command_->callback([arguments = arguments_, run = std::move(run)] { run(*arguments); });
  command_->footer(
      "Exit status: 0 success, 1 error, 2 rejected, 3 aborted, 4 unknown outcome, 5 no row (get, sum).\n"
      "Put -- before arguments that start with a dash.");
  arguments_->connection.add_options(*command_);
  command_
      ->add_option(
          "--timeout", arguments_->timeout_seconds,
          fmt::format("Seconds for all sends of a request (default: {})", arguments_->timeout_seconds))
      ->check(make_range_check(0.001, 86'400))
      ->type_name("SECONDS");
  return *this;
}

CommandBuilder& CommandBuilder::add_positional(const std::string& name, std::string& value,
                                               const std::string& description) {
  command_->add_option(name, value, description)->required();
  return *this;
}

CommandBuilder& CommandBuilder::add_key() {
  return add_positional("PARTITION", arguments_->partition, "Partition of the key, such as an account")
      .add_positional("ITEM", arguments_->item, "Item within the partition");
}

CommandBuilder& CommandBuilder::add_write_options() {
  // An empty id, such as an unset shell variable, must not silently disable deduplication.
  command_
      ->add_option("--id", arguments_->request_id, "Request id, applied at most once (default: a new UUID)")
      ->type_name("ID")
      ->check([](const std::string& id) { return id.empty() ? "the request id is empty" : ""; });
  command_
      ->add_option("--id-partition", arguments_->id_partition,
                   "Partition that stores the id, such as the payer's")
      ->type_name("NAME");
  const auto set_id_scope = [arguments = arguments_](const std::string& name) {
    arguments->id_scope = name == "global" ? client::IdScope::kGlobal : client::IdScope::kPartition;
  };
  command_
      ->add_option_function<std::string>(
          "--id-scope", set_id_scope, "Where the id is unique: in the cluster (default) or in --id-partition")
      ->check(CLI::IsMember({"global", "partition"}));
  command_
      ->add_option_function<std::string>(
          "--request-time",
          [arguments = arguments_](const std::string& text) {
            arguments->request_time = parse_request_time(text);
          },
          "When the request was created; a retention of ids needs it unless --id is a UUIDv7")
      ->type_name("TIME");
  add_token_option(*command_, *arguments_);
  command_->add_flag("--print-token", arguments_->prints_token,
                     "Print a value for --token instead of the outcome");
  return *this;
}

CommandBuilder& CommandBuilder::add_read_options() {
  DataArguments& arguments = *arguments_;
  CLI::Option* const local_flag = command_->add_flag(
      "--local", arguments.is_local, "Read a snapshot of the nearest copy, which may lack recent commits");
  // A strict read needs no token.
  if (command_->get_option_no_throw("--token") == nullptr)
    add_token_option(*command_, arguments)->needs(local_flag);
  add_duration_option(
      *command_, "--max-staleness",
      [&arguments](Duration value) {
        arguments.max_staleness = std::chrono::ceil<std::chrono::milliseconds>(value);
      },
      "Maximum age of the writes that the snapshot lacks (default: 2s)")
      ->needs(local_flag);
  return *this;
}

}  // namespace tideline
