// The peak resident memory of real server processes, under loads that ask for several times their budget.
#include <fmt/core.h>

#include <deque>
#include <random>
#include <set>
#include <thread>

#include "bench/process_usage.h"
#include "cluster/local_cluster.h"
#include "model/limits.h"
#include "server/test_client.h"

namespace tideline {
namespace {

constexpr uint64_t kBudgetBytes = uint64_t{256} << 20;
constexpr int kNodeCount = 5;
constexpr int kRowCount = 8;
// These rows have nearly kMaxReadBytes.
constexpr int kCheckedRowCount = 64;
constexpr size_t kRowBytes = kMaxValueBytes - 1024;

// Writes nearly kMaxTransactionBytes of incompressible values.
v1::Transaction make_largest_write(const std::string& partition) {
  std::mt19937 random(partition.size());
  v1::Transaction transaction;
  transaction.set_request_id("write");
  for (int row = 0; row < kRowCount; ++row) {
    std::string value(kRowBytes, '\0');
    for (char& byte : value) byte = static_cast<char>(random());
    v1::Operation& put = *transaction.add_operations() = make_put(partition, value).operations(0);
    put.set_item(std::to_string(row));
  }
  return transaction;
}

v1::Transaction make_largest_read(const std::string& partition) {
  v1::Transaction transaction;
  for (int row = 0; row < kRowCount; ++row) {
    v1::Operation& get = *transaction.add_operations() = make_get(partition).operations(0);
    get.set_item(std::to_string(row));
  }
  return transaction;
}

// Returns a transaction that checks that the first `row_count` rows of each of `partitions` exist.
v1::Transaction make_existence_check(const std::vector<std::string>& partitions, int row_count) {
  v1::Transaction transaction;
  for (const std::string& partition : partitions) {
    for (int row = 0; row < row_count; ++row) {
      v1::Operation& check = *transaction.add_operations() = make_get(partition).operations(0);
      check.set_kind(v1::Operation::CHECK_EXISTS);
      check.set_item(std::to_string(row));
    }
  }
  return transaction;
}

// The appends produce nearly kMaxAppendedBytes if `partition` has 2 * kRowCount rows of kRowBytes.
void add_largest_appends(v1::Transaction& transaction, const std::string& partition) {
  for (int row = 0; row < 2 * kRowCount; ++row) {
    v1::Operation& append = *transaction.add_operations() = make_put(partition, "x").operations(0);
    append.set_kind(v1::Operation::APPEND);
    append.set_item(std::to_string(row));
  }
}

v1::Transaction make_largest_scan(const std::string& partition) {
  v1::Transaction transaction;
  v1::Operation& scan = *transaction.add_operations();
  scan.set_kind(v1::Operation::SCAN);
  scan.set_partition(partition);
  scan.set_limit(kRowCount);
  return transaction;
}

class MemoryBudgetTest : public testing::Test {
 protected:
  void SetUp() override {
    if (TIDELINE_HAS_SANITIZER) GTEST_SKIP() << "a sanitizer's memory is not part of the budget";
    cluster_ = LocalCluster::start_temporary({.program = TIDELINE_PROGRAM,
                                              .shard_count = get_shard_count(),
                                              .worker_threads = 2,
                                              .frontend_threads = 1,
                                              .memory_budget_bytes = get_budget_bytes()});
  }

  virtual int get_shard_count() const { return 10; }
  virtual uint64_t get_budget_bytes() const { return kBudgetBytes; }

  void TearDown() override {
    for (NodeId node = 0; cluster_ != nullptr && node < kNodeCount; ++node) {
      const auto usage = bench::read_process_usage(cluster_->find_node_pid(node).value());
      RecordProperty(fmt::format("peak_mebibytes_{}", node),
                     static_cast<int>(usage.value().peak_memory_bytes >> 20));
      EXPECT_LE(usage.value().peak_memory_bytes >> 20, get_budget_bytes() >> 20) << "MiB on node " << node;
    }
  }

  std::shared_ptr<grpc::Channel> connect_to_node(int node) const {
    return open_channel(cluster_->get_config().nodes[node].client.advertised,
                        grpc::InsecureChannelCredentials());
  }

