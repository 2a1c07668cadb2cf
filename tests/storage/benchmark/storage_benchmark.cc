// Measures the CPU, memory and disk that one node's storage needs under the `payments` workload.
//
// A third of the replicas lead. Per-transaction figures are scaled to all three copies of a transaction. They
// exclude the generation of the load.
#include <fcntl.h>
#include <sys/resource.h>

#include <CLI/CLI.hpp>
#include <deque>
#include <fstream>
#include <thread>

#include "shard_workload.h"
#include "storage/io/file_system.h"
#include "storage/io/thread_pool.h"

namespace tideline {
namespace {

using Clock = std::chrono::steady_clock;
using Totals = std::map<std::string, double>;

constexpr uint16_t kWorkerCount = 4;

struct Options {
  std::filesystem::path directory;
  size_t replica_count = 39;
  size_t shard_rate = 15'625;
  int interval_seconds = 10;
  int interval_count = 3;
  bool has_sum = false;
  bool has_takeover = false;
  bool evicts_tables = false;
  LoadOptions load;
  StorageOptions storage;
};

double get_thread_cpu_seconds() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_nsec) * 1e-9;
}

double get_seconds_since(Clock::time_point time) {
  return std::chrono::duration<double>(Clock::now() - time).count();
}

class Benchmark {
 public:
  explicit Benchmark(const Options& options)
      : options_(options),
        topology_{.sites = {{"a"}, {"b"}, {"c"}}, .nodes = {{"a", 0}, {"b", 1}, {"c", 2}}},
        config_{
            {options.directory, "benchmark", &topology_, 0}, options.storage, kWorkerCount, [](uint16_t) {}} {
    for (size_t shard = 0; shard < options.replica_count; ++shard) {
      const bool is_leader = shard < (options.replica_count + 2) / 3;
      topology_.shards.push_back(
          {is_leader ? std::array<NodeId, 3>{0, 1, 2} : std::array<NodeId, 3>{1, 0, 2}});
    }
    const absl::Status status = NodeStorage::create_storage(config_.location, "");
    if (!status.ok()) throw std::runtime_error(status.ToString());
    open_storage();
    for (uint16_t worker = 0; worker < kWorkerCount; ++worker) {
      for (StoredReplica& replica : storage_->take_replicas(worker)) {
        loads_[worker].emplace_back(replica, topology_.find_replica_index(replica.shard, 0) == 0,
                                    options.load);
      }
    }
  }

  ~Benchmark() {
    storage_.reset();
    std::filesystem::remove_all(options_.directory);
  }

  void run_benchmark() {
    const Clock::time_point start_time = Clock::now();
    run_workers([this](uint16_t worker) { load_accounts(worker); });
    fmt::print("load: {:.0f} rows/s on this node\n", read_totals()["rows"] / get_seconds_since(start_time));
    flush_buffers();
    if (options_.has_takeover) take_over_shards();
    const std::jthread evictor([this](const std::stop_token& stop_token) {
      while (options_.evicts_tables && sleep_unless_stopped(stop_token, std::chrono::milliseconds(500)))
        evict_tables();
    });
    Totals before = read_totals();
    for (int interval = 0; interval < options_.interval_count; ++interval) {
      measure_interval(options_.has_sum && interval + 1 == options_.interval_count);
    }
    flush_buffers();
    Totals after = read_totals();
    const auto get_ratio = [&](const char* name) {
      return (after[name] - before[name]) / after["transactions"];
    };
    fmt::print(
        "whole run and final flush: {:.0f} checkpoints per replica; bytes per transaction: flush {:.1f} "
        "compaction {:.1f} stored {:.1f}; us per transaction: worker {:.2f} flush {:.2f} compaction {:.2f} "
        "scan {:.2f}; file reads per statement {:.1f}\n",
        after["store_checkpoints_total"] / static_cast<double>(options_.replica_count),
        get_ratio("store_flushed_bytes_total"), get_ratio("store_compacted_bytes_total"),
        get_ratio("store_table_bytes"), 1e6 * get_ratio("worker"), 1e6 * get_ratio("store-flush"),
        1e6 * get_ratio("store-compact"), 1e6 * get_ratio("store-scan"),
        get_ratio("store-scan syscr:") / get_ratio("store_scans_total"));
    open_storage();
  }

 private:
  void open_storage() {
    storage_.reset();
    const Clock::time_point start_time = Clock::now();
    storage_ = NodeStorage::open_storage(config_).value();
    fmt::print("open: {:.3f} s\n", get_seconds_since(start_time));
  }

  void run_workers(const std::function<void(uint16_t)>& run_worker) {
    std::atomic<size_t> running_count = kWorkerCount;
    std::vector<std::jthread> threads;
    for (uint16_t worker = 0; worker < kWorkerCount; ++worker) {
      threads.emplace_back([&, worker] {
        run_worker(worker);
        // Only a poll releases flushed buffers, for whose memory another worker may be waiting.
        for (--running_count; running_count > 0; std::this_thread::sleep_for(std::chrono::milliseconds(1)))
          std::ranges::for_each(loads_[worker], &ShardWorkload::poll_store);
      });
    }
  }

