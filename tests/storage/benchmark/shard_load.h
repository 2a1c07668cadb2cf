// The storage traffic that the `payments` workload causes on one replica.
#pragma once

#include <fmt/format.h>

#include <chrono>
#include <cmath>
#include <random>

#include "base/hash.h"
#include "storage/node_storage.h"

namespace tideline {

class ShardLoad {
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
  };

  ShardLoad(StoredReplica& replica, bool is_leader, uint64_t account_count, bool has_random_ids)
      : shard_(replica.shard),
        store_(*replica.store),
        is_leader_(is_leader),
        account_count_(account_count),
        has_random_ids_(has_random_ids),
        random_(std::random_device()()) {
    store_.set_serving(is_leader);
  }

  // Generates the next accounts of the initial load. Returns false when there are none.
  bool generate_accounts(size_t count) {
    for (; count > 0 && loaded_count_ < account_count_; --count) {
      const std::string partition = get_partition(loaded_count_++);
      for (const char* item : {"balance", "savings"}) add_row(RowKind::kItem, partition, item, "");
    }
    return loaded_count_ < account_count_;
  }

  void generate_transactions(size_t count) {
    totals.transaction_count += count;
    for (; count > 0; --count) {
      const uint64_t choice = random_() % 100;
      const std::string partition = pick_partition();
      if (choice < 2) {
        scanned_partitions_.push_back(partition);
      } else if (choice < 20) {
        add_row(RowKind::kItem, partition, "balance", "").is_written = false;
      } else {
        generate_write(partition, choice);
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
      store_.write_row(get_key(row), row.kind == RowKind::kItem ? Value::make_integer(row.integer)
                                                                : Value::make_bytes(get_bytes(row.value)));
      ++totals.row_count;
      totals.row_bytes +=
          row.partition.size + row.item.size + (row.kind == RowKind::kItem ? 8 : row.value.size);
    }
    const bool has_epoch = std::exchange(log_bytes_, 0) > 0;
    if (has_epoch) log.append_epoch(shard_, {++epoch_index_, 1, std::move(payload_)});
    rows_.clear();
    bytes_.clear();
    scanned_partitions_.clear();
    poll_store();
    return has_epoch;
  }

  // Returns false while the store is backlogged.
  bool poll_store() {
    if (store_.is_checkpoint_due()) store_.start_checkpoint({epoch_index_, std::string(20'000, 'm')});
    store_.poll_events(events_);
    for (const StoreEvent& event : events_) {
      const auto latency = get_time_us() - std::get<ReadCompleted>(event).id;
      totals.read_latencies_ms.push_back(static_cast<float>(latency) / 1000);
    }
    events_.clear();
    return !store_.is_backlogged();
  }

  Totals totals;

 private:
  static constexpr size_t kLogBytesPerWrite = 250;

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
    bool is_written = true;
  };

  static uint64_t get_time_us() {
    return std::chrono::steady_clock::now().time_since_epoch() / std::chrono::microseconds(1);
  }
  static std::string encode_big_endian(uint64_t value, size_t size) {
    value = __builtin_bswap64(value);
    return {reinterpret_cast<const char*>(&value) + sizeof(value) - size, size};
  }

  std::string get_partition(uint64_t account) const {
    return "virginia/" + fmt::format_int(10'000'000 + account * 64 + shard_).str();
  }
  // Zipf 0.6.
  std::string pick_partition() {
    const double uniform = std::uniform_real_distribution<>()(random_);
    return get_partition(static_cast<uint64_t>(uniform * uniform * std::sqrt(uniform) * account_count_));
  }

  // 41% of the writes change a second account, half of them the shard's merchant, if it has one.
  void generate_write(const std::string& partition, uint64_t choice) {
    clock_ += 1 + random_() % 128;
    const std::string stamp = encode_big_endian(clock_, 8) + encode_big_endian(shard_ * 0x100000000 + 1, 6);
    const std::string id = (has_random_ids_ ? encode_big_endian(random_(), 8)
                                            : encode_big_endian(get_time_us() / 1000 - random_() % 50, 6) +
                                                  encode_big_endian(0x7000 | (random_() & 0xFFF), 2)) +
                           encode_big_endian(random_(), 8);
    add_row(RowKind::kRequest, partition, id,
            encode_big_endian(random_(), 8) + encode_big_endian(random_(), 8) + stamp + std::string(5, '\0'));
    // An amount, a counterparty and 8 random bytes.
    std::string entry = get_partition(random_() % account_count_) + encode_big_endian(random_() % 10'000, 8) +
                        encode_big_endian(random_(), 8);
    entry.resize(50, ' ');
    const std::string item = "h/" + stamp + encode_big_endian(choice % 4, 2);
    for (int count = choice >= 67 ? 2 : 1; count > 0; --count) {
      const bool is_merchant = choice >= 80 && shard_ % 3 == 0;
      const std::string account = count == 1    ? partition
                                  : is_merchant ? "virginia/merchant"
                                                : pick_partition();
      add_row(RowKind::kItem, account, choice % 8 == 0 ? "savings" : "balance", "");
      add_row(RowKind::kStampedItem, account, item, entry);
    }
    log_bytes_ += kLogBytesPerWrite;
  }

  Row& add_row(RowKind kind, std::string_view partition, std::string_view item, std::string_view value) {
    const auto add_bytes = [this](std::string_view bytes) {
      bytes_ += bytes;
      return Span{bytes_.size() - bytes.size(), bytes.size()};
    };
    return rows_.emplace_back(Row{kind, add_bytes(partition), add_bytes(item), add_bytes(value),
                                  hash_bytes(partition), static_cast<int64_t>(random_() % 1'000'000)});
  }
  std::string_view get_bytes(Span span) const { return {bytes_.data() + span.offset, span.size}; }
  RowKey get_key(const Row& row) const {
    return {row.kind, get_bytes(row.partition), get_bytes(row.item), row.partition_hash};
  }

  void read_rows() {
    if (totals.transaction_count == 0) return;
    for (const Row& row : rows_) {
      if (row.kind != RowKind::kStampedItem) store_.prefetch_row(get_key(row));
    }
    for (const Row& row : rows_) {
      if (row.kind == RowKind::kStampedItem) continue;
      ++totals.read_count;
      if (!store_.read_cached(get_key(row))) store_.start_read(get_time_us(), get_key(row));
    }
    for (const std::string& partition : scanned_partitions_) {
      store_.start_scan(get_time_us(), {partition, "h/", "h0", true, 20, size_t{1} << 20});
    }
  }

  const ShardId shard_;
  ShardStore& store_;
  const bool is_leader_;
  const uint64_t account_count_;
  const bool has_random_ids_;
  std::mt19937_64 random_;
  uint64_t loaded_count_ = 0;
  uint64_t clock_ = uint64_t{1} << 50;
  EpochIndex epoch_index_ = 0;
  size_t log_bytes_ = 0;
  std::shared_ptr<const std::string> payload_;
  std::string bytes_;
  std::vector<Row> rows_;
  std::vector<std::string> scanned_partitions_;
  std::vector<StoreEvent> events_;
};

}  // namespace tideline
