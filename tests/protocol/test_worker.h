// The services of one worker, with a manual clock and in-memory ports, for tests of single protocol classes.
#pragma once

#include <gmock/gmock.h>

#include <deque>
#include <map>
#include <string>
#include <tuple>
#include <vector>

#include "protocol/messages/schema.h"
#include "protocol/worker_services.h"

namespace tideline {

class MockVersionedReader : public VersionedReader {
 public:
  MOCK_METHOD(void, set_checkpoint_clock, (uint64_t), (override));
  MOCK_METHOD(uint64_t, get_oldest_clock, (), (const, override));
  MOCK_METHOD(std::optional<Value>, read_cached, (const RowKey&, uint64_t), (override));
  MOCK_METHOD(void, start_read, (ReadId, const RowKey&, uint64_t), (override));
  MOCK_METHOD(void, start_scan, (ReadId, const ScanRequest&, uint64_t), (override));
  MOCK_METHOD(bool, create_pin, (PinId, uint64_t), (override));
  MOCK_METHOD(bool, seal_pin, (PinId, uint64_t), (override));
  MOCK_METHOD(void, release_pin, (PinId), (override));
  MOCK_METHOD(void, start_page, (ReadId, PinId, const PageRequest&), (override));
  MOCK_METHOD(void, cancel_read, (ReadId), (override));
  MOCK_METHOD(void, poll_results, (std::vector<VersionedResult>&), (override));
};

// Its reads complete when the test takes them.
class FakeStore : public ShardStore {
 public:
  void prefetch_row(const RowKey& /*key*/) override {}
  std::optional<Value> read_cached(const RowKey& key) override;
  void start_read(ReadId id, const RowKey& key) override { reads_.push_back({id, encode(find_value(key))}); }
  void start_scan(ReadId id, const ScanRequest& request) override;
  void cancel_read(ReadId id) override;
  void write_row(const RowKey& key, const Value& value, const RowVersion& version = {}) override;
  VersionedReader& get_versioned_reader() override { return versioned_reader_; }
  bool is_backlogged() const override { return false; }
  bool is_checkpoint_due() const override { return false; }

  MOCK_METHOD(void, set_serving, (bool), (override));
  MOCK_METHOD(void, start_checkpoint, (Checkpoint), (override));
  MOCK_METHOD(void, start_digest, (EpochIndex), (override));
  MOCK_METHOD(std::string, get_snapshot_request, (), (override));
  MOCK_METHOD(void, serve_snapshot_request, (NodeId, EpochIndex, std::string_view), (override));
  MOCK_METHOD(void, store_snapshot_chunk, (EpochIndex, std::string_view), (override));
  MOCK_METHOD(void, discard_partial_snapshot, (), (override));
  MOCK_METHOD(void, poll_events, (std::vector<StoreEvent>&), (override));

  std::vector<ReadCompleted> take_reads() { return std::exchange(reads_, {}); }

  // If false, read_cached always misses.
  bool has_cache = true;
  size_t scan_count = 0;

 private:
  Value find_value(const RowKey& key) const;

  // Encoded values, by whether the row is that of a request id, its partition and its item.
  std::map<std::tuple<bool, std::string, std::string>, std::string> rows_;
  std::vector<ReadCompleted> reads_;
  testing::NiceMock<MockVersionedReader> versioned_reader_;
};

// Node 0 of three. Each of the three shards has its home on the node with its number, and the partitions of
// shard N start with "N/".
class TestWorker final : private WorkerHost, private Log {
 public:
  static constexpr Duration kRoundTrip = std::chrono::milliseconds(70);
  static constexpr ProcessId kProcess = 50;

  static NodeStart make_start() { return {kProcess, {{{.incarnation = 100}}}}; }

  explicit TestWorker(const NodeStart& start = make_start());

  void advance_time(Duration duration) { services.clock.now += duration; }
  // Removes and returns the sent messages of one type, each with its receiver. Their bytes stay valid.
  template <typename Message>
  std::vector<std::pair<NodeId, Message>> take_messages() {
    receive_packets();
    std::vector<std::pair<NodeId, Message>> messages;
    for (const auto& [receiver, fields] : std::exchange(messages_[get_message_type<Message>()], {})) {
      auto& message = messages.emplace_back();
      message.first = receiver;
      EXPECT_TRUE(decode(fields, message.second));
    }
    return messages;
  }

  const Topology topology;
  WorkerServices services;
  size_t log_read_count = 0;
  std::string exit_reason;
  VoteState recovered_vote_state;

 private:
  void receive_packets();

  void send_packet(NodeId receiver, Lane lane, std::string packet) override;
  void send_large_packet(NodeId receiver, Lane lane,
                         const std::shared_ptr<const SharedPacket>& packet) override {
    send_packet(receiver, lane, packet->join_parts());
  }
  void send_answer(ClientTag /*tag*/, const Answer& /*answer*/) override {}
  void report_event(ShardId /*shard*/, Term /*term*/, std::string_view /*event*/) override {}
  void stop_node(std::string_view reason) override { exit_reason = reason; }

  void append_epoch(ShardId /*shard*/, const Epoch& /*epoch*/) override {}
  void append_vote_state(ShardId /*shard*/, const VoteState& /*vote_state*/) override {}
  VoteState get_recovered_vote_state(ShardId /*shard*/) const override { return recovered_vote_state; }
  LogSequence submit_batch() override { return 0; }
  LogSequence get_synced_sequence() const override { return 0; }
  Duration get_sync_latency() const override { return {}; }
  void start_read(ShardId /*shard*/, EpochIndex /*first_index*/, size_t /*max_bytes*/) override {
    ++log_read_count;
  }
  std::vector<LogRead> take_completed_reads() override { return {}; }

  std::deque<std::string> packets_;
  // The receiver and the fields of each message, by its type.
  std::map<uint8_t, std::vector<std::pair<NodeId, std::string_view>>> messages_;
};

// Returns the entries of `vector` as "shard:term:index", separated by spaces.
std::string format_positions(const DependencyVector& vector);
DependencyVector make_dependencies(std::initializer_list<Position> positions);

}  // namespace tideline
