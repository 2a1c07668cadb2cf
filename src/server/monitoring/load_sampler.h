// Samples the transactions of the front-end threads for `tideline top`, and only while that runs.
// journal/decisions/diagnostics.md has the reasons.
#pragma once

#include <atomic>
#include <memory>
#include <mutex>
#include <random>
#include <string>
#include <vector>

#include "base/time.h"
#include "model/transaction.h"
#include "server/monitoring/load_counts.h"

namespace tideline {

struct ClientName {
  // As CallerAccess::caller.
  std::string caller;
  std::string host;

  bool operator==(const ClientName&) const = default;
  template <typename Hash>
  friend Hash AbslHashValue(Hash hash, const ClientName& name) {  // NOLINT(readability-identifier-naming)
    return Hash::combine(std::move(hash), name.caller, name.host);
  }
};

// `peer` is a URI of gRPC, such as "ipv4:10.0.0.1:5123".
ClientName make_client_name(std::string caller, std::string_view peer);

// The samples of one call.
struct LoadRecording {
  // The sample stands for `weight` transactions.
  void add_sample(const Transaction& transaction, const ClientName& client, uint64_t weight);

  std::shared_ptr<const Topology> topology;
  LoadCounts total;
  LoadTable<std::string> partitions;
  LoadTable<ShardId> shards;
  LoadTable<ClientName> clients;
};

// Passes the samples of all front-end threads to the current recordings. Thread-safe.
class LoadRecorder {
 public:
  static constexpr size_t kMaxRecordingCount = 4;

  // Returns false if there are kMaxRecordingCount already.
  [[nodiscard]] bool start_recording(LoadRecording& recording);
  void stop_recording(LoadRecording& recording);
  bool is_recording() const { return is_recording_.load(std::memory_order_relaxed); }
  void add_sample(const Transaction& transaction, const ClientName& client, uint64_t weight);

 private:
  std::atomic<bool> is_recording_ = false;
  std::mutex mutex_;
  std::vector<LoadRecording*> recordings_;
};

// Selects each transaction of one thread with the probability 1 / interval, and adapts that interval so that
// the samples cost the same at any rate.
class LoadSampler {
 public:
  LoadSampler(LoadRecorder& recorder, uint32_t seed) : recorder_(recorder), generator_(seed) {}

  // Call it once for each transaction, and then record_sample if it returns true.
  bool should_sample(Time now) {
    if (!recorder_.is_recording()) return false;
    if (now >= window_end_) start_window(now);
    return --countdown_ == 0;
  }
  void record_sample(const Transaction& transaction, const ClientName& client, Time now);

 private:
  void start_window(Time now);
  void draw_countdown();

  LoadRecorder& recorder_;
  std::minstd_rand generator_;
  uint64_t interval_ = 1;
  uint64_t countdown_ = 1;
  Time window_end_;
  // Of the samples in the current window.
  size_t operation_count_ = 0;
};

}  // namespace tideline
