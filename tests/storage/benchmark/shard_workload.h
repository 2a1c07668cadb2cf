// The storage traffic that the `payments` workload causes on one replica.
#pragma once

#include <fmt/format.h>

#include <chrono>
#include <cmath>
#include <deque>
#include <random>

#include "base/hash.h"
#include "model/answer.h"
#include "storage/node_storage.h"

namespace tideline {

struct LoadOptions {
  uint64_t account_count = 625'000;
  bool has_random_ids = false;
  bool has_opaque_entries = false;
  // If it is not 0, a replica also checkpoints after this many transactions, however busy the machine is.
  uint64_t checkpoint_transaction_count = 0;
  // Every replica serves a third of the reads and statements, at an earlier clock.
  bool has_local_reads = false;
};

class ShardWorkload {
 public:
  struct Totals {
    uint64_t transaction_count = 0;
    uint64_t row_count = 0;
    // Partitions, items and values.
    uint64_t row_bytes = 0;
    uint64_t read_count = 0;
    uint64_t backlogged_count = 0;
    // From start_read or start_scan to the poll that returned the result.
    std::vector<float> read_latencies_ms;
    uint64_t too_old_count = 0;
    uint64_t summed_row_count = 0;
  };

  ShardWorkload(StoredReplica& replica, bool is_leader, const LoadOptions& options)
      : shard_(replica.shard),
        store_(*replica.store),
        is_leader_(is_leader),
        options_(options),
        random_(std::random_device()()) {
    store_.set_serving(is_leader);
    reader_.set_checkpoint_clock(0);
  }

  // Generates the next accounts of the initial load. Returns false when there are none.
  bool generate_accounts(size_t count) {
    for (; count > 0 && loaded_count_ < options_.account_count; --count) {
      const std::string partition = get_partition(get_account_number(loaded_count_++));
      for (const char* item : {"balance", "savings"}) add_row(RowKind::kItem, partition, item, "");
    }
    return loaded_count_ < options_.account_count;
  }

  void generate_transactions(size_t count) {
    totals.transaction_count += count;
    for (; count > 0; --count) {
      const uint64_t choice = random_() % 100;
      const uint32_t account = pick_account();
      if (choice < 20 && options_.has_local_reads) {
        // A tenth of them read the account that may be a merchant.
        if (random_() % kReplicaCount == 0)
          local_reads_.emplace_back(get_partition(random_() % 10 == 0 ? 0 : account), choice < 2);
      } else if (choice < 2) {
        scanned_partitions_.push_back(get_partition(account));
      } else if (choice < 20) {
        add_row(RowKind::kItem, get_partition(account), "balance", "").is_written = false;
      } else {
        generate_write(account, choice);
      }
    }
    payload_ = std::make_shared<const std::string>(log_bytes_, 'x');
  }

  // Passes the generated work to the log and the store. Returns true if it appended an epoch.
  bool apply_work(Log& log) {
    if (store_.is_backlogged()) ++totals.backlogged_count;
    if (is_leader_) read_rows();
    for (const Row& row : rows_) {
      if (!row.is_written) continue;
      if (row.kind == RowKind::kItem) {
        store_.write_row(get_key(row), Value::make_integer(row.integer), {row.clock, row.integer % 1000});
      } else {
        store_.write_row(get_key(row), Value::make_bytes(get_bytes(row.value)), {row.clock});
      }
      ++totals.row_count;
      totals.row_bytes +=
          row.partition.size + row.item.size + (row.kind == RowKind::kItem ? 8 : row.value.size);
    }
    read_locally();
    const bool has_epoch = std::exchange(log_bytes_, 0) > 0;
    if (has_epoch) log.append_epoch(shard_, {++epoch_index_, 1, std::move(payload_)});
    rows_.clear();
    bytes_.clear();
    scanned_partitions_.clear();
    if (const uint64_t period = options_.checkpoint_transaction_count;
        period > 0 && totals.transaction_count >= (forced_checkpoint_count_ + 1) * period) {
      ++forced_checkpoint_count_;
      start_checkpoint();
    }
    poll_store();
    return has_epoch;
  }

  void restart_serving() {
    store_.set_serving(false);
    store_.set_serving(is_leader_);
  }

  void start_checkpoint() { store_.start_checkpoint({epoch_index_, std::string(2000, 'm')}); }

  // A leader pins the present clock, and sums all balances page by page.
  void start_sum() {
    is_summing_ = is_leader_ && reader_.create_pin(kSumId, clock_) && reader_.seal_pin(kSumId, clock_);
    if (is_summing_) start_sum_page("");
  }
  bool is_summing() const { return is_summing_; }