  void apply_work(uint16_t worker) {
    const double start_seconds = get_thread_cpu_seconds();
    bool has_epoch = false;
    for (ShardWorkload& load : loads_[worker]) has_epoch |= load.apply_work(storage_->get_log(worker));
    if (has_epoch) storage_->get_log(worker).submit_batch();
    worker_cpu_seconds_[worker] += get_thread_cpu_seconds() - start_seconds;
    while (std::ranges::count(loads_[worker], false, &ShardWorkload::poll_store) > 0) {
      std::this_thread::sleep_for(std::chrono::milliseconds(1));
    }
  }

  void load_accounts(uint16_t worker) {
    for (bool has_more = true; has_more;) {
      has_more = false;
      for (ShardWorkload& load : loads_[worker]) has_more |= load.generate_accounts(500);
      apply_work(worker);
    }
  }

  void flush_buffers() {
    for (auto& loads : loads_) std::ranges::for_each(loads, &ShardWorkload::start_checkpoint);
    while (read_totals()["store_write_buffer_bytes"] > 0) {
      std::this_thread::sleep_for(std::chrono::milliseconds(10));
      for (auto& loads : loads_) std::ranges::for_each(loads, &ShardWorkload::poll_store);
    }
  }

  // Leaves each leader with the empty row cache and the cold page cache of a former follower.
  void take_over_shards() {
    for (auto& loads : loads_) std::ranges::for_each(loads, &ShardWorkload::restart_serving);
    evict_tables();
  }

  void evict_tables() const {
    FileSystem file_system;
    for (const auto& entry : std::filesystem::recursive_directory_iterator(options_.directory)) {
      if (entry.path().extension() != ".sst") continue;
      try {
        File(file_system, entry.path(), O_RDONLY).advise_access(POSIX_FADV_DONTNEED);
      } catch (const StorageError&) {
        // A compaction has removed the table.
      }
    }
  }

  // One iteration per millisecond of offered load.
  void run_transactions(uint16_t worker, bool has_sum) {
    const Clock::time_point start_time = Clock::now();
    if (has_sum) std::ranges::for_each(loads_[worker], &ShardWorkload::start_sum);
    for (size_t tick = 0; tick < size_t{1000} * options_.interval_seconds; ++tick) {
      std::this_thread::sleep_until(start_time + std::chrono::milliseconds(tick));
      const size_t count = options_.shard_rate * (tick + 1) / 1000 - options_.shard_rate * tick / 1000;
      for (ShardWorkload& load : loads_[worker]) load.generate_transactions(count);
      apply_work(worker);
      if (std::ranges::any_of(loads_[worker], &ShardWorkload::is_summing))
        sum_seconds_[worker] = get_seconds_since(start_time);
    }
  }

  Totals read_totals() const {
    Totals totals;
    for (const StorageStatistic& statistic : storage_->get_statistics())
      totals[statistic.name] = statistic.value;
    for (const auto& task : std::filesystem::directory_iterator("/proc/self/task")) {
      std::string name;
      double cpu_nanoseconds = 0;
      std::ifstream(task.path() / "comm") >> name;
      std::ifstream(task.path() / "schedstat") >> cpu_nanoseconds;
      totals[name] += cpu_nanoseconds * 1e-9;
      std::ifstream io_counters(task.path() / "io");
      std::string counter_name;
      for (double count = 0; io_counters >> counter_name >> count;)
        totals[name + " " + counter_name] += count;
    }
    for (uint16_t worker = 0; worker < kWorkerCount; ++worker) {
      totals["worker"] += worker_cpu_seconds_[worker];
      for (const ShardWorkload& load : loads_[worker]) {
        totals["transactions"] += static_cast<double>(load.totals.transaction_count) / kReplicaCount;
        totals["rows"] += static_cast<double>(load.totals.row_count);
        totals["row_bytes"] += static_cast<double>(load.totals.row_bytes);
        totals["summed_rows"] += static_cast<double>(load.totals.summed_row_count);
        totals["too_old"] += static_cast<double>(load.totals.too_old_count);
        totals["reads"] += static_cast<double>(load.totals.read_count);
        totals["backlogged"] += static_cast<double>(load.totals.backlogged_count);
      }
    }
    return totals;
  }

  std::string take_read_latencies() {
    std::vector<float> latencies = {0};
    for (auto& loads : loads_) {
      for (ShardWorkload& load : loads) {
        std::ranges::copy(std::exchange(load.totals.read_latencies_ms, {}), std::back_inserter(latencies));
      }
    }
    std::ranges::sort(latencies);
    return fmt::format("p50 {:.2f} p99 {:.2f}", latencies[latencies.size() / 2],
                       latencies[latencies.size() * 99 / 100]);
  }

