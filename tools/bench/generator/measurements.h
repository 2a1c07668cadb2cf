// What generators count and time. Every struct can be merged with that of another generator.
#pragma once

#include <array>
#include <optional>
#include <vector>

#include "bench/histogram.h"

namespace tideline::bench {

// X(name) for every count. Each arrival is in exactly one of commits, rejections, reads, abandoned,
// unknown_outcomes and dropped. docs/performance/benchmarks.md defines them all.
#define TIDELINE_BENCH_COUNTS(X) \
  X(arrivals)                    \
  X(commits)                     \
  X(rejections)                  \
  X(reads)                       \
  X(abandoned)                   \
  X(unknown_outcomes)            \
  X(dropped)                     \
  X(resends)                     \
  X(retries)                     \
  X(aborts)                      \
  X(refusals)                    \
  X(provisionals)                \
  X(revoked_provisionals)

struct Counts {
#define TIDELINE_DECLARE_COUNT(name) uint64_t name = 0;
  TIDELINE_BENCH_COUNTS(TIDELINE_DECLARE_COUNT)
#undef TIDELINE_DECLARE_COUNT

  void merge_from(const Counts& other);
  void visit_fields(auto& visit) {
#define TIDELINE_VISIT_COUNT(name) visit(name);
    TIDELINE_BENCH_COUNTS(TIDELINE_VISIT_COUNT)
#undef TIDELINE_VISIT_COUNT
  }
};

// A class or a route.
struct GroupStatistics {
  Counts counts;
  Histogram provisional;
  Histogram confirmation;
  Histogram excess;
  // Like `excess`, but a rejected debit has the floor of its payer's shard alone.
  Histogram payer_floor_excess;
  // Of the snapshot reads: the age of the snapshot when the answer arrived.
  Histogram staleness;
  // The most sends, or runs of an interactive body, that one transaction needed.
  uint32_t max_attempt_count = 0;

  void merge_from(const GroupStatistics& other);
  TIDELINE_FIELDS(counts, provisional, confirmation, excess, payer_floor_excess, staleness, max_attempt_count)
};

// A set of transactions, and the provisional answers among them that were rolled back.
struct ExcessStatistics {
  Histogram excess;
  uint64_t rollback_count = 0;

  void merge_from(const ExcessStatistics& other);
  TIDELINE_FIELDS(excess, rollback_count)
};

constexpr Duration kBucketLength = std::chrono::milliseconds(250);

struct TimeBucket {
  // The confirmations that came in this bucket.
  uint64_t confirmed_count = 0;
  // The transactions that arrived in this bucket: those that touch a faulty shard, and the others.
  ExcessStatistics faulty;
  ExcessStatistics others;

  ExcessStatistics get_all() const;
  void merge_from(const TimeBucket& other);
  TIDELINE_FIELDS(confirmed_count, faulty, others)
};

// Injecting a fault takes time, and transactions that arrive meanwhile may escape it. So generators keep the
// first commit for each step of arrival time, and the report skips the steps before the fault was in force.
struct ShardRecovery {
  static constexpr Duration kStep = std::chrono::milliseconds(10);
  static constexpr size_t kStepCount = 100;
  static constexpr int64_t kNever = INT64_MAX;

  // Microseconds since the outage's start. The last step also covers all later arrivals.
  std::vector<int64_t> first_commit_us = std::vector<int64_t>(kStepCount, kNever);

  void merge_from(const ShardRecovery& other);
  TIDELINE_FIELDS(first_commit_us)
};

// What some nodes used during the measured interval, according to their status.
struct ServerUsage {
  uint64_t node_count = 0;
  uint64_t cpu_us = 0;
  uint64_t busiest_node_cpu_us = 0;
  // The sum of each node's largest sample.
  uint64_t peak_memory_bytes = 0;
  uint64_t wan_bytes = 0;
  uint64_t election_count = 0;

  void merge_from(const ServerUsage& other);
  TIDELINE_FIELDS(node_count, cpu_us, busiest_node_cpu_us, peak_memory_bytes, wan_bytes, election_count)
};

// A route is the client's site and the payee's site. A single-shard transaction has no payee site.
inline size_t get_route_index(size_t site_count, size_t client_site, std::optional<size_t> payee_site) {
  return client_site * (site_count + 1) + payee_site.value_or(site_count);
}

// How a transaction relates to the workload's reads of several accounts.
enum class ReadCoverage : uint8_t { kMultiAccountRead, kCovered, kUncovered };
inline constexpr std::array kReadCoverageNames = {"multi_account_reads", "covered", "uncovered"};

// Indexed by Payment::touches_hot_account.
inline constexpr std::array kHotAccountNames = {"no_hot_account", "hot_account"};

// What a snapshot read may have to wait for: nothing, a copy that lacks its token, or another site.
enum class SnapshotReadKind : uint8_t { kLocal, kPendingToken, kRemote };
inline constexpr std::array kSnapshotReadNames = {"local", "pending_token", "remote"};

// The measured interval of a run, without the warm-up.
struct Measurements {
  std::vector<GroupStatistics> classes;
  // Indexed by get_route_index.
  std::vector<GroupStatistics> routes;
  // Indexed by ReadCoverage. Empty unless the workload has reads of several accounts.
  std::vector<GroupStatistics> read_coverage;
  // Empty unless the workload has a hot_account_count.
  std::vector<GroupStatistics> hot_accounts;
  // Indexed by SnapshotReadKind. Empty unless the workload has snapshot reads.
  std::vector<GroupStatistics> snapshot_reads;
  std::vector<TimeBucket> buckets;
  // Transactions that touch no faulty shard: those that ended before the fault, and those in flight during
  // it.
  ExcessStatistics others_before_fault;
  ExcessStatistics others_during_fault;
  uint64_t confirmed_during_fault = 0;
  // From the arrival to the moment when the client library reported a refusal as the result.
  Histogram refusal_latency;
  // The sends that a node answered as aborted, refused or unknown, indexed by client::Cause.
  std::vector<uint64_t> failed_send_counts;
  // Indexed like list_outages, and then by ShardId.
  std::vector<std::vector<ShardRecovery>> recoveries;
  ServerUsage servers;
  uint64_t client_cpu_us = 0;
  uint64_t client_peak_memory_bytes = 0;
  uint64_t connection_count = 0;

  GroupStatistics get_total() const;
  void merge_from(const Measurements& other);
  TIDELINE_FIELDS(classes, routes, read_coverage, hot_accounts, snapshot_reads, buckets, others_before_fault,
                  others_during_fault, confirmed_during_fault, refusal_latency, failed_send_counts,
                  recoveries, servers, client_cpu_us, client_peak_memory_bytes, connection_count)
};

// The transactions that ended in one second of a run.
struct Progress {
  uint32_t second = 0;
  uint64_t confirmed_count = 0;
  Histogram provisional;
  Histogram excess;

  void merge_from(const Progress& other);
  TIDELINE_FIELDS(second, confirmed_count, provisional, excess)
};

}  // namespace tideline::bench
