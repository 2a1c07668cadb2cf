// The commands that pass over one snapshot of the whole cluster: export and sum.
#include <fmt/core.h>
#include <unistd.h>

#include "cli/commands.h"
#include "cli/data_command.h"
#include "cli/export_writer.h"
#include "cli/feed_files.h"
#include "cli/shell_quoting.h"
#include "cli/standard_streams.h"

namespace tideline {
namespace {

// It covers a failover, and the expiry of another pin if the cluster has its limit of them.
constexpr double kDefaultTimeoutSeconds = 30;

void use_snapshot(const DataArguments& arguments, const std::function<void(const client::Snapshot&)>& use) {
  client::Client client = make_client(arguments);
  try {
    use(client.pin_snapshot());
  } catch (const client::SnapshotError& error) {
    client::Result result = error.get_result();
    result.message = "the snapshot was not read to its end: " + result.message;
    exit_with_failure(std::move(result));
  }
}

void run_export(const DataArguments& arguments, const std::string& cursor_file) {
  use_snapshot(arguments, [&](const client::Snapshot& snapshot) {
    ExportWriter writer(stdout, arguments.partition);
    snapshot.visit_rows({arguments.partition}, [&](const client::RowView& row) { writer.write_row(row); });
    writer.finish_export();
    if (!cursor_file.empty()) write_cursor_file(cursor_file, snapshot.get_token());
  });
}

void run_sum(const DataArguments& arguments) {
  use_snapshot(arguments, [&](const client::Snapshot& snapshot) {
    const client::ItemSum sum = snapshot.sum_item(arguments.item, arguments.partition);
    if (sum.bytes_count > 0) {
      throw std::runtime_error(
          fmt::format("{} holds bytes in {} of {} partitions; the integers of the others add up to {}",
                      quote_argument(arguments.item), sum.bytes_count, sum.bytes_count + sum.integer_count,
                      sum.format_total()));
    }
    if (sum.integer_count == 0) {
      const std::string scope =
          arguments.partition.empty() ? "" : " with the prefix " + quote_argument(arguments.partition);
      exit_with_message(ExitStatus::kAbsent, fmt::format("0 rows: no partition{} has the item {}", scope,
                                                         quote_argument(arguments.item)));
    }
    if (arguments.prints_row_count) return fmt::print("{}\t{}\n", sum.format_total(), sum.integer_count);
    fmt::print("{}\n", sum.format_total());
    flush_standard_output();
    // A script may read both streams as the number.
    if (isatty(STDERR_FILENO) != 0) fmt::print(stderr, "rows: {}\n", sum.integer_count);
  });
}

}  // namespace

void add_snapshot_commands(CLI::App& app) {
  CommandBuilder builder(app);
  DataArguments& arguments = builder.get_arguments();
  arguments.timeout_seconds = kDefaultTimeoutSeconds;
  const auto add_prefix_option = [&](CommandBuilder& command) {
    command.get_command().add_option("--prefix", arguments.partition, "Only partitions that start with this");
  };
  auto cursor_file = std::make_shared<std::string>();
  add_prefix_option(builder.add_command(
      "export", "Print one snapshot of all rows as JSON Lines",
      [=](const DataArguments& export_arguments) { run_export(export_arguments, *cursor_file); }));
  builder.get_command()
      .add_option("--cursor-file", *cursor_file,
                  "Write the cursor at which `tideline feed` continues this snapshot")
      ->type_name("FILE");
  add_prefix_option(
      builder.add_command("sum", "Print the sum of an item over all partitions, in one snapshot", run_sum)
          .add_positional("ITEM", arguments.item, "Item to add up, such as balance"));
  builder.get_command().add_flag("--count", arguments.prints_row_count,
                                 "Also print a tab and the number of rows");
}

}  // namespace tideline
