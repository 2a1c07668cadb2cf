#include "replay/replay.h"

#include <fmt/core.h>
#include <pthread.h>
#include <valgrind/callgrind.h>

#include <algorithm>
#include <map>
#include <numeric>

#include "replay/virtual_cluster.h"

namespace tideline::replay {
namespace {

using namespace std::chrono_literals;

constexpr Duration kIdleTickPeriod = 10ms;
constexpr Duration kTimeout = 60s;
constexpr size_t kLoadsPerTick = 15;

void print_figure(std::string_view name, double value) { fmt::print("{:<32} {:>12.2f}\n", name, value); }

void run_until(VirtualCluster& cluster, std::string_view description, const auto& run_tick_unless_done) {
  for (const Time deadline = cluster.get_time() + kTimeout; run_tick_unless_done();) {
    if (cluster.get_time() > deadline) throw std::runtime_error(fmt::format("{} timed out", description));
  }
}

void load_accounts(VirtualCluster& cluster, const std::vector<Send>& loads) {
  size_t committed_count = 0;
  const auto run_tick = [&] {
    for (const FinalAnswer& answer : cluster.run_tick(kIdleTickPeriod)) {
      if (answer.outcome == Outcome::kCommitted) {
        ++committed_count;
      } else {
        cluster.submit_send(answer.request, loads[answer.request].start_shard,
                            loads[answer.request].transaction);
      }
    }
  };
  run_until(cluster, "electing the leaders", [&] { return run_tick(), !cluster.has_all_leaders(); });
  for (size_t index = 0; index < loads.size(); ++index) {
    cluster.submit_send(index, loads[index].start_shard, loads[index].transaction);
    if (index % kLoadsPerTick == 0) run_tick();
  }
  run_until(cluster, "loading the accounts", [&] { return run_tick(), committed_count < loads.size(); });
  // The followers apply the last loads.
  for (const Time end = cluster.get_time() + 1s; cluster.get_time() < end;) run_tick();
  cluster.flush_stores();
}

class TrafficRun {
 public:
  TrafficRun(VirtualCluster& cluster, const std::vector<Send>& sends, const ReplayOptions& options)
      : cluster_(cluster), sends_(sends), options_(options), start_time_(cluster.get_time()) {}

  // Returns the number of sends that arrived.
  size_t run_ticks_until(Duration end_time) {
    const size_t first_index = next_index_;
    while (get_elapsed_time() < end_time) run_tick();
    return next_index_ - first_index;
  }

  void wait_for_answers() {
    run_until(cluster_, "waiting for final answers",
              [&] { return run_tick(), answer_count_ < sends_.size(); });
  }

  // Covers the sends that arrived after the warm-up.
  void print_outcomes() {
    size_t send_count = excesses_.size();
    for (const auto& [cause, count] : failure_counts_) send_count += count;
    const auto to_percent = [&](size_t count) { return 100.0 * static_cast<double>(count) / send_count; };
    print_figure("confirmed_percent", to_percent(excesses_.size()));
    for (const auto& [cause, count] : failure_counts_)
      print_figure(fmt::format("{}_percent", get_name(cause)), to_percent(count));
    if (excesses_.empty()) return;
    std::ranges::sort(excesses_);
    for (const auto& [name, per_mille] : {std::pair{"p50", 500}, {"p99", 990}, {"p999", 999}}) {
      const std::chrono::duration<double, std::milli> excess = excesses_[excesses_.size() * per_mille / 1000];
      print_figure(fmt::format("excess_{}_ms", name), excess.count());
    }
  }

 private:
  Duration get_elapsed_time() const { return cluster_.get_time() - start_time_; }

  void run_tick() {
    const Duration tick_time = get_elapsed_time() + options_.tick_period;
    for (; next_index_ < sends_.size() && sends_[next_index_].arrival_time <= tick_time; ++next_index_)
      cluster_.submit_send(next_index_, sends_[next_index_].start_shard, sends_[next_index_].transaction);
    for (const FinalAnswer& answer : cluster_.run_tick(options_.tick_period)) {
      ++answer_count_;
      const Send& send = sends_[answer.request];
      if (send.arrival_time < options_.warm_up) continue;
      if (answer.outcome == Outcome::kCommitted || answer.outcome == Outcome::kRejected) {
        excesses_.push_back(tick_time - send.arrival_time - send.floor);
      } else {
        ++failure_counts_[answer.cause];
      }
    }
  }

  VirtualCluster& cluster_;
  const std::vector<Send>& sends_;
  const ReplayOptions& options_;
  const Time start_time_;
  size_t next_index_ = 0;
  size_t answer_count_ = 0;
  std::vector<Duration> excesses_;
  std::map<Cause, size_t> failure_counts_;
};

void print_usage(const Usage& before, const Usage& after, size_t send_count) {
  const auto count = static_cast<double>(send_count);
  std::vector<double> times;
  for (size_t index = 0; index < after.worker_times.size(); ++index) {
    const std::chrono::duration<double, std::micro> time =
        after.worker_times[index] - before.worker_times[index];
    times.push_back(time.count() / count);
  }
  print_figure("transactions", count);
  print_figure("worker_us_per_transaction", std::reduce(times.begin(), times.end()));
  print_figure("busiest_worker_us", std::ranges::max(times));
  print_figure("wan_bytes_per_transaction", static_cast<double>(after.wan_bytes - before.wan_bytes) / count);
  print_figure("transactions_per_epoch", count / static_cast<double>(after.epoch_count - before.epoch_count));
}

}  // namespace

void run_replay(const ClusterConfig& config, const ReplayOptions& options) {
  const Duration end_time = options.warm_up + options.measured_duration;
  const Traffic traffic = draw_traffic(config, options.traffic, end_time);
  VirtualCluster cluster(config);
  load_accounts(cluster, traffic.loads);
  TrafficRun run(cluster, traffic.sends, options);
  run.run_ticks_until(options.warm_up);

  const Usage initial_usage = cluster.get_usage();
  pthread_setname_np(pthread_self(), "measured");
  CALLGRIND_START_INSTRUMENTATION;
  const size_t send_count = run.run_ticks_until(end_time);
  CALLGRIND_STOP_INSTRUMENTATION;
  pthread_setname_np(pthread_self(), "replay");
  if (send_count == 0) throw std::runtime_error("no send arrived; raise --rate or --duration");
  print_usage(initial_usage, cluster.get_usage(), send_count);

  run.wait_for_answers();
  run.print_outcomes();
}

}  // namespace tideline::replay
