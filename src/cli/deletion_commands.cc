// `tideline delete-range` and `erase`, which delete any number of rows in pages.
#include <fmt/core.h>

#include "archive/clock_text.h"
#include "cli/admin_clients.h"
#include "cli/commands.h"
#include "cli/data_command.h"
#include "cli/shell_quoting.h"
#include "cli/standard_streams.h"
#include "model/limits.h"
#include "model/stamped_item.h"

namespace tideline {
namespace {

using Clock = std::chrono::steady_clock;

// The check of a page has its values, and each delete its key again.
constexpr size_t kMaxPageBytes = kMaxTransactionBytes / 2;
// Rows that are written behind a pass need another.
constexpr int kMaxErasurePassCount = 10;

struct DeletionFlags {
  std::string start_item;
  std::string end_item;
  std::string prefix;
  bool waits_for_purge = false;
  bool is_confirmed = false;
};

Duration get_timeout(const DataArguments& arguments) {
  return std::chrono::ceil<Duration>(std::chrono::duration<double>(arguments.timeout_seconds));
}

bool is_history_on_all_shards(const ClusterRetention& cluster, std::string_view item) {
  const auto get_clock = [](const ReplicaRetention& replica) { return replica.horizons.clock; };
  return std::ranges::all_of(cluster.shards, [&](const std::vector<ReplicaRetention>& replicas) {
    return std::ranges::max_element(replicas, {}, get_clock)->horizons.history_scope.is_history(item);
  });
}

class RangeDeleter {
 public:
  explicit RangeDeleter(const DataArguments& arguments)
      : client_(make_client(arguments)), partition_(arguments.partition), timeout_(get_timeout(arguments)) {}

  // Fails if the partition has no rows, or has a balance. Later deletions fail at a balance too.
  void guard_erasure(const RetentionClient& retention) {
    guard_retention_ = &retention;
    std::vector<client::Row> rows = scan_page("", "");
    if (rows.empty()) {
      throw std::runtime_error(
          fmt::format("nothing was erased, because the partition {} has no rows. If its name is right, and "
                      "its rows were deleted "
                      "earlier, add --confirm",
                      quote_argument(partition_)));
    }
    while (!rows.empty()) rows = scan_page(rows.back().item + '\0', "");
  }

  // Deletes the items in [start, end), where an empty `end` means no bound. Each page is one transaction,
  // which commits only if its part of the range is unchanged. Returns true if the whole range was one page.
  bool delete_range(std::string start, const std::string& end) {
    bool is_first_page = true;
    for (Clock::time_point deadline = Clock::now() + timeout_;;) {
      std::vector<client::Row> rows = scan_page(start, end);
      if (rows.empty()) return is_first_page;
      const size_t row_count = count_fitting_rows(rows);
      const bool is_last_page = row_count == rows.size() && row_count < page_row_count_;
      rows.resize(row_count);
      if (!try_delete_page({start, end, is_last_page ? page_row_count_ : static_cast<uint32_t>(row_count)},
                           rows)) {
        if (Clock::now() >= deadline)
          exit_early(ExitStatus::kAborted, "other clients keep changing the range");
        page_row_count_ = std::max<uint32_t>(row_count / 2, 1);
        continue;
      }
      if (is_last_page) return is_first_page;
      start = rows.back().item + '\0';
      is_first_page = false;
      page_row_count_ = std::min<uint32_t>(2 * page_row_count_, kMaxScanLimit);
      deadline = Clock::now() + timeout_;
    }
  }

  uint64_t get_deleted_count() const { return deleted_count_; }
  [[noreturn]] void exit_early(ExitStatus status, const std::string& cause) const {
    exit_with_message(
        status, fmt::format("{}; {} rows were deleted before; repeat the command", cause, deleted_count_));
  }

 private:
  std::vector<client::Row> scan_page(const std::string& start, const std::string& end) {
    while (true) {
      client::Result result =
          client_.execute(client::Transaction().scan(partition_, {start, end, page_row_count_}));
      if (result.reject_reason != client::RejectReason::kResultTooLarge || page_row_count_ == 1) {
        require_commit(result);
        if (guard_retention_ != nullptr) refuse_balances(result.reads.at(0).rows);
        return std::move(result.reads.at(0).rows);
      }
      page_row_count_ = (page_row_count_ + 3) / 4;
    }
  }

  // The amounts of stamped history are no balances.
  void refuse_balances(const std::vector<client::Row>& rows) const {
    // It is fetched after the scan, because a shard logs a plain prefix before the first write under it.
    std::optional<ClusterRetention> cluster;
    for (const client::Row& row : rows) {
      if (row.value.integer == 0) continue;
      if (has_stamp_suffix(row.item)) {
        if (!cluster) cluster = guard_retention_->fetch_retention(timeout_);
        if (is_history_on_all_shards(*cluster, row.item)) continue;
      }
      throw std::runtime_error(
          fmt::format("the item {} has the integer {}, which may be money; {} rows were deleted. Transfer it "
                      "first, or add "
                      "--confirm to delete it",
                      quote_argument(row.item), row.value.integer, deleted_count_));
    }
  }

