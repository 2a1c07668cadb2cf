// The parsers of the protocol core.
#include <map>
#include <set>

#include "fuzz/targets/fuzz_target.h"
#include "fuzz/targets/shared_cluster.h"
#include "protocol/messages/relay.h"
#include "protocol/session/node_record.h"

namespace tideline::fuzz {
namespace {

using namespace std::chrono_literals;

constexpr NodeId kNodeCount = 3;
// The simulated time between two inputs. A worker wakes within it.
constexpr Duration kInputInterval = 500us;

// Bytes on their way between two different nodes.
struct Delivery {
  bool is_valid() const { return sender < kNodeCount && receiver < kNodeCount && sender != receiver; }

  NodeId sender = 0;
  NodeId receiver = 0;
  std::string_view bytes;
};

std::string encode_delivery(const Delivery& delivery) {
  return encode(delivery.sender, delivery.receiver).append(delivery.bytes);
}

bool decode_delivery(std::string_view input, Delivery& delivery) {
  Decoder decoder(input);
  if (!decoder.read(delivery.sender, delivery.receiver)) return false;
  delivery.bytes = decoder.get_remainder();
  return delivery.is_valid();
}

std::set<uint8_t> get_message_types(std::string_view packet) {
  std::set<uint8_t> types;
  Decoder messages(packet);
  for (std::string_view message; messages.read(message);) {
    if (Envelope envelope; Decoder(message).read(envelope)) types.insert(envelope.type);
  }
  return types;
}

// Keeps a few frames with each combination of message types, so that heartbeats do not outnumber the rest.
template <bool kIncludesSessionHeader>
Corpus record_traffic() {
  Corpus corpus;
  std::map<std::set<uint8_t>, int> frame_counts;
  BusyCluster busy;
  busy.cluster.get_observers().on_frame = [&](NodeId sender, NodeId receiver, std::string_view frame,
                                              std::string_view packet) {
    const std::string_view bytes = kIncludesSessionHeader ? frame : packet;
    const int max_frame_count = packet.empty() ? 20 : 2;
    if (bytes.empty() || ++frame_counts[get_message_types(packet)] > max_frame_count) return;
    corpus.push_back(encode_delivery({sender, receiver, bytes}));
  };
  busy.run_all_protocols();
  std::set<uint8_t> recorded_types;
  for (const auto& [types, count] : frame_counts) recorded_types.insert(types.begin(), types.end());
  sim::require_condition(recorded_types.contains(get_message_type<RelayedPacket>()),
                         "the corpus has no relayed packet");
  return corpus;
}

// A mutated input may state something false, which the protocol does not claim to tolerate, so this ignores
// the simulator's own checks.
bool run_untrusted_input(std::string_view input,
                         absl::FunctionRef<bool(sim::SimulatedCluster&)> apply_input) {
  try {
    return run_on_shared_cluster(input, [&](BusyCluster& busy) {
      busy.cluster.get_observers().on_exit = [](NodeId /*node*/, std::string_view reason) {
        throw sim::Violation(std::string(reason));
      };
      return apply_input(busy.cluster);
    });
  } catch (const sim::Violation&) {
    return false;
  }
}

bool run_worker_packet(std::string_view input) {
  Delivery delivery;
  if (!decode_delivery(input, delivery)) return false;
  return run_untrusted_input(input, [&](sim::SimulatedCluster& cluster) {
    std::optional<bool> is_accepted;
    cluster.get_node(delivery.receiver).get_process()->post_input(0, [&](Worker& worker) {
      const uint64_t malformed_count = worker.get_status().counters.malformed_messages;
      worker.receive_packet(delivery.sender, delivery.bytes);
      is_accepted = worker.get_status().counters.malformed_messages == malformed_count;
    });
    cluster.run_for(kInputInterval);
    return is_accepted.value();
  });
}

bool run_session_frame(std::string_view input) {
  Delivery delivery;
  if (!decode_delivery(input, delivery)) return false;
  return run_untrusted_input(input, [&](sim::SimulatedCluster& cluster) {
    bool has_packet = false;
    auto& on_frame = cluster.get_observers().on_frame;
    on_frame = [&](NodeId, NodeId, std::string_view, std::string_view packet) {
      has_packet = !packet.empty();
    };
    cluster.get_node(delivery.receiver)
        .get_process()
        ->receive_frame(delivery.sender, std::string(delivery.bytes));
    on_frame = nullptr;
    cluster.run_for(kInputInterval);
    return has_packet;
  });
}

bool run_node_record(std::string_view input) { return decode_node_record(input).has_value(); }

Corpus record_node_records() { return {encode(NodeRecord()), encode(NodeRecord{.start_count = 1'000'000})}; }

bool run_transaction(std::string_view input) {
  Transaction transaction;
  if (!decode(input, transaction) || !validate_transaction(transaction).ok()) return false;
  // A valid transaction is no fault, so every check of the simulator applies.
  return run_on_shared_cluster(input, [&](BusyCluster& busy) {
    busy.sends.push_back(busy.cluster.submit_transaction(0, transaction));
    busy.cluster.run_for(kInputInterval);
    return true;
  });
}

Corpus record_transactions() {
  Corpus corpus;
  const Topology topology = sim::make_cluster_spec(3, 1, 3).topology;
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    checker::Workload workload(topology, {.seed = seed, .run_name = "fuzz"});
    for (int count = 0; count < 30; ++count)
      corpus.push_back(encode(workload.start_request(Time()).transaction));
  }
  return corpus;
}

}  // namespace

const FuzzTarget kWorkerPacketTarget = {"worker_packet", run_worker_packet, record_traffic<false>};
const FuzzTarget kSessionFrameTarget = {"session_frame", run_session_frame, record_traffic<true>};
const FuzzTarget kNodeRecordTarget = {"node_record", run_node_record, record_node_records};
const FuzzTarget kTransactionTarget = {"transaction", run_transaction, record_transactions};

}  // namespace tideline::fuzz
