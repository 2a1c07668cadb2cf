// What the commands that read and write data share: their flags, their client and their exit statuses.
#pragma once

#include <limits>
#include <memory>
#include <string>

#include "cli/connection_flags.h"
#include "tideline/client.h"

namespace tideline {

// Any other error has exit status 1.
enum class ExitStatus : uint8_t { kRejected = 2, kAborted = 3, kUnknown = 4, kAbsent = 5 };

// The arguments of all data commands. Each uses some.
struct DataArguments {
  ConnectionFlags connection;
  double timeout_seconds = 10;
  std::string request_id;
  std::string id_partition;
  std::optional<client::IdScope> id_scope;
  std::optional<std::chrono::system_clock::time_point> request_time;
  std::string partition;
  std::string item;
  std::string value;
  std::string recipient;
  std::string token;
  std::optional<std::chrono::milliseconds> max_staleness;
  bool is_local = false;
  bool prints_token = false;
  bool prints_row_count = false;
  bool is_integer = false;
  bool is_reverse = false;
  bool is_paged = false;
  bool creates_recipient = false;
  int64_t row_limit = std::numeric_limits<int64_t>::max();
};

[[noreturn]] void exit_with_message(ExitStatus status, const std::string& message);
// Exits with the status and the description of `result`.
[[noreturn]] void exit_with_failure(client::Result result);
// Returns only if `result` is a commit or a snapshot.
void require_success(const client::Result& result);

client::ClientOptions make_client_options(const DataArguments& arguments);
client::Client make_client(const DataArguments& arguments);
// Returns what the flags of CommandBuilder::add_read_options select. It points into `arguments`.
client::RequestOptions get_read_options(const DataArguments& arguments);

// Executes `transaction` with the id of `arguments` or a generated one, and with their id partition, which
// replace those of `options`. Returns only if it committed or was rejected.
client::Result execute_write(const DataArguments& arguments, const client::Transaction& transaction,
                             client::RequestOptions options = {});
// Returns the line that reports a commit or a snapshot: its outcome or, with --print-token, its token.
std::string format_success(const DataArguments& arguments, const client::Result& result);
// Prints that line, or exits if `result` is no commit.
void print_commit(const DataArguments& arguments, const client::Result& result);

// Registers commands that share one DataArguments object.
class CommandBuilder {
 public:
  explicit CommandBuilder(CLI::App& app) : app_(app) {}

  DataArguments& get_arguments() const { return *arguments_; }
  CLI::App& get_command() const { return *command_; }

  // Starts a command, to which the following calls apply.
  CommandBuilder& add_command(const std::string& name, const std::string& description,
                              std::function<void(const DataArguments&)> run);
  CommandBuilder& add_positional(const std::string& name, std::string& value, const std::string& description);
  CommandBuilder& add_key();
  // --id, --id-partition and --print-token.
  CommandBuilder& add_write_options();
  // --local, --token and --max-staleness.
  CommandBuilder& add_read_options();

 private:
  CLI::App& app_;
  CLI::App* command_ = nullptr;
  std::shared_ptr<DataArguments> arguments_ = std::make_shared<DataArguments>();
};

}  // namespace tideline
