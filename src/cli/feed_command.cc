// `tideline feed`, which prints the change feed as JSON Lines.
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <csignal>
#include <mutex>
#include <thread>

#include "admin/token_codec_client.h"
#include "archive/clock_text.h"
#include "base/clock.h"
#include "cli/commands.h"
#include "cli/data_command.h"
#include "cli/feed_files.h"
#include "cli/standard_streams.h"
#include "model/token.h"
#include "server/stop_signals.h"

namespace tideline {
namespace {

// It covers the restart of an archiver.
constexpr double kDefaultTimeoutSeconds = 30;
// Without transactions, the cursor is written this often.
constexpr Duration kIdleCursorInterval = std::chrono::seconds(10);
constexpr Duration kStopTimeout = std::chrono::seconds(2);

struct FeedFlags {
  std::optional<std::string> from;
  std::optional<std::string> until;
  std::optional<std::string> cursor_file;
  std::optional<std::string> output_file;
  std::string consumer = "0/1";
  bool is_unordered = false;
};

std::string parse_position(const std::string& text, const client::ClientOptions& client_options) {
  if (const std::optional<std::string> cursor = parse_cursor(text)) return *cursor;
  const uint64_t clock = archive::parse_instant(text);
  const Token token = fetch_token_codec(client_options).encode_token(clock);
  return {token.data(), token.size()};
}

client::FeedOptions make_feed_options(const FeedFlags& flags, const client::ClientOptions& client_options) {
  client::FeedOptions options{.from_oldest = flags.from == "oldest",
                              .until_present = flags.until == "now",
                              .unordered = flags.is_unordered};
  if (flags.from && flags.from != "now" && !options.from_oldest)
    options.cursor = parse_position(*flags.from, client_options);
  if (flags.until && !options.until_present)
    options.end_cursor = parse_position(*flags.until, client_options);
  const std::pair<std::string, std::string> numbers = absl::StrSplit(flags.consumer, absl::MaxSplits('/', 1));
  if (!absl::SimpleAtoi(numbers.first, &options.consumer_index) ||
      !absl::SimpleAtoi(numbers.second, &options.consumer_count) ||
      options.consumer_index >= options.consumer_count) {
    throw std::runtime_error(fmt::format(
        "--consumer: expected INDEX/COUNT with an index from 0 to COUNT - 1, found {:?}", flags.consumer));
  }
  return options;
}

// Returns a mutex that delays the exit on SIGINT or SIGTERM, so that the output ends with a whole batch.
// With `has_end`, that exit is a failure, because success means that the output is complete.
std::timed_mutex& exit_on_stop_signal(bool has_end) {
  static std::timed_mutex output_mutex;
  sigset_t signals;
  sigemptyset(&signals);
  for (const int signal_number : {SIGINT, SIGTERM}) sigaddset(&signals, signal_number);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  std::thread([signals, has_end] {
    wait_for_stop_signal(signals);
    const bool has_whole_batch = output_mutex.try_lock_for(kStopTimeout);
    if (has_end) print_error("the feed was stopped before it reached --until");
    std::_Exit(has_whole_batch && !has_end ? EXIT_SUCCESS : EXIT_FAILURE);
  }).detach();
  return output_mutex;
}

void run_feed(const DataArguments& arguments, const FeedFlags& flags) {
  const client::ClientOptions client_options = make_client_options(arguments);
  client::FeedOptions options = make_feed_options(flags, client_options);
  options.partition_prefix = arguments.partition;
  std::string cursor = flags.cursor_file ? read_cursor_file(*flags.cursor_file) : "";
  std::optional<FeedOutputFile> output_file;
  if (flags.output_file) cursor = output_file.emplace(*flags.output_file).get_cursor();
  if (!cursor.empty()) options.cursor = cursor;

  FeedWriter writer(output_file ? output_file->get_stream() : stdout);
  std::timed_mutex& output_mutex = exit_on_stop_signal(flags.until.has_value());
  Time next_cursor_time = Time::min();
  std::string written_cursor;
  const auto write_batch = [&](const client::FeedBatch& batch) {
    const std::lock_guard lock(output_mutex);
    writer.write_batch(batch);
    if (flags.cursor_file && batch.cursor != written_cursor)
      write_cursor_file(*flags.cursor_file, batch.cursor);
    written_cursor = batch.cursor;
    next_cursor_time = read_monotonic_clock() + kIdleCursorInterval;
  };
  // An unordered transaction can be above the cursor of its batch, and a restart would then repeat it.
  uint64_t highest_clock = 0;
  client::Client(client_options).read_feed(options, [&](const client::FeedBatch& batch) {
    cursor = batch.cursor;
    const bool lacks_cursor = !written_cursor.empty() && get_token_clock(written_cursor) < highest_clock;
    for (const client::FeedTransaction& transaction : batch.transactions)
      highest_clock = std::max<uint64_t>(highest_clock, transaction.get_time().time_since_epoch().count());
    if (!batch.transactions.empty() || lacks_cursor || read_monotonic_clock() >= next_cursor_time)
      write_batch(batch);
    return true;
  });
  if (cursor != written_cursor) write_batch({.cursor = cursor});
}

}  // namespace

void add_feed_command(CLI::App& app) {
  CommandBuilder builder(app);
  builder.get_arguments().timeout_seconds = kDefaultTimeoutSeconds;
  auto flags = std::make_shared<FeedFlags>();
  CLI::App& command = builder
                          .add_command("feed", "Print each confirmed transaction as a line of JSON",
                                       [=](const DataArguments& arguments) { run_feed(arguments, *flags); })
                          .get_command();
  command.footer("An archiver must run. A cursor in --cursor-file or --output takes precedence over --from.");
  command.get_option("--timeout")
      ->description(fmt::format("Seconds to wait for an archiver (default: {})", kDefaultTimeoutSeconds));
  command
      .add_option("--from", flags->from,
                  "Start after a cursor, a token or a time, or at `oldest` (default: `now`)")
      ->type_name("POSITION");
  command.add_option("--until", flags->until, "Stop at a cursor, a token, a time or `now` (default: never)")
      ->type_name("POSITION");
  CLI::Option* cursor_file =
      command
          .add_option("--cursor-file", flags->cursor_file,
                      "Resume at the cursor in this file, and update it after each batch")
          ->type_name("FILE");
  command.add_option("--output", flags->output_file, "Append to this file, and resume at its last cursor")
      ->type_name("FILE")
      ->excludes(cursor_file);
  command.add_flag("--unordered", flags->is_unordered,
                   "Print transactions sooner, in any order, and at least once");
  command.add_option("--prefix", builder.get_arguments().partition,
                     "Only transactions that write a partition that starts with this");
  command
      .add_option("--consumer", flags->consumer, "Only the share of one of several consumers, such as 0/4")
      ->type_name("INDEX/COUNT");
}

}  // namespace tideline