  // Returns false while the store is backlogged, or too many reads are pending.
  bool poll_store() {
    if (store_.is_checkpoint_due()) start_checkpoint();
    store_.poll_events(events_);
    for (const StoreEvent& event : events_) record_latency(std::get<ReadCompleted>(event).id);
    events_.clear();
    reader_.poll_results(results_);
    for (const VersionedResult& result : results_) {
      totals.too_old_count += result.is_too_old ? 1 : 0;
      result.id == kSumId ? continue_sum(result.page) : record_latency(result.id);
    }
    results_.clear();
    return !store_.is_backlogged() && pending_read_count_ < kMaxPendingReadCount;
  }

  Totals totals;

 private:
  static constexpr size_t kLogBytesPerWrite = 70;
  static constexpr size_t kMaxPendingReadCount = 512;
  static constexpr ReadId kSumId = 1;
  // The age of the clock of a local read, in calls of apply_work.
  static constexpr size_t kStalenessTickCount = 300;
  static constexpr size_t kEntryBytes = 50;
  static constexpr uint64_t kSiteAccountCount = 8'000'000;

  // A range of bytes_.
  struct Span {
    size_t offset;
    size_t size;
  };
  struct Row {
    RowKind kind;
    Span partition;
    Span item;
    Span value;
    uint64_t partition_hash;
    int64_t integer;
    uint64_t clock;
    bool is_written = true;
  };

  static uint64_t get_time_us() {
    return std::chrono::steady_clock::now().time_since_epoch() / std::chrono::microseconds(1);
  }
  static std::string encode_big_endian(uint64_t value) {
    value = __builtin_bswap64(value);
    return {reinterpret_cast<const char*>(&value), sizeof(value)};
  }

  // Fewer accounts are a sample of the same range of numbers.
  uint32_t get_account_number(uint64_t index) const {
    const uint64_t spacing = std::max<uint64_t>(kSiteAccountCount / options_.account_count, 1);
    return index * spacing + (index * 0x9E3779B97F4A7C15 >> 32) % spacing;
  }
  static std::string get_partition(uint32_t account) { return "virginia/" + fmt::format_int(account).str(); }
  // Zipf 0.6.
  uint32_t pick_account() {
    const double uniform = std::uniform_real_distribution<>()(random_);
    const auto rank = static_cast<uint64_t>(uniform * uniform * std::sqrt(uniform) * options_.account_count);
    return get_account_number(rank * 1'000'003 % options_.account_count);
  }

  // The rows have the layout that the `payments` workload gives them. 41% of the writes change a second
  // account, half of them the shard's merchant, if it has one.
  void generate_write(uint32_t account, uint64_t choice) {
    // With fewer accounts, a run that has as many rows per account covers as much time.
    clock_ += 1 + random_() % (160 * LoadOptions().account_count / options_.account_count + 1);
    const bool is_transfer = choice >= 67;
    const Stamp stamp{clock_, is_transfer ? static_cast<ShardId>(random_() % 64) : shard_, 1};
    const uint64_t id_time_ms = clock_ / 1000 - random_() % (is_transfer ? 100 : 4);
    const std::string id =
        encode_big_endian(options_.has_random_ids ? random_() : id_time_ms << 16 | 0x7000 | random_() >> 52) +
        encode_big_endian(uint64_t{2} << 62 | random_() >> 2);
    add_row(RowKind::kRequest, get_partition(account), id,
            encode(random_(), Verdict{.outcome = Outcome::kCommitted, .stamp = stamp}));
    const bool is_move = choice >= 52 && !is_transfer;
    const auto amount = static_cast<int64_t>(1 + random_() % 1000);
    const auto add_leg = [&](uint32_t leg_account, int64_t leg_amount, uint32_t counterparty,
                             uint16_t index) {
      add_row(RowKind::kItem, get_partition(leg_account), "balance", "");
      std::string item = "h/";
      append_stamp_suffix(item, stamp, index);
      add_row(RowKind::kStampedItem, get_partition(leg_account), item,
              make_entry(id, leg_amount, leg_account * 5, counterparty, choice));
    };
    const auto pick_counterparty = [&] { return random_() % (5 * kSiteAccountCount); };
    add_leg(account, choice < 37 ? amount : -amount, is_transfer ? pick_counterparty() : account * 5, 1);
    if (is_move) add_row(RowKind::kItem, get_partition(account), "savings", "");
    if (is_transfer)
      add_leg(choice >= 80 && shard_ % 3 == 0 ? kSiteAccountCount : pick_account(), amount,
              pick_counterparty(), 3);
    log_bytes_ += kLogBytesPerWrite;
  }

