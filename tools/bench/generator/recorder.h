// Turns the finished transactions of one generator into Measurements.
#pragma once

#include "bench/generator/measurements.h"
#include "bench/outages.h"
#include "bench/workload/payment.h"
#include "tideline/result.h"

namespace tideline::bench {

enum class Ending : uint8_t {
  kCommitted,
  kRejected,
  // Every send was aborted or refused, and the client gave up.
  kAbandoned,
  kUnknown,
  // The client library had too many unfinished requests to take it.
  kDropped,
};

// The life of one arrival. Times count from the start of the run.
struct Observation {
  Duration arrival_time{0};
  // The first provisional answer, if any.
  Duration provisional_time = Duration::max();
  Duration end_time{0};
  Duration floor{0};
  // Set for a rejected debit: the floor of its payer's shard.
  std::optional<Duration> payer_floor;
  Ending ending = Ending::kUnknown;
  // kAbandoned: the last send was refused.
  bool is_refused = false;
  uint32_t provisional_count = 0;
  client::RequestCounts counts;
  // Set for a snapshot read.
  std::optional<SnapshotReadKind> snapshot_kind;
  // Set once a snapshot read has succeeded.
  std::optional<Duration> staleness;
};

// Not thread-safe.
class Recorder {
 public:
  // `accounts` must outlive this object.
  Recorder(const RunPlan& plan, const Workload& workload, const AccountSpace& accounts, SiteId site);

  void record_observation(const Payment& payment, const Observation& observation);
  // `time` is that of the answer, since the start of the run.
  void record_failed_send(client::Cause cause, Duration time);
  // Returns what has ended since the last call.
  Progress take_progress();
  Measurements take_measurements();

 private:
  size_t find_route(const Payment& payment) const;
  bool is_faulty(const Payment& payment) const;
  TimeBucket& get_bucket(Duration time);
  void record_confirmation(const Payment& payment, const Observation& observation);
  void record_excess(const Payment& payment, const Observation& observation, Duration excess);

  const AccountSpace& accounts_;
  SiteId site_;
  Interval measured_interval_;
  Interval fault_interval_;
  std::vector<Outage> outages_;
  bool is_site_faulty_ = false;
  // Indexed by ShardId.
  std::vector<bool> is_shard_faulty_;

  Measurements measurements_;
  Progress progress_;
};

}  // namespace tideline::bench