  // Resends `transaction`, also after a failed call, until it commits.
  v1::Answer commit_transaction(int node, const v1::Transaction& transaction) const {
    const auto stub = v1::Tideline::NewStub(connect_to_node(node));
    v1::Answer answer;
    EXPECT_TRUE(wait_until([&] {
      if (stub->Execute(make_context().get(), transaction, &answer).ok() && answer.outcome() == v1::COMMITTED)
        return true;
      std::this_thread::sleep_for(std::chrono::milliseconds(std::random_device()() % 1000));
      return false;
    }));
    return answer;
  }

  // Resends `transaction` until it commits or is rejected.
  v1::Outcome settle_transaction(const v1::Transaction& transaction) const {
    v1::Answer answer;
    EXPECT_TRUE(wait_until([&] {
      answer = execute_transaction(connect_to_node(0), transaction);
      return answer.outcome() == v1::COMMITTED || answer.outcome() == v1::REJECTED;
    }));
    return answer.outcome();
  }

  // Writes rows of kRowBytes.
  void fill_partition(const std::string& partition, int row_count = kCheckedRowCount) const {
    v1::Transaction write = make_largest_write(partition);
    for (int first_row = 0; first_row < row_count; first_row += kRowCount) {
      write.set_request_id(fmt::format("fill-{}", first_row));
      for (int row = 0; row < kRowCount; ++row)
        write.mutable_operations(row)->set_item(std::to_string(first_row + row));
      commit_transaction(0, write);
    }
  }

  // Returns one partition on each of `shard_count` shards of `site`.
  std::vector<std::string> find_partitions(std::string_view site, size_t shard_count) const {
    std::vector<std::string> partitions;
    std::set<ShardId> shards;
    for (int index = 0; partitions.size() < shard_count; ++index) {
      const std::string partition = fmt::format("{}/{}", site, index);
      if (shards.insert(cluster_->get_topology().find_shard(partition)).second)
        partitions.push_back(partition);
    }
    return partitions;
  }

  static void run_clients(int client_count, const std::function<void(int)>& run_client) {
    std::vector<std::jthread> threads;
    threads.reserve(client_count);
    for (int client = 0; client < client_count; ++client) threads.emplace_back(run_client, client);
  }

