// The commands that execute one transaction: put, get, scan, add, transfer, delete and lookup.
#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <fmt/core.h>
#include <unistd.h>

#include <csignal>
#include <limits>

#include "admin/cluster_certificates.h"
#include "cli/commands.h"
#include "cli/connection_flags.h"
#include "cli/shell_quoting.h"
#include "model/limits.h"
#include "tideline/client.h"

namespace tideline {
namespace {

using client::Client;
using client::Outcome;
using client::RejectReason;
using client::Result;

constexpr std::string_view kBalanceItem = "balance";
constexpr uint32_t kScanPageRows = 1000;

// Any other error has exit status 1.
enum class ExitStatus : uint8_t { kRejected = 2, kAborted = 3, kUnknown = 4, kAbsent = 5 };

// The arguments of all data commands. Each uses some.
struct Arguments {
  ConnectionFlags connection;
  double timeout_seconds = 10;
  std::string request_id;
  std::string partition;
  std::string item;
  std::string value;
  std::string recipient;
  bool is_integer = false;
  bool is_reverse = false;
  bool is_paged = false;
  bool creates_recipient = false;
  int64_t row_limit = std::numeric_limits<int64_t>::max();
};

[[noreturn]] void exit_with_message(ExitStatus status, const std::string& message) {
  // fmt::print would throw if the write failed, and so replace `status`.
  static_cast<void>(std::fputs(fmt::format("tideline: {}\n", message).c_str(), stderr));
  throw CLI::RuntimeError(static_cast<int>(status));
}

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

Client make_client(const Arguments& arguments) {
  const ConnectionTarget target = arguments.connection.resolve_target();
  client::ClientOptions options{.endpoints = target.endpoints,
                                .tls = find_client_tls_options(target.tls_directory)};
  options.timeout =
      std::chrono::ceil<std::chrono::milliseconds>(std::chrono::duration<double>(arguments.timeout_seconds));
  return Client(std::move(options));
}

[[noreturn]] void exit_with_failure(Result result) {
  if (result.outcome == Outcome::kRejected) exit_with_message(ExitStatus::kRejected, result.to_string());
  if (result.counts.send_count == 0 && result.outcome != Outcome::kInvalid) {
    result.message +=
        "; check that the cluster runs and, if it uses TLS, that --tls-dir has its certificates";
  }
  if (result.outcome == Outcome::kAborted) exit_with_message(ExitStatus::kAborted, result.to_string());
  if (result.outcome == Outcome::kUnknown) exit_with_message(ExitStatus::kUnknown, result.to_string());
  throw std::runtime_error(result.to_string());
}

void require_commit(const Result& result) {
  if (!result.is_committed()) exit_with_failure(result);
}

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

// Returns only if the transaction committed or was rejected.
Result execute_write(const Arguments& arguments, const client::Transaction& transaction) {
  // A generated id is text, so that the user can pass it to --id and to lookup.
  const bool is_generated = arguments.request_id.empty();
  const std::string request_id =
      is_generated ? client::format_uuid(client::generate_request_id()) : arguments.request_id;
  const std::string hint =
      fmt::format("repeat the command with --id {} to apply it at most once", quote_argument(request_id));
  install_interrupt_handler(hint);
  Result result = make_client(arguments).execute(transaction, {.request_id = request_id});
  if (result.outcome == Outcome::kUnknown) {
    if (is_generated && result.counts.abort_count == result.counts.send_count) {
      result.outcome = Outcome::kAborted;
    } else {
      result.message += "; " + hint;
    }
  }
  if (result.outcome != Outcome::kRejected) require_commit(result);
  return result;
}

void print_commit(const Result& result) {
  require_commit(result);
  // A failed write is ignored: a script would take an error status for a failed payment, and repeat it.
  dprintf(STDOUT_FILENO, "committed%s\n", result.is_duplicate ? " (by an earlier request with this id)" : "");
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

void run_put(const Arguments& arguments) {
  client::Transaction transaction;
  if (arguments.is_integer) {
    transaction.put_integer(arguments.partition, arguments.item, parse_integer("VALUE", arguments.value));
  } else {
    transaction.put(arguments.partition, arguments.item, arguments.value);
  }
  print_commit(execute_write(arguments, transaction));
}

void run_delete(const Arguments& arguments) {
  print_commit(execute_write(arguments, client::Transaction().remove(arguments.partition, arguments.item)));
}

void run_add(const Arguments& arguments) {
  const int64_t amount = parse_integer("AMOUNT", arguments.value);
  const Result result =
      execute_write(arguments, client::Transaction().add(arguments.partition, arguments.item, amount));
  if (!result.is_committed()) exit_with_rejected_add(result, arguments.partition, arguments.item);
  print_commit(result);
}

void run_transfer(const Arguments& arguments) {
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
  print_commit(result);
}

void run_get(const Arguments& arguments) {
  const Result result =
      make_client(arguments).execute(client::Transaction().get(arguments.partition, arguments.item));
  require_commit(result);
  const client::Value& value = result.get_value(0);
  if (!value.is_present()) {
    exit_with_message(ExitStatus::kAbsent,
                      format_key(arguments.partition, arguments.item) + " does not exist");
  }
  const bool is_verbatim = value.kind == client::Value::Kind::kBytes && isatty(STDOUT_FILENO) == 0;
  fmt::print("{}\n", is_verbatim ? value.bytes : format_value(value));
}

void print_rows(const std::vector<client::Row>& rows) {
  // An item on a terminal may be pasted into the next command.
  const bool is_terminal = isatty(STDOUT_FILENO) != 0;
  for (const client::Row& row : rows) {
    fmt::print("{}\t{}\n", is_terminal ? quote_argument(row.item) : escape_bytes(row.item),
               format_value(row.value));
  }
}

void scan_in_pages(const Arguments& arguments) {
  Client client = make_client(arguments);
  std::string start = arguments.item;
  std::string end = client::get_prefix_end(arguments.item);
  uint32_t page_rows = kScanPageRows;
  for (int64_t remaining_rows = arguments.row_limit; remaining_rows > 0;) {
    page_rows = static_cast<uint32_t>(std::min<int64_t>(page_rows, remaining_rows));
    const Result result = client.execute(
        client::Transaction().scan(arguments.partition, {start, end, page_rows, arguments.is_reverse}));
    if (result.reject_reason == RejectReason::kResultTooLarge && page_rows > 1) {
      page_rows = (page_rows + 3) / 4;
      continue;
    }
    require_commit(result);
    const std::vector<client::Row>& rows = result.get_rows(0);
    print_rows(rows);
    if (rows.size() < page_rows || (arguments.is_reverse && rows.back().item.empty())) return;
    if (arguments.is_reverse) {
      end = rows.back().item;
    } else {
      start = rows.back().item + '\0';
    }
    remaining_rows -= page_rows;
    page_rows = std::min(2 * page_rows, kScanPageRows);
  }
}

void run_scan(const Arguments& arguments) {
  if (arguments.is_paged) return scan_in_pages(arguments);
  const std::string end = client::get_prefix_end(arguments.item);
  const uint32_t limit =
      std::cmp_greater(arguments.row_limit, kMaxScanLimit) ? 0 : static_cast<uint32_t>(arguments.row_limit);
  const Result result = make_client(arguments).execute(
      client::Transaction().scan(arguments.partition, {arguments.item, end, limit, arguments.is_reverse}));
  if (result.reject_reason == RejectReason::kResultTooLarge) {
    exit_with_message(
        ExitStatus::kRejected,
        fmt::format("rejected: one transaction returns at most {} rows and {} MiB; narrow the scan with "
                    "--prefix or --limit, or pass --paged to read it in several transactions, which may "
                    "show part of a concurrent write",
                    kMaxScanLimit, kMaxResultBytes >> 20));
  }
  require_commit(result);
  print_rows(result.get_rows(0));
}

void run_look_up(const Arguments& arguments) {
  require_commit(make_client(arguments).look_up(arguments.partition, arguments.request_id));
  fmt::print("committed\n");
}

// Registers commands that share one Arguments object.
class CommandBuilder {
 public:
  explicit CommandBuilder(CLI::App& app) : app_(app) {}

  Arguments& get_arguments() const { return *arguments_; }

  // Starts a command, to which the following calls apply.
  CommandBuilder& add_command(const std::string& name, const std::string& description,
                              void (*run)(const Arguments&)) {
    command_ = app_.add_subcommand(name, description);
    command_->callback([arguments = arguments_, run] {
      run(*arguments);
      if (std::fflush(stdout) != 0)
        throw std::system_error(errno, std::generic_category(), "standard output");
    });
    command_->footer(
        "Exit status: 0 committed, 1 error, 2 rejected, 3 aborted, 4 unknown outcome, 5 absent key (get).\n"
        "Put -- before arguments that start with a dash.");
    arguments_->connection.add_options(*command_);
    command_
        ->add_option("--timeout", arguments_->timeout_seconds,
                     "Seconds for all sends of a request (default: 10)")
        ->check(make_range_check(0.001, 86'400))
        ->type_name("SECONDS");
    return *this;
  }

  CommandBuilder& add_positional(const std::string& name, std::string& value,
                                 const std::string& description) {
    command_->add_option(name, value, description)->required();
    return *this;
  }

  CommandBuilder& add_key() {
    return add_positional("PARTITION", arguments_->partition, "Partition of the key, such as an account")
        .add_positional("ITEM", arguments_->item, "Item within the partition");
  }

  CommandBuilder& add_id_option() {
    // An empty id, such as an unset shell variable, must not silently disable deduplication.
    command_
        ->add_option("--id", arguments_->request_id, "Request id, applied at most once (default: a new UUID)")
        ->type_name("ID")
        ->check([](const std::string& id) { return id.empty() ? "the request id is empty" : ""; });
    return *this;
  }

  CLI::App& get_command() const { return *command_; }

 private:
  CLI::App& app_;
  CLI::App* command_ = nullptr;
  std::shared_ptr<Arguments> arguments_ = std::make_shared<Arguments>();
};

}  // namespace

void add_data_commands(CLI::App& app) {
  CommandBuilder builder(app);
  Arguments& arguments = builder.get_arguments();

  builder.add_command("put", "Set a key to bytes or to an integer", run_put)
      .add_key()
      .add_positional("VALUE", arguments.value, "The new value")
      .add_id_option()
      .get_command()
      .add_flag("--integer", arguments.is_integer,
                "Store VALUE as an integer, which add and transfer require");

  builder.add_command("get", "Print the value of a key", run_get).add_key();

  CLI::App& scan = builder.add_command("scan", "Print the items and values of a partition", run_scan)
                       .add_positional("PARTITION", arguments.partition, "Partition to scan")
                       .get_command();
  scan.add_option("--prefix", arguments.item, "Only items that start with this");
  scan.add_option("--limit", arguments.row_limit, "Maximum number of rows (default: all)")
      ->check(CLI::PositiveNumber.description(""));
  scan.add_flag("--reverse", arguments.is_reverse, "Descending order");
  scan.add_flag("--paged", arguments.is_paged,
                "Read any number of rows in several transactions, which is no consistent snapshot");

  builder.add_command("add", "Add to the integer of a key; an absent key counts as 0", run_add)
      .add_key()
      .add_positional("AMOUNT", arguments.value, "A positive or negative integer")
      .add_id_option();

  builder
      .add_command("transfer", "Move an amount between the items \"balance\" of two partitions", run_transfer)
      .add_positional("FROM", arguments.partition, "Partition to debit; its balance may not become negative")
      .add_positional("TO", arguments.recipient, "Partition to credit; its balance must exist")
      .add_positional("AMOUNT", arguments.value, "A positive integer")
      .add_id_option()
      .get_command()
      .add_flag("--create", arguments.creates_recipient, "Create the balance of TO if it is absent");

  builder.add_command("delete", "Remove a key", run_delete).add_key().add_id_option();

  builder.add_command("lookup", "Print the stored outcome of a request id", run_look_up)
      .add_positional("PARTITION", arguments.partition,
                      "Partition of the request's first operation (FROM of a transfer)")
      .add_positional("ID", arguments.request_id, "Request id");
}

}  // namespace tideline
