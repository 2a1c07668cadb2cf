// The command that loads an export or a CSV file.
#include <absl/strings/ascii.h>

#include "cli/commands.h"
#include "cli/data_command.h"
#include "cli/standard_streams.h"
#include "client/denial.h"
#include "import/cluster_check.h"
#include "import/importer.h"

namespace tideline {
namespace {

// It covers a failover, and the queue of batches before a slow shard.
constexpr double kDefaultTimeoutSeconds = 60;

struct ImportArguments {
  ImportOptions options;
  std::string format;
};

InputFormat select_format(const ImportArguments& arguments) {
  const InputFile& input = arguments.options.input;
  const CsvMapping& mapping = input.csv_mapping;
  if (!mapping.partition_column.empty()) {
    if (arguments.format == "jsonl") throw std::runtime_error("--partition requires --format csv");
    if (mapping.integer_columns.empty() && mapping.bytes_columns.empty())
      throw std::runtime_error("--partition requires --integer or --bytes");
    return InputFormat::kCsv;
  }
  const std::string extension = absl::AsciiStrToLower(input.path.extension().string());
  const bool is_csv =
      arguments.format.empty() ? extension == ".csv" || extension == ".tsv" : arguments.format == "csv";
  return is_csv ? InputFormat::kCsv : InputFormat::kJsonLines;
}

[[noreturn]] void exit_with_next_step(client::Result failure, const ImportOptions& options) {
  if (failure.reject_reason == client::RejectReason::kReservedItem) {
    exit_with_message(
        ExitStatus::kRejected,
        fmt::format(
            "the import is incomplete: a row has an item that ends like a stamp, and would expire early. "
            "If it is marked as history, an earlier retention has already expired its time, which `retention "
            "show` prints, or a corrected clock jump has left the shard's clock ahead of it; remove such "
            "rows from the file, or give their items another prefix, and start a new import. "
            "If such rows are unmarked history, delete {} and pass --history PREFIX, "
            "without --overwrite. That imports a key again if it has been deleted since",
            options.progress_file.string()));
  }
  failure.message += "; the import is incomplete, ";
  if (failure.outcome == client::Outcome::kExpired) {
    failure.message +=
        "and the cluster has forgotten its request ids; repeat the command with --renew-ids. That changes no "
        "imported value, but writes a row again if its batch was unconfirmed and its key has been deleted "
        "since";
  } else if (failure.message.starts_with(client::kDenialMessagePrefix)) {
    failure.outcome = client::Outcome::kInvalid;
    failure.message += "repeat the command once the cluster permits all its rows";
  } else {
    failure.message += "repeat the command to resume it";
  }
  exit_with_failure(std::move(failure));
}

[[noreturn]] void exit_with_conflicts(const Conflicts& conflicts, const ImportOptions& options) {
  for (const auto& [line_number, key] : conflicts.first_keys)
    print_error(
        fmt::format("{}: line {}: {} has another value", options.input.path.string(), line_number, key));
  exit_with_message(
      ExitStatus::kRejected,
      conflicts.uncertain_row_count == 0
          ? fmt::format("{} rows were not imported, because their keys exist with other values; a new import "
                        "with --overwrite replaces them",
                        conflicts.row_count)
          : fmt::format("the keys of {} rows have other values; the cluster no longer knows whether {} of "
                        "them were imported first and changed later. If the cluster was initialized again "
                        "after the import started, delete {} and repeat the command",
                        conflicts.row_count, conflicts.uncertain_row_count, options.progress_file.string()));
}

std::string describe_missing_rows(const MissingRows& missing_rows, const ImportOptions& options) {
  return fmt::format(
      "{} rows that {} lists as imported are absent, the first from line {}. Either their keys were deleted "
      "since, or the cluster was initialized again. To import them, delete that file, and repeat the command "
      "without --overwrite",
      missing_rows.row_count, options.progress_file.string(), missing_rows.first_line_number);
}

void run_import_command(const DataArguments& data_arguments, const ImportArguments& arguments) {
  ImportOptions options = arguments.options;
  options.input.format = select_format(arguments);
  if (options.progress_file.empty()) options.progress_file = options.input.path.string() + ".progress";
  options.client = make_client_options(data_arguments);
  if (const auto config = data_arguments.connection.resolve_target().config)
    options.topology = config->make_topology();
  options.report_progress = print_error;

  ImportStatus status;
  try {
    status = run_import(options);
  } catch (const ReservedItemError& error) {
    exit_with_message(ExitStatus::kRejected, error.what());
  }
  if (status.failure) exit_with_next_step(*std::move(status.failure), options);
  fmt::print("imported {} rows\n",
             status.confirmed_row_count - std::min(status.confirmed_row_count, status.conflicts.row_count));
  if (status.conflicts.row_count > 0) {
    if (status.missing_rows.row_count > 0) print_error(describe_missing_rows(status.missing_rows, options));
    exit_with_conflicts(status.conflicts, options);
  }
  if (status.missing_rows.row_count > 0)
    exit_with_message(ExitStatus::kRejected, describe_missing_rows(status.missing_rows, options));
}

}  // namespace

void add_import_command(CLI::App& app) {
  const auto arguments = std::make_shared<ImportArguments>();
  InputFile& input = arguments->options.input;
  CommandBuilder builder(app);
  builder.get_arguments().timeout_seconds = kDefaultTimeoutSeconds;
  builder.add_command("import", "Load an export or a CSV file; repeat the command to resume",
                      [arguments](const DataArguments& data) { run_import_command(data, *arguments); });
  CLI::App& command = builder.get_command();
  command.add_option("FILE", input.path, "JSON Lines as from export, or CSV with a header")->required();
  command.add_option("--format", arguments->format, "Default: csv for *.csv and *.tsv, otherwise jsonl")
      ->check(CLI::IsMember({"jsonl", "csv"}));
  const auto add_column_option = [&](const std::string& name, auto& value, const std::string& description) {
    return command.add_option(name, value, description)
        ->type_name("COLUMN")
        ->allow_extra_args(false)
        ->check([](const std::string& column) { return column.empty() ? "the column name is empty" : ""; });
  };
  CLI::Option* const partition_option =
      add_column_option("--partition", input.csv_mapping.partition_column, "CSV column with the partition");
  add_column_option("--integer", input.csv_mapping.integer_columns,
                    "Store this column as an integer item, spelt as here")
      ->needs(partition_option);
  add_column_option("--bytes", input.csv_mapping.bytes_columns,
                    "Store this column as a bytes item, spelt as here")
      ->needs(partition_option);
  command
      .add_option("--not-total", input.csv_mapping.non_total_partitions,
                  "Import this CSV partition although it looks like a total")
      ->type_name("PARTITION")
      ->allow_extra_args(false);
  command.add_option("--add-prefix", input.partition_prefix,
                     "Put this before each partition, such as tokyo/");
  command
      .add_option("--history", input.history_prefixes,
                  "Treat the stamped items with this prefix as history, also without a mark")
      ->type_name("PREFIX")
      ->allow_extra_args(false);
  command.add_flag("--overwrite", arguments->options.overwrites, "Replace the values of existing keys");
  command.add_flag("--renew-ids", arguments->options.renews_expired_ids,
                   "Resume although the retention of request ids has ended");
  command
      .add_option("--progress", arguments->options.progress_file,
                  "State for resuming (default: FILE.progress)")
      ->type_name("FILE");
}

}  // namespace tideline