  std::unique_ptr<LocalCluster> cluster_;
};

TEST_F(MemoryBudgetTest, ConcurrentLargestWritesAllCommit) {
  run_clients(30, [&](int client) {
    commit_transaction(client % kNodeCount, make_largest_write(fmt::format("virginia/{}", client)));
  });
}

TEST_F(MemoryBudgetTest, ConcurrentLargestReadsAllCommit) {
  const v1::Transaction write = make_largest_write("oregon/large");
  commit_transaction(1, write);
  run_clients(40, [&](int client) {
    const v1::Answer answer = commit_transaction(client % kNodeCount, make_largest_read("oregon/large"));
    ASSERT_EQ(answer.results_size(), kRowCount);
    for (int row = 0; row < kRowCount; ++row)
      EXPECT_TRUE(answer.results(row).bytes_value() == write.operations(row).bytes_value());
  });
}

TEST_F(MemoryBudgetTest, ClientsThatDoNotReadLeaveMemoryForOthers) {
  commit_transaction(0, make_largest_write("virginia/large"));
  v1::ExecuteBatch batch;
  for (int index = 0; index < 4; ++index) *batch.add_transactions() = make_largest_read("virginia/large");
  std::deque<TestStream> streams;
  for (int index = 0; index < 12; ++index) {
    streams.emplace_back(connect_to_node(0)).write_batch(batch);
    EXPECT_EQ(commit_transaction(0, make_largest_read("virginia/large")).results_size(), kRowCount);
  }
}

TEST_F(MemoryBudgetTest, ManyStreamsThatDoNotReadSmallResults) {
  commit_transaction(0, make_put("virginia/small", std::string(4000, 'v')));
  const v1::ExecuteBatch batch =
      make_batch(2000, [](uint64_t tag) { return make_get("virginia/small", tag); });
  std::deque<TestStream> streams;
  // Each stream has its own connection, whose receive window does not grow to hold the answers.
  grpc::ChannelArguments arguments;
  arguments.SetInt(GRPC_ARG_USE_LOCAL_SUBCHANNEL_POOL, 1);
  arguments.SetInt(GRPC_ARG_HTTP2_BDP_PROBE, 0);
  arguments.SetInt(GRPC_ARG_ENABLE_HTTP_PROXY, 0);
  const auto& address = cluster_->get_config().nodes[0].client.advertised;
  for (int index = 0; index < 300; ++index) {
    const auto channel = grpc::CreateCustomChannel(fmt::format("{}:{}", address.host, address.port),
                                                   grpc::InsecureChannelCredentials(), arguments);
    streams.emplace_back(channel).wait_until_accepted();
  }
  run_clients(static_cast<int>(streams.size()), [&](int client) {
    // The cancellation ends a write that blocks.
    const std::jthread writer([&] {
      for (int index = 0; index < 5; ++index) streams[client].write_batch(batch);
    });
    std::this_thread::sleep_for(std::chrono::seconds(5));
    streams[client].cancel_call();
  });
  EXPECT_EQ(commit_transaction(0, make_get("virginia/small")).results_size(), 1);
}

// Its open record has 24 MiB, and is part of each checkpoint until it is confirmed.
TEST_F(MemoryBudgetTest, LargestAppendsWithLargestPuts) {
  const std::string partition = "virginia/documents";
  fill_partition(partition, 2 * kRowCount);
  v1::Transaction transaction = make_largest_write(partition);
  for (v1::Operation& put : *transaction.mutable_operations()) put.set_item("new-" + put.item());
  add_largest_appends(transaction, partition);
  *transaction.add_operations() = make_put("tokyo/index", "x").operations(0);
  commit_transaction(0, transaction);
}

// Each node stores the shards of three sites. The budget admits 16 MiB of appended values for each site.
TEST_F(MemoryBudgetTest, AppendsAtAllSitesCommitUpToTheLimitOfTheBudget) {
  v1::Transaction within_limit = make_largest_write("virginia/new");
  // With all these puts, a busy machine can show known issue 58.
  within_limit.mutable_operations()->DeleteSubrange(0, kRowCount / 2);
  v1::Transaction beyond_limit = within_limit;
  beyond_limit.set_request_id("beyond");
  for (const std::string_view site : {"virginia", "oregon", "frankfurt", "tokyo", "singapore"}) {
    const std::vector<std::string> partitions = find_partitions(site, 2);
    for (const std::string& partition : partitions) {
      fill_partition(partition, 2 * kRowCount);
      if (partition == partitions[0]) add_largest_appends(within_limit, partition);
      add_largest_appends(beyond_limit, partition);
    }
  }
  EXPECT_EQ(settle_transaction(beyond_limit), v1::REJECTED);
  EXPECT_EQ(settle_transaction(within_limit), v1::COMMITTED);
}

// No node stores the appends of another home, so this one may have 32 MiB.
TEST_F(MemoryBudgetTest, LargestAppendsOnTwoShardsOfOneHomeCommit) {
  v1::Transaction transaction = make_largest_write("tokyo/new");
  for (const std::string& partition : find_partitions("virginia", 2)) {
    fill_partition(partition, 2 * kRowCount);
    add_largest_appends(transaction, partition);
  }
  EXPECT_EQ(settle_transaction(transaction), v1::COMMITTED);
}

TEST_F(MemoryBudgetTest, NodeSurvivesAnExhaustedGrpcQuota) {
  const v1::Transaction write = make_largest_write("virginia/large");
  run_clients(60, [&](int /*client*/) {
    const auto channel = connect_to_node(0);
    for (int index = 0; index < 24; ++index) try_execute(channel, write);
  });
  commit_transaction(0, write);
}

// gRPC checks the size limit only when it has the whole message, so its resource quota must end the call.
TEST_F(MemoryBudgetTest, RequestLargerThanTheBudgetIsRefused) {
  const grpc::Status status =
      try_execute(connect_to_node(0), make_put("virginia/1", std::string(kBudgetBytes * 5 / 4, 'v')));
  EXPECT_EQ(status.error_code(), grpc::StatusCode::RESOURCE_EXHAUSTED) << status.error_message();
  commit_transaction(0, make_put("virginia/1", "value"));
}

class AppendMemoryTest : public MemoryBudgetTest {
 protected:
  int get_shard_count() const override { return 20; }
  uint64_t get_budget_bytes() const override { return 2 * kBudgetBytes; }
};

// Virginia leads a third of these appends, and follows the others.
TEST_F(AppendMemoryTest, AppendsWhoseCopiesExceedTheBudgetAreRejected) {
  v1::Transaction transaction;
  transaction.set_request_id("appends");
  for (const std::string_view site : {"virginia", "oregon", "frankfurt"}) {
    for (const std::string& partition : find_partitions(site, 4)) {
      fill_partition(partition, 2 * kRowCount);
      add_largest_appends(transaction, partition);
    }
  }
  EXPECT_EQ(settle_transaction(transaction), v1::REJECTED);
}

// Clients resend without pause for some seconds, so that the pools stay full.
class SustainedLoadMemoryTest : public MemoryBudgetTest {
 protected:
  int get_shard_count() const override { return 64; }

