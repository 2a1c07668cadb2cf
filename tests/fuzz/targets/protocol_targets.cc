// The parsers of the protocol core.
#include "fuzz/targets/busy_cluster.h"
#include "fuzz/targets/fuzz_target.h"
#include "protocol/messaging/messages.h"

namespace tideline::fuzz {
namespace {

using namespace std::chrono_literals;

constexpr NodeId kNodeCount = 3;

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

// Returns one bit for each message type in `packet`.
uint64_t get_message_types(std::string_view packet) {
  uint64_t types = 0;
  Decoder messages(packet);
  for (std::string_view message; messages.read(message);) {
    if (Envelope envelope; Decoder(message).read(envelope)) types |= uint64_t{1} << envelope.type;
  }
  return types;
}

// Keeps a few frames with each combination of message types, so that heartbeats do not outnumber the rest.
template <bool kIncludesSessionHeader>
Corpus record_traffic() {
  Corpus corpus;
  std::map<uint64_t, int> frame_counts;
  BusyCluster busy;
  busy.cluster.get_observers().on_frame = [&](NodeId sender, NodeId receiver, std::string_view frame,
                                              std::string_view packet) {
    const std::string_view bytes = kIncludesSessionHeader ? frame : packet;
    const int max_frame_count = packet.empty() ? 20 : 2;
    if (bytes.empty() || ++frame_counts[get_message_types(packet)] > max_frame_count) return;
    corpus.push_back(encode_delivery({sender, receiver, bytes}));
  };
  busy.run_all_protocols();
  return corpus;
}

bool run_worker_packet(std::string_view input) {
  Delivery delivery;
  if (!decode_delivery(input, delivery)) return false;
  BusyCluster busy;
  busy.cluster.get_node(delivery.receiver).get_process()->post_input(0, [&](Worker& worker) {
    worker.receive(delivery.sender, delivery.bytes);
  });
  busy.run_after_input();
  return busy.cluster.get_counters().malformed_messages == 0;
}

bool run_session_frame(std::string_view input) {
  Delivery delivery;
  if (!decode_delivery(input, delivery)) return false;
  BusyCluster busy;
  bool has_packet = false;
  auto& on_frame = busy.cluster.get_observers().on_frame;
  on_frame = [&](NodeId, NodeId, std::string_view, std::string_view packet) { has_packet = !packet.empty(); };
  busy.cluster.get_node(delivery.receiver)
      .get_process()
      ->receive_frame(delivery.sender, std::string(delivery.bytes));
  on_frame = nullptr;
  busy.run_after_input();
  return has_packet;
}

// Restarts node 0 with the disk that `edit_disk` produces. Returns false if the node refuses that disk.
bool restart_with_disk(const std::function<void(sim::Disk&)>& edit_disk) {
  BusyCluster busy;
  sim::SimulatedNode& node = busy.cluster.get_node(0);
  sim::Disk disk = node.get_disk();
  edit_disk(disk);
  node.replace_disk(disk);
  try {
    node.start();
  } catch (const sim::Violation&) {
    return false;
  }
  busy.run_after_input();
  return true;
}

bool run_node_record(std::string_view input) {
  return restart_with_disk([&](sim::Disk& disk) { disk.node_record = input; });
}

Corpus record_node_records() {
  BusyCluster busy;
  Corpus corpus = {*busy.cluster.get_node(0).get_disk().node_record};
  busy.run_all_protocols();
  for (const sim::SimulatedNode& node : busy.cluster.get_nodes())
    corpus.push_back(*node.get_disk().node_record);
  return corpus;
}

bool run_transaction(std::string_view input) {
  Transaction transaction;
  if (!decode(input, transaction) || !validate_transaction(transaction).ok()) return false;
  // A valid transaction is no fault, so every check of the simulator applies.
  BusyCluster busy;
  const sim::SendHandle send = busy.cluster.submit(0, transaction);
  sim::require(busy.cluster.run_until([&] { return send->is_finished(); }, 20s),
               "the transaction got no answer");
  return true;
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
