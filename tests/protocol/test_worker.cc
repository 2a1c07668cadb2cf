#include "protocol/test_worker.h"

#include <fmt/core.h>

namespace tideline {
namespace {

Topology make_topology() {
  Topology topology;
  for (uint16_t index = 0; index < 3; ++index) {
    topology.sites.push_back({fmt::format("site-{}", index)});
    topology.nodes.push_back({fmt::format("node-{}", index), index});
    topology.shards.push_back(
        {{index, static_cast<NodeId>((index + 1) % 3), static_cast<NodeId>((index + 2) % 3)}});
    topology.routes.push_back({fmt::format("{}/", index), {index}});
  }
  return topology;
}

Value decode_value(std::string_view bytes) {
  Value value;
  EXPECT_TRUE(decode(bytes, value));
  return value;
}

}  // namespace

Value FakeStore::find_value(const RowKey& key) const {
  const auto row =
      rows_.find({key.kind == RowKind::kRequest, std::string(key.partition), std::string(key.item)});
  return row == rows_.end() ? Value() : decode_value(row->second);
}

std::optional<Value> FakeStore::read_cached(const RowKey& key) {
  return has_cache ? std::optional(find_value(key)) : std::nullopt;
}

void FakeStore::start_scan(ReadId id, const ScanRequest& request) {
  ++scan_count;
  std::vector<Entry> entries;
  for (const auto& [key, bytes] : rows_) {
    const auto& [is_request, partition, item] = key;
    if (!is_request && partition == request.partition && item >= request.begin_item &&
        (request.end_item.empty() || item < request.end_item)) {
      entries.push_back({item, decode_value(bytes)});
    }
  }
  if (request.is_reverse) std::ranges::reverse(entries);
  entries.resize(std::min(entries.size(), request.max_entries));
  std::string& page = reads_.emplace_back(ReadCompleted{id}).bytes;
  for (const Entry& entry : entries) {
    if (page.size() <= request.max_bytes) append_encoded(page, entry);
  }
}

void FakeStore::cancel_read(ReadId id) {
  std::erase_if(reads_, [&](const ReadCompleted& read) { return read.id == id; });
}

void FakeStore::write_row(const RowKey& key, const Value& value, const RowVersion& /*version*/) {
  const std::tuple name(key.kind == RowKind::kRequest, std::string(key.partition), std::string(key.item));
  if (value.is_present()) {
    rows_[name] = encode(value);
  } else {
    rows_.erase(name);
  }
}

TestWorker::TestWorker(const NodeStart& start)
    : topology(make_topology()),
      services({.topology = &topology, .start = start}, *this, *this, Time() + std::chrono::hours(1)) {
  services.clock.wall_clock = 1'700'000'000'000'000;
  services.cluster_view.set_links(std::array<LinkState, 3>{{{true}, {true, kRoundTrip}, {true, kRoundTrip}}});
}

void TestWorker::receive_packets() {
  for (ByteBuffer packet; services.outbox.has_loopback_messages();) {
    services.outbox.take_loopback_messages(packet);
    send_packet(services.node, Lane::kControl, std::string(packet.get_view()));
  }
  services.outbox.send_packets(*this);
}

void TestWorker::send_packet(NodeId receiver, Lane /*lane*/, std::string packet) {
  for (Decoder messages(packets_.emplace_back(std::move(packet))); !messages.is_empty();) {
    std::string_view bytes;
    ASSERT_TRUE(messages.read(bytes));
    Decoder message(bytes);
    Envelope envelope;
    ASSERT_TRUE(message.read(envelope));
    messages_[envelope.type].emplace_back(receiver, message.get_remainder());
  }
}

std::string format_positions(const DependencyVector& vector) {
  std::string text;
  for (const Position& position : vector)
    text += fmt::format("{}{}:{}:{}", text.empty() ? "" : " ", position.shard, position.term, position.index);
  return text;
}

DependencyVector make_dependencies(std::initializer_list<Position> positions) {
  DependencyVector vector;
  for (const Position& position : positions) vector.add_position(position);
  return vector;
}

}  // namespace tideline