  size_t count_fitting_rows(const std::vector<client::Row>& rows) const {
    size_t row_count = 0;
    for (size_t byte_count = 0; row_count < rows.size() && byte_count < kMaxPageBytes; ++row_count)
      byte_count += partition_.size() + 2 * rows[row_count].item.size() + rows[row_count].value.bytes.size();
    return row_count;
  }

  bool try_delete_page(const client::ScanRange& range, const std::vector<client::Row>& rows) {
    client::Transaction transaction;
    transaction.check_range(partition_, range, rows);
    for (const client::Row& row : rows) transaction.remove(partition_, row.item);
    const client::Result result = client_.execute(transaction);
    if (result.outcome == client::Outcome::kRejected) return false;
    require_commit(result);
    deleted_count_ += rows.size();
    return true;
  }

  void require_commit(const client::Result& result) const {
    if (result.is_committed()) return;
    if (deleted_count_ == 0 && result.outcome != client::Outcome::kUnknown) exit_with_failure(result);
    exit_early(ExitStatus::kUnknown, result.to_string());
  }

  client::Client client_;
  const std::string partition_;
  const Duration timeout_;
  uint32_t page_row_count_ = kMaxScanLimit;
  uint64_t deleted_count_ = 0;
  // Null unless balances must not be deleted.
  const RetentionClient* guard_retention_ = nullptr;
};

void run_delete_range(const DataArguments& arguments, const DeletionFlags& flags) {
  if (flags.prefix.empty() && flags.end_item.empty())
    throw std::runtime_error("pass START and END, or --prefix");
  if (flags.prefix.empty() && flags.end_item <= flags.start_item) {
    throw std::runtime_error(fmt::format("END {} must be after START {}", quote_argument(flags.end_item),
                                         quote_argument(flags.start_item)));
  }
  RangeDeleter deleter(arguments);
  flags.prefix.empty() ? deleter.delete_range(flags.start_item, flags.end_item)
                       : deleter.delete_range(flags.prefix, client::get_prefix_end(flags.prefix));
  fmt::print("deleted {} rows\n", deleter.get_deleted_count());
}

void run_erase(const DataArguments& arguments, const DeletionFlags& flags) {
  const RetentionClient retention = make_retention_client(arguments.connection);
  const Duration timeout = get_timeout(arguments);
  const Duration result_duration(
      retention.fetch_retention(timeout).settings.policy.get_effective_result_duration());
  retention.check_update_access();
  if (result_duration == Duration::zero()) {
    throw std::runtime_error(
        "nothing was erased, because the stored results of requests are kept forever, and may have the "
        "partition's "
        "values. First limit them, as with: tideline retention set --results 24h --confirm");
  }
  RangeDeleter deleter(arguments);
  if (!flags.is_confirmed) deleter.guard_erasure(retention);
  for (int pass_count = 1; !deleter.delete_range("", ""); ++pass_count) {
    if (pass_count == kMaxErasurePassCount)
      deleter.exit_early(ExitStatus::kAborted, "other clients keep writing the partition");
  }
  fmt::print("deleted {} rows\n", deleter.get_deleted_count());
  flush_standard_output();
  const uint64_t clock = retention.fetch_retention(timeout).clock;
  // The policy tells the deadline, even if another command has changed the retention meanwhile.
  const RetentionPolicy policy{.result_duration_us = static_cast<uint64_t>(result_duration.count())};
  retention.update_settings({.policy = policy, .erasure_clock = clock}, timeout);
  fmt::print("erasure {} is recorded; stored results may have its values until {}, and a purge follows\n",
             archive::format_clock(clock), archive::format_clock(clock + result_duration.count()));
  if (!flags.waits_for_purge) return;
  flush_standard_output();
  retention.wait_until_purged({clock, clock}, 2 * result_duration + std::chrono::days(1));
  fmt::print("the erasure is complete\n");
}

}  // namespace

void add_deletion_commands(CLI::App& app) {
  CommandBuilder builder(app);
  DataArguments& arguments = builder.get_arguments();
  const auto flags = std::make_shared<DeletionFlags>();

  CLI::App& range =
      builder
          .add_command("delete-range", "Delete a range of items, in transactions of up to 10,000 rows",
                       [flags](const DataArguments& parsed) { run_delete_range(parsed, *flags); })
          .add_positional("PARTITION", arguments.partition, "Partition of the items")
          .get_command();
  CLI::Option* const start = range.add_option("START", flags->start_item, "The first item; it may be empty");
  range.add_option("END", flags->end_item, "The first item that stays");
  range.add_option("--prefix", flags->prefix, "Delete the items that start with this instead")
      ->excludes(start);

  CLI::App& erase =
      builder
          .add_command("erase",
                       "Delete a partition, and have its values removed from stored results and all files",
                       [flags](const DataArguments& parsed) { run_erase(parsed, *flags); })
          .add_positional("PARTITION", arguments.partition,
                          "Partition to erase, such as a customer's account")
          .get_command();
  erase.add_flag("--wait", flags->waits_for_purge, "Return only when no node has the values");
  erase.add_flag("--confirm", flags->is_confirmed, "Also erase a partition that has a balance, or no rows");
}

}  // namespace tideline