  void measure_interval(bool has_sum) {
    Totals before = read_totals();
    const Clock::time_point start_time = Clock::now();
    run_workers([&](uint16_t worker) { run_transactions(worker, has_sum); });
    Totals after = read_totals();
    const auto get_change = [&](const char* name) { return after[name] - before[name]; };
    const auto get_ratio = [&](const char* name) { return get_change(name) / get_change("transactions"); };

    fmt::print("{:.1f} s; us per transaction:", get_seconds_since(start_time));
    double store_cpu = 0;
    for (const char* name : {"worker", "store-flush", "store-compact", "store-read", "store-scan",
                             "store-memory", "store-maintain"}) {
      fmt::print(" {} {:.2f}", name, get_ratio(name) * 1e6);
      store_cpu += get_ratio(name) * 1e6;
    }
    fmt::print(" = {:.2f}, log {:.2f}\n", store_cpu, (get_ratio("log-write") + get_ratio("log-read")) * 1e6);
    fmt::print(
        "  bytes per transaction: rows {:.0f} log {:.0f} flush {:.0f} compaction {:.0f}; log sync {:.2f} ms; "
        "misses {:.2f}%; read ms {}; backlogged {}; too old {}\n",
        get_ratio("row_bytes"), get_ratio("log_written_bytes_total"), get_ratio("store_flushed_bytes_total"),
        get_ratio("store_compacted_bytes_total"),
        1e3 * get_change("log_sync_seconds_total") / get_change("log_syncs_total"),
        100 * get_change("store_background_reads_total") / get_change("reads"), take_read_latencies(),
        get_change("backlogged"), get_change("too_old"));
    fmt::print("  point reads per transaction of a leader: {:.2f} calls, {:.2f} KiB from the disk\n",
               get_ratio("store-read syscr:") / leader_factor_,
               get_ratio("store-read read_bytes:") / 1024 / leader_factor_);
    if (has_sum) {
      fmt::print("  sum: {:.0f} rows in {:.2f} s, with {:.2f} s of CPU\n", get_change("summed_rows"),
                 std::ranges::max(sum_seconds_), get_change("store-page"));
    }
    rusage usage{};
    getrusage(RUSAGE_SELF, &usage);
    fmt::print("  MiB: peak RSS {}", usage.ru_maxrss >> 10);
    for (const char* name : {"write_buffer", "retained_version", "row_cache", "resident_table", "filter",
                             "open_table", "table"}) {
      fmt::print(" {} {:.0f}", name, after[fmt::format("store_{}_bytes", name)] / (1 << 20));
    }
    fmt::print("\n");
    std::fflush(stdout);
  }

  const Options options_;
  // The leaders among every three replicas.
  const double leader_factor_ = 3 * std::ceil(static_cast<double>(options_.replica_count) / 3) /
                                static_cast<double>(options_.replica_count);
  Topology topology_;
  const StorageConfig config_;
  std::unique_ptr<NodeStorage> storage_;
  std::array<std::deque<ShardWorkload>, kWorkerCount> loads_;
  std::array<double, kWorkerCount> worker_cpu_seconds_{};
  std::array<double, kWorkerCount> sum_seconds_{};
};

}  // namespace
}  // namespace tideline

int main(int argument_count, char** arguments) {
  tideline::Options options;
  CLI::App app("Measures one node's storage under the payments workload.");
  app.option_defaults()->always_capture_default();
  app.add_option("directory", options.directory, "A new directory, which is removed afterwards")
      ->required()
      ->check(CLI::NonexistentPath);
  app.add_option("--replicas", options.replica_count)->check(CLI::Range(1, 192));
  app.add_option("--accounts", options.load.account_count, "Per shard")->check(CLI::PositiveNumber);
  app.add_option("--rate", options.shard_rate, "Transactions per second per shard")
      ->check(CLI::PositiveNumber);
  app.add_option("--interval", options.interval_seconds, "Seconds per report")->check(CLI::PositiveNumber);
  app.add_option("--intervals", options.interval_count);
  app.add_flag("--random-ids", options.load.has_random_ids, "Instead of UUIDv7");
  app.add_flag("--opaque", options.load.has_opaque_entries, "42 random bytes in each history entry");
  app.add_flag("--local-reads", options.load.has_local_reads, "Read at earlier clocks, on all replicas");
  app.add_flag("--sum", options.has_sum, "Sum the balances of the leaders during the last interval");
  app.add_flag("--takeover", options.has_takeover, "Empty the row caches and the page cache after the load");
  app.add_flag("--evict", options.evicts_tables, "Drop the tables from the page cache twice a second");
  app.add_option("--checkpoint-transactions", options.load.checkpoint_transaction_count,
                 "Per shard and checkpoint; 0 leaves the checkpoints to the memory and the log");
  app.add_option("--memory", options.storage.memory_budget_bytes)->transform(CLI::AsSizeValue(false));
  app.add_option("--log-retention", options.storage.log_retention_bytes)->transform(CLI::AsSizeValue(false));
  CLI11_PARSE(app, argument_count, arguments);
  tideline::Benchmark(options).run_benchmark();
}
