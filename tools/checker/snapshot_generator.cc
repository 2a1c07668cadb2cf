#include "checker/snapshot_generator.h"

#include <algorithm>
#include <array>

#include "checker/conventions.h"

namespace tideline::checker {
namespace {

constexpr size_t kRecentOperationCount = 16;
constexpr int kPassesPerPin = 3;

// Returns `operation` if it only reads, and otherwise a read of what it writes.
Operation make_read(const Operation& operation) {
  if (operation.is_plain_read()) return operation;
  if (operation.kind == OperationKind::kStampedPut) return {OperationKind::kScan, operation.partition};
  return {OperationKind::kGet, operation.partition, operation.item};
}

Transaction make_read(const Transaction& transaction, const ReadOptions& options) {
  Transaction read{.read_options = options};
  for (const Operation& operation : transaction.operations) read.operations.push_back(make_read(operation));
  return read;
}

}  // namespace

SnapshotGenerator::SnapshotGenerator(const Topology& topology, const WorkloadOptions& options)
    : topology_(topology),
      random_(options.seed + 1),
      run_prefix_(options.run_name + "-"),
      read_percent_(options.sends_snapshot_reads ? random_.draw_element(std::array{5, 20, 50}) : 0),
      sends_pages_(options.sends_pages),
      partitions_by_bucket_(topology.get_bucket_count()) {}

Transaction SnapshotGenerator::make_recent_read(const ReadOptions& options) {
  Transaction read{.read_options = options};
  if (!bank_accounts_.empty() && random_.draw_chance(15)) {
    for (const std::string_view account : bank_accounts_)
      read.operations.push_back({OperationKind::kGet, account, kBankItem});
    return read;
  }
  for (int count = random_.draw_chance(50) ? 1 : random_.draw_integer(2, 5); count > 0; --count)
    read.operations.push_back(random_.draw_element(recent_operations_));
  return read;
}

std::vector<Transaction> SnapshotGenerator::observe_request(const Transaction& transaction) {
  for (const Operation& operation : transaction.operations) {
    if (recent_operations_.size() == kRecentOperationCount)
      recent_operations_.erase(recent_operations_.begin());
    recent_operations_.push_back(make_read(operation));
    partitions_by_bucket_[topology_.splits.find_bucket(topology_.find_shard(operation.partition))] =
        operation.partition;
    if (is_bank_account(operation.partition) && std::ranges::count(bank_accounts_, operation.partition) == 0)
      bank_accounts_.push_back(operation.partition);
  }
  if (!random_.draw_chance(read_percent_)) return {};
  const int choice = random_.draw_integer(0, 99);
  if (choice < 3 && sends_pages_) return {{.read_options = {.mode = ReadMode::kFresh}}};
  if (choice < 13) return {make_recent_read({.mode = ReadMode::kFresh})};
  // No clock may move towards a forged token, which the stamps would show.
  if (choice < 14) return {make_recent_read({.mode = ReadMode::kLocal, .clock = UINT64_MAX - 1})};
  return {make_recent_read(
      {.mode = ReadMode::kLocal,
       .clock = random_.draw_chance(25) ? highest_token_ : 0,
       .max_staleness_ms = random_.draw_element(std::array<uint32_t, 4>{0, 1, 500, UINT32_MAX})})};
}

std::vector<Transaction> SnapshotGenerator::observe_answer(const Transaction& transaction,
                                                           const Answer& answer) {
  std::vector<Transaction> reads;
  const ReadOptions& options = transaction.read_options;
  highest_token_ = std::max(highest_token_, answer.clock);
  if (answer.clock == 0 || read_percent_ == 0) return reads;
  if (options.has_page()) {
    if (PageAnswer page; decode(answer.verdict.results, page) && !page.next_cursor.empty())
      reads.emplace_back(transaction).read_options.page.cursor = page.next_cursor;
  } else if (transaction.operations.empty()) {
    start_passes(answer.clock, reads);
  } else if (transaction.operations.front().kind != OperationKind::kLookUp &&
             random_.draw_chance(read_percent_)) {
    reads.push_back(random_.draw_chance(20) ? make_read(transaction, {.mode = ReadMode::kFresh})
                                            : make_read(transaction, {ReadMode::kLocal, answer.clock}));
  }
  return reads;
}

void SnapshotGenerator::start_passes(uint64_t clock, std::vector<Transaction>& reads) {
  for (int count = 0; count < kPassesPerPin; ++count) {
    const auto shard = static_cast<ShardId>(random_.draw_index(partitions_by_bucket_.size()));
    const std::string_view partition = partitions_by_bucket_[shard];
    if (partition.empty()) continue;
    // The prefix excludes other runs. One more character selects a kind of partition.
    const size_t prefix_size =
        partition.find(run_prefix_) + run_prefix_.size() + (random_.draw_chance(20) ? 1 : 0);
    const PageQuery page{
        .kind = random_.draw_element(std::array{PageKind::kRows, PageKind::kPartitions, PageKind::kSum}),
        .shard = shard,
        .partition_prefix = partition.substr(0, prefix_size),
        .has_item = random_.draw_chance(30),
        .item = random_.draw_element(recent_operations_).item};
    reads.push_back({.read_options = {.mode = ReadMode::kPinned, .clock = clock, .page = page}});
  }
}

std::vector<Transaction> SnapshotGenerator::generate_final_reads() {
  Transaction read;
  for (const std::string_view partition : partitions_by_bucket_) {
    if (!partition.empty()) read.operations.push_back({OperationKind::kScan, partition});
  }
  if (read_percent_ == 0 || read.operations.empty()) return {};
  return {make_read(read, {ReadMode::kLocal, highest_token_}), make_read(read, {.mode = ReadMode::kFresh})};
}

}  // namespace tideline::checker
