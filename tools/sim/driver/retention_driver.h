// Lets data expire in a simulated cluster, under the clients of a RetentionWorkload.
#pragma once

#include <map>
#include <optional>

#include "checker/retention_workload.h"
#include "protocol/records/records.h"
#include "sim/cluster/simulated_cluster.h"

namespace tideline::sim {

class RetentionDriver {
 public:
  // Sets the policy within the first seconds, and requests purges. If results expire, it also requests
  // erasures, and suspends and resumes the retention, by commands that overlap or get lost. Other writes get
  // kUnexpiringRequestTime.
  RetentionDriver(SimulatedCluster& cluster, const checker::RetentionWorkload::Options& options);
  // The cluster must not run afterwards while a send is pending.
  ~RetentionDriver();

  void stop_requests() { environment_.scheduler.cancel_group(tasks_); }
  // Reads and checks all payments in the healed cluster, ends the retention, and awaits all erasures. Returns
  // how many sends had expired. Throws Violation.
  uint64_t finish_and_check();

 private:
  uint64_t get_wall_clock() const;
  // Returns the argument `wall_clock` of RetentionWorkload::record_answer.
  std::optional<uint64_t> get_answer_time() const;
  void send_request();
  // Calls `handle_record` with the applied record and the clock of the leader of `shard`, if it has one.
  void read_retention(ShardId shard,
                      const std::function<void(const RetentionRecord&, uint64_t)>& handle_record);
  // Acts as an operator who has read `settings` and the shard's `clock`.
  void run_command(const RetentionSettings& settings, uint64_t clock);
  void schedule_command();
  void end_retention();
  SendHandle submit_send(const checker::RetentionWorkload::Send& outgoing);

  SimulatedCluster& cluster_;
  Environment& environment_;
  const TaskGroup tasks_;
  checker::RetentionWorkload workload_;
  const bool requests_erasures_;
  // It tells the policies of one version apart.
  uint64_t command_count_ = 0;
  // Every policy that a leader has applied, by version.
  std::map<uint64_t, RetentionPolicy> policies_;
  // The last record that was read from each shard.
  std::map<ShardId, RetentionRecord> records_;
};

}  // namespace tideline::sim