  std::string make_entry(std::string_view id, int64_t amount, uint32_t account, uint32_t counterparty,
                         uint64_t choice) {
    std::string entry = "a run id";
    const auto append_fields = [&](const auto&... fields) {
      (entry.append(reinterpret_cast<const char*>(&fields), sizeof(fields)), ...);
    };
    if (options_.has_opaque_entries) {
      append_fields(random_(), random_(), random_(), random_(), random_(), random_());
    } else {
      entry += id;
      append_fields(amount, account, counterparty, static_cast<uint32_t>(choice / 17),
                    static_cast<uint8_t>(choice / 23));
    }
    entry.resize(kEntryBytes);
    return entry;
  }

  Row& add_row(RowKind kind, std::string_view partition, std::string_view item, std::string_view value) {
    const auto add_bytes = [this](std::string_view bytes) {
      bytes_ += bytes;
      return Span{bytes_.size() - bytes.size(), bytes.size()};
    };
    return rows_.emplace_back(Row{kind, add_bytes(partition), add_bytes(item), add_bytes(value),
                                  hash_bytes(partition), static_cast<int64_t>(random_() % 1'000'000),
                                  clock_});
  }
  std::string_view get_bytes(Span span) const { return {bytes_.data() + span.offset, span.size}; }
  RowKey get_key(const Row& row) const {
    return {row.kind, get_bytes(row.partition), get_bytes(row.item), row.partition_hash};
  }

  // The id of a read is its start time, and a serial number.
  ReadId make_read_id() {
    ++pending_read_count_;
    return get_time_us() << 12 | (++serial_number_ & 0xFFF);
  }
  void record_latency(ReadId id) {
    --pending_read_count_;
    totals.read_latencies_ms.push_back(static_cast<float>(get_time_us() - (id >> 12)) / 1000);
  }

  void start_sum_page(std::string_view cursor) {
    reader_.start_page(kSumId, kSumId, {.content = PageContent::kSum, .cursor = cursor, .item = "balance"});
  }
  void continue_sum(const Page& page) {
    totals.summed_row_count += page.integer_count;
    is_summing_ = !page.next_cursor.empty();
    is_summing_ ? start_sum_page(page.next_cursor) : reader_.release_pin(kSumId);
  }

  void read_locally() {
    recent_clocks_.push_back(clock_);
    if (recent_clocks_.size() > kStalenessTickCount) recent_clocks_.pop_front();
    const uint64_t clock = recent_clocks_.front();
    for (const auto& [partition, is_scan] : std::exchange(local_reads_, {})) {
      const RowKey key{RowKind::kItem, partition, "balance", hash_bytes(partition)};
      totals.read_count += is_scan ? 0 : 1;
      if (is_scan) {
        reader_.start_scan(make_read_id(), make_statement(partition), clock);
      } else if (!reader_.read_cached(key, clock)) {
        reader_.start_read(make_read_id(), key, clock);
      }
    }
  }

  static ScanRequest make_statement(std::string_view partition) {
    return {partition, "h/", "h0", true, 20, size_t{1} << 20};
  }

  void read_rows() {
    if (totals.transaction_count == 0) return;
    for (const Row& row : rows_) {
      if (row.kind != RowKind::kStampedItem) store_.prefetch_row(get_key(row));
    }
    for (const Row& row : rows_) {
      if (row.kind == RowKind::kStampedItem) continue;
      ++totals.read_count;
      if (!store_.read_cached(get_key(row))) store_.start_read(make_read_id(), get_key(row));
    }
    for (const std::string& partition : scanned_partitions_) {
      store_.start_scan(make_read_id(), make_statement(partition));
    }
  }

  const ShardId shard_;
  ShardStore& store_;
  VersionedReader& reader_ = store_.get_versioned_reader();
  const bool is_leader_;
  const LoadOptions options_;
  std::mt19937_64 random_;
  uint64_t loaded_count_ = 0;
  uint64_t forced_checkpoint_count_ = 0;
  uint64_t clock_ = 1'800'000'000'000'000;
  EpochIndex epoch_index_ = 0;
  size_t log_bytes_ = 0;
  std::shared_ptr<const std::string> payload_;
  std::string bytes_;
  std::vector<Row> rows_;
  std::vector<std::string> scanned_partitions_;
  // Partitions, and whether the read is a statement.
  std::vector<std::pair<std::string, bool>> local_reads_;
  std::deque<uint64_t> recent_clocks_;
  uint64_t serial_number_ = 0;
  size_t pending_read_count_ = 0;
  bool is_summing_ = false;
  std::vector<StoreEvent> events_;
  std::vector<VersionedResult> results_;
};

}  // namespace tideline