  // Each of 20 clients sends `batch` repeatedly, on a new stream each time.
  void repeat_batch(const v1::ExecuteBatch& batch) {
    const auto deadline = std::chrono::steady_clock::now() + std::chrono::seconds(5);
    run_clients(20, [&](int client) {
      const auto channel = connect_to_node(client % kNodeCount);
      while (std::chrono::steady_clock::now() < deadline) {
        TestStream stream(channel);
        stream.write_batch(batch);
        stream.finish_call();
        for (const auto& [tag, answers] : stream.answers) {
          EXPECT_NE(answers.back().outcome(), v1::REJECTED);
          read_count_ += answers.back().outcome() == v1::COMMITTED;
        }
        std::this_thread::sleep_for(std::chrono::milliseconds(50));
      }
    });
    RecordProperty("read_count", read_count_);
    EXPECT_GT(read_count_, 0);
  }

  // Runs `writer_count` streams with two cross-shard writes each, and `reader_count` streams with eight reads
  // each.
  void run_load(int writer_count, int reader_count) {
    for (int reader = 0; reader < std::min(reader_count, kRowCount); ++reader)
      commit_transaction(0, make_largest_write(fmt::format("virginia/read-{}", reader)));
    const auto deadline = std::chrono::steady_clock::now() + std::chrono::seconds(5);
    run_clients(writer_count + reader_count, [&](int client) {
      v1::ExecuteBatch batch;
      const bool is_writer = client < writer_count;
      for (int index = 0; index < (is_writer ? 1 : 8); ++index) {
        v1::Transaction& transaction = *batch.add_transactions() =
            is_writer ? make_largest_write(fmt::format("write-{}", client))
                      : make_largest_read(fmt::format("virginia/read-{}", index));
        transaction.set_tag(index);
        for (int row = 0; is_writer && row < kRowCount; ++row)
          transaction.mutable_operations(row)->set_partition(fmt::format("write-{}-{}", client, row));
      }
      const auto channel = connect_to_node(client % kNodeCount);
      std::mt19937 random(client);
      for (int round = 0; std::chrono::steady_clock::now() < deadline; ++round) {
        TestStream stream(channel);
        for (int index = 0; index < (is_writer ? 2 : 1); ++index) {
          batch.mutable_transactions(0)->set_request_id(fmt::format("{}-{}", round, index));
          batch.mutable_transactions(0)->set_tag(index);
          stream.write_batch(batch);
        }
        stream.finish_call();
        for (const auto& [tag, answers] : stream.answers)
          (is_writer ? write_count_ : read_count_) += answers.back().outcome() == v1::COMMITTED;
        std::this_thread::sleep_for(std::chrono::milliseconds(50 + random() % 150));
      }
    });
    RecordProperty("write_count", write_count_);
    RecordProperty("read_count", read_count_);
    EXPECT_GT(write_count_ + read_count_, 0);
  }

