// The commands that execute one transaction: put, get, scan, add, transfer, delete and lookup.
#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <fmt/core.h>
#include <unistd.h>

#include <deque>

#include "cli/commands.h"
#include "cli/data_command.h"
#include "cli/shell_quoting.h"
#include "model/limits.h"
#include "tideline/client.h"

namespace tideline {
namespace {

using client::Client;
using client::RejectReason;
using client::Result;

constexpr std::string_view kBalanceItem = "balance";

std::string escape_bytes(const std::string& bytes) { return absl::CHexEscape(bytes); }

std::string format_value(const client::Value& value) {
  return value.kind == client::Value::Kind::kInteger ? std::to_string(value.integer)
                                                     : escape_bytes(value.bytes);
}

int64_t parse_integer(std::string_view name, const std::string& text) {
  int64_t integer = 0;
  if (absl::SimpleAtoi(text, &integer)) return integer;
  throw std::runtime_error(
      fmt::format("{}: expected a decimal 64-bit integer, found \"{}\"", name, escape_bytes(text)));
}

std::string format_key(const std::string& partition, const std::string& item) {
  return quote_argument(partition) + " " + quote_argument(item);
}

// `result` rejected an add to the key (partition, item).
[[noreturn]] void exit_with_rejected_add(const Result& result, const std::string& partition,
                                         const std::string& item) {
  const std::string key = format_key(partition, item);
  std::string cause = fmt::format("{}: {}", key, to_string(result.reject_reason));
  if (result.reject_reason == RejectReason::kBelowMin) cause = "insufficient funds in " + key;
  if (result.reject_reason == RejectReason::kMissingKey) {
    cause = key + " does not exist; to create it, repeat the transfer with --create and a new --id";
  }
  if (result.reject_reason == RejectReason::kWrongType) {
    cause = fmt::format(
        "{0} holds bytes, not an integer; store an integer with: tideline put --integer {1}{0} VALUE", key,
        partition.starts_with('-') || item.starts_with('-') ? "-- " : "");
  }
  if (result.is_duplicate) cause += " (the stored outcome of this id; a new attempt needs a new --id)";
  exit_with_message(ExitStatus::kRejected, "rejected: " + cause);
}

void run_put(const DataArguments& arguments) {
  client::Transaction transaction;
  if (arguments.is_integer) {
    transaction.put_integer(arguments.partition, arguments.item, parse_integer("VALUE", arguments.value));
  } else {
    transaction.put(arguments.partition, arguments.item, arguments.value);
  }
  print_commit(arguments, execute_write(arguments, transaction));
}

void run_delete(const DataArguments& arguments) {
  print_commit(arguments,
               execute_write(arguments, client::Transaction().remove(arguments.partition, arguments.item)));
}

void run_add(const DataArguments& arguments) {
  const int64_t amount = parse_integer("AMOUNT", arguments.value);
  const Result result =
      execute_write(arguments, client::Transaction().add(arguments.partition, arguments.item, amount));
  if (!result.is_committed()) exit_with_rejected_add(result, arguments.partition, arguments.item);
  print_commit(arguments, result);
}

void run_transfer(const DataArguments& arguments) {
  const int64_t amount = parse_integer("AMOUNT", arguments.value);
  if (amount <= 0) throw std::runtime_error(fmt::format("AMOUNT is {}; it must be positive", amount));
  client::Transaction transaction;
  transaction.add(arguments.partition, kBalanceItem, -amount, {.min = 0});
  transaction.add(arguments.recipient, kBalanceItem, amount, {.must_exist = !arguments.creates_recipient});
  const Result result = execute_write(arguments, transaction);
  if (!result.is_committed()) {
    exit_with_rejected_add(result, result.failed_operation == 0 ? arguments.partition : arguments.recipient,
                           std::string(kBalanceItem));
  }
  print_commit(arguments, result);
}

void run_get(const DataArguments& arguments) {
  const Result result = make_client(arguments).execute(
      client::Transaction().get(arguments.partition, arguments.item), get_read_options(arguments));
  require_success(result);
  const client::Value& value = result.get_value(0);
  if (!value.is_present()) {
    exit_with_message(ExitStatus::kAbsent,
                      format_key(arguments.partition, arguments.item) + " does not exist");
  }
  const bool is_verbatim = value.kind == client::Value::Kind::kBytes && isatty(STDOUT_FILENO) == 0;
  fmt::print("{}\n", is_verbatim ? value.bytes : format_value(value));
}

void print_row(const client::Row& row) {
  // An item on a terminal may be pasted into the next command.
  static const bool is_terminal = isatty(STDOUT_FILENO) != 0;
  fmt::print("{}\t{}\n", is_terminal ? quote_argument(row.item) : escape_bytes(row.item),
             format_value(row.value));
}

// Only a pinned snapshot outlasts one request. Its pass cannot seek, so it visits other partitions too.
void scan_snapshot(Client& client, const DataArguments& arguments) {
  struct EndOfScan {};
  int64_t row_count = 0;
  std::deque<client::Row> last_rows;
  const auto visit_row = [&](const client::RowView& view) {
    if (view.partition != arguments.partition || !view.item.starts_with(arguments.item)) {
      if (row_count > 0) throw EndOfScan();
      return;
    }
    client::Row row{std::string(view.item), view.kind == client::Value::Kind::kInteger
                                                ? client::Value::make_integer(view.integer)
                                                : client::Value::make_bytes(view.bytes)};
    ++row_count;
    if (arguments.is_reverse) {
      last_rows.push_front(std::move(row));
      if (row_count > arguments.row_limit) last_rows.pop_back();
    } else {
      print_row(row);
      if (row_count == arguments.row_limit) throw EndOfScan();
    }
  };
  try {
    client.pin_snapshot().visit_rows({.partition_prefix = arguments.partition}, visit_row);
  } catch (const client::SnapshotError& error) {
    exit_with_failure(error.get_result());
  } catch (const EndOfScan&) {  // NOLINT(bugprone-empty-catch): a pass has no other early exit.
  }
  std::ranges::for_each(last_rows, print_row);
}

void run_scan(const DataArguments& arguments) {
  const std::string end = client::get_prefix_end(arguments.item);
  const uint32_t limit =
      std::cmp_greater(arguments.row_limit, kMaxScanLimit) ? 0 : static_cast<uint32_t>(arguments.row_limit);
  Client client = make_client(arguments);
  const Result result = client.execute(
      client::Transaction().scan(arguments.partition, {arguments.item, end, limit, arguments.is_reverse}),
      get_read_options(arguments));
  if (result.reject_reason == RejectReason::kResultTooLarge) {
    if (arguments.is_paged) return scan_snapshot(client, arguments);
    exit_with_message(
        ExitStatus::kRejected,
        fmt::format("rejected: one transaction returns at most {} rows and {} MiB; narrow the scan with "
                    "--prefix or --limit, or pass --paged to read it from a pass over all shards",
                    kMaxScanLimit, kMaxResultBytes >> 20));
  }
  require_success(result);
  std::ranges::for_each(result.get_rows(0), print_row);
}

void run_look_up(const DataArguments& arguments) {
  require_success(make_client(arguments).look_up(arguments.partition, arguments.request_id));
  fmt::print("committed\n");
}

}  // namespace

void add_data_commands(CLI::App& app) {
  CommandBuilder builder(app);
  DataArguments& arguments = builder.get_arguments();

  builder.add_command("put", "Set a key to bytes or to an integer", run_put)
      .add_key()
      .add_positional("VALUE", arguments.value, "The new value")
      .add_write_options()
      .get_command()
      .add_flag("--integer", arguments.is_integer,
                "Store VALUE as an integer, which add and transfer require");

  builder.add_command("get", "Print the value of a key", run_get).add_key().add_read_options();

  CLI::App& scan = builder.add_command("scan", "Print the items and values of a partition", run_scan)
                       .add_positional("PARTITION", arguments.partition, "Partition to scan")
                       .add_read_options()
                       .get_command();
  scan.add_option("--prefix", arguments.item, "Only items that start with this");
  scan.add_option("--limit", arguments.row_limit, "Maximum number of rows (default: all)")
      ->check(CLI::PositiveNumber.description(""));
  scan.add_flag("--reverse", arguments.is_reverse, "Descending order");
  scan.add_flag("--paged", arguments.is_paged,
                "Read a larger range from one snapshot, which can take as long as an export");

  builder.add_command("add", "Add to the integer of a key; an absent key counts as 0", run_add)
      .add_key()
      .add_positional("AMOUNT", arguments.value, "A positive or negative integer")
      .add_write_options();

  builder
      .add_command("transfer", "Move an amount between the items \"balance\" of two partitions", run_transfer)
      .add_positional("FROM", arguments.partition, "Partition to debit; its balance may not become negative")
      .add_positional("TO", arguments.recipient, "Partition to credit; its balance must exist")
      .add_positional("AMOUNT", arguments.value, "A positive integer")
      .add_write_options()
      .get_command()
      .add_flag("--create", arguments.creates_recipient, "Create the balance of TO if it is absent");

  builder.add_command("delete", "Remove a key", run_delete).add_key().add_write_options();

  builder.add_command("lookup", "Print the stored outcome of a request id", run_look_up)
      .add_positional("PARTITION", arguments.partition,
                      "Partition of the request's first operation (FROM of a transfer)")
      .add_positional("ID", arguments.request_id, "Request id");
}

}  // namespace tideline
