// The fixtures of the scenarios on snapshot reads.
#pragma once

#include "model/limits.h"
#include "scenarios/scenario.h"

namespace tideline::sim {

constexpr ReadOptions kLocal{.mode = ReadMode::kLocal};
constexpr ReadOptions kFresh{.mode = ReadMode::kFresh};
constexpr Duration kPinLease = std::chrono::milliseconds(kPinLeaseMs);

inline uint64_t get_token(const SendHandle& send) { return send->final.value().answer.clock; }

class SnapshotReads : public Scenario {
 protected:
  void SetUp() override {
    Scenario::SetUp();
    run_for(1s);
  }

  SendHandle submit_read(NodeId gateway, const ReadOptions& options, const Operations& operations = {},
                         ClientId client = 0) {
    return cluster_->submit_transaction(gateway, {.operations = operations, .read_options = options}, {},
                                        std::nullopt, client);
  }
  // Returns the text of the answer, or the cause of an abort.
  std::string await_read(const SendHandle& send) {
    const std::string answer = await_answer(send);
    const Cause cause = send->final.value().answer.verdict.cause;
    return cause == Cause::kNone ? answer : std::string(get_name(cause));
  }
  std::string read_snapshot(NodeId gateway, const ReadOptions& options, const Operations& operations = {}) {
    return await_read(submit_read(gateway, options, operations));
  }
  // Returns the token of the commit.
  uint64_t commit_write(NodeId gateway, const Operations& operations) {
    const SendHandle send = submit_transaction(gateway, operations);
    EXPECT_EQ(await_answer(send), "committed");
    return get_token(send);
  }
  // Returns the sum of a field of the statuses of all workers.
  uint64_t sum_statuses(uint64_t WorkerStatus::*field) {
    uint64_t total = 0;
    for (const SimulatedNode& node : cluster_->get_nodes()) {
      for (const WorkerStatus& status : node.get_worker_statuses()) total += status.*field;
    }
    return total;
  }
};

class FreshSnapshots : public SnapshotReads {
 protected:
  uint64_t pin_snapshot(NodeId gateway) {
    const SendHandle send = submit_read(gateway, kFresh);
    EXPECT_EQ(await_read(send), "snapshot");
    return get_token(send);
  }
  // Returns the total of all balances, or the cause of the first abort. Calls `on_page` after each request.
  std::string sum_balances(
      NodeId gateway, uint64_t pin, const std::function<void()>& on_page = [] {}) {
    absl::int128 total = 0;
    for (ShardId shard = 0; shard < kSiteCount; ++shard) {
      std::string cursor;
      do {
        const PageQuery query{PageKind::kSum, shard, "", /*has_item=*/true, "balance", cursor};
        const SendHandle send =
            submit_read(gateway, {.mode = ReadMode::kPinned, .clock = pin, .page = query});
        on_page();
        if (std::string answer = await_read(send); !answer.starts_with("snapshot ")) return answer;
        PageAnswer page;
        EXPECT_TRUE(decode(send->final->answer.verdict.results, page));
        total += page.get_sum();
        cursor = page.next_cursor;
      } while (!cursor.empty());
    }
    return testing::PrintToString(total);
  }
};

}  // namespace tideline::sim