 private:
  std::atomic<int> write_count_ = 0;
  std::atomic<int> read_count_ = 0;
};

TEST_F(SustainedLoadMemoryTest, CrossShardWrites) { run_load(20, 0); }
TEST_F(SustainedLoadMemoryTest, Reads) { run_load(0, 20); }
TEST_F(SustainedLoadMemoryTest, WritesAndReads) { run_load(20, 20); }

TEST_F(SustainedLoadMemoryTest, BulkLoadOfSmallRows) {
  std::atomic<int> commit_count = 0;
  const auto deadline = std::chrono::steady_clock::now() + std::chrono::seconds(10);
  run_clients(16 * kNodeCount, [&](int client) {
    const auto channel = connect_to_node(client % kNodeCount);
    for (int round = 0; std::chrono::steady_clock::now() < deadline; ++round) {
      v1::ExecuteBatch batch;
      v1::Transaction& transaction = *batch.add_transactions();
      transaction.set_request_id(fmt::format("{}-{}", client, round));
      for (int row = 0; row < 20'000; ++row)
        *transaction.add_operations() =
            make_put(fmt::format("virginia/{}-{}-{}", client, round, row), "1").operations(0);
      TestStream stream(channel);
      stream.write_batch(batch);
      stream.finish_call();
      for (const auto& [tag, answers] : stream.answers)
        commit_count += answers.back().outcome() == v1::COMMITTED;
      std::this_thread::sleep_for(std::chrono::milliseconds(500));
    }
  });
  RecordProperty("write_count", commit_count);
  EXPECT_GT(commit_count, 0);
}

// The leader of the writes has no follower, so it confirms none of them.
TEST_F(SustainedLoadMemoryTest, SmallWritesToAStalledShard) {
  cluster_->isolate_nodes({0});
  std::atomic<int> batch_count = 0;
  const auto deadline = std::chrono::steady_clock::now() + std::chrono::seconds(5);
  run_clients(10, [&](int client) {
    TestStream stream(connect_to_node(0));
    const std::jthread reader([&] { stream.read_until_end(); });
    for (int round = 0; round < 50 && std::chrono::steady_clock::now() < deadline; ++round) {
      batch_count += stream.write_batch(make_batch(1000, [&](uint64_t tag) {
        v1::Transaction put = make_put("virginia/stalled", std::string(1000, 'v'), round * 1000 + tag);
        put.set_request_id(fmt::format("{}-{}", client, put.tag()));
        return put;
      }));
    }
    stream.cancel_call();
  });
  RecordProperty("batch_count", batch_count);
  EXPECT_GT(batch_count, 0);
}

TEST_F(SustainedLoadMemoryTest, Scans) {
  constexpr int kPartitionCount = 16;
  const auto get_partition = [](uint64_t index) { return fmt::format("virginia/scan-{}", index); };
  for (int index = 0; index < kPartitionCount; ++index)
    commit_transaction(0, make_largest_write(get_partition(index)));
  repeat_batch(make_batch(kPartitionCount, [&](uint64_t tag) {
    v1::Transaction scan = make_largest_scan(get_partition(tag));
    scan.set_tag(tag);
    return scan;
  }));
}

TEST_F(SustainedLoadMemoryTest, ChecksOfTheReadLimit) {
  // kMaxReadBytes applies to each shard.
  const std::vector<std::string> partitions = find_partitions("virginia", 4);
  for (const std::string& partition : partitions) fill_partition(partition);
  // Its pieces on one node must neither deadlock on memory nor keep their values with their locks.
  const v1::Answer answer =
      execute_transaction(connect_to_node(0), make_existence_check(partitions, kCheckedRowCount));
  EXPECT_EQ(answer.outcome(), v1::COMMITTED) << answer.ShortDebugString();
  repeat_batch(make_batch(partitions.size(), [&](uint64_t tag) {
    v1::Transaction check = make_existence_check({partitions[tag]}, kCheckedRowCount);
    check.set_tag(tag);
    return check;
  }));
}

}  // namespace
}  // namespace tideline
