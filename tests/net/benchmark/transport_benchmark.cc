// Measures the delay that the transport adds to open-loop traffic, and its processor and bandwidth cost.
//
// By default, all nodes and the emulator run in this process. With --address, it runs one node of a real
// network, and the added delay is relative to the lowest latency from each sender, since clocks differ.
#include <CLI/CLI.hpp>
#include <algorithm>
#include <map>

#include "emulator/emulator.h"
#include "net/certificates.h"
#include "net/link/wire.h"
#include "net/queued_transport.h"
#include "net/test_support.h"

namespace tideline::net {
namespace {

struct Flags {
  size_t node_count = 5;
  std::vector<std::string> addresses;
  NodeId node = 0;
  int warmup_seconds = 3;
  int duration_seconds = 10;
  int period_us = 1000;
  size_t control_bytes = 500;
  size_t replication_bytes = 50'000;
  int delay_ms = 50;
  double loss_percent = 0;
  std::string tls_directory;
  TransportOptions transport;
};

struct Stamp {
  Time send_time;
  bool is_measured = false;
};

double read_cpu_seconds(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_nsec) * 1e-9;
}

class Benchmark {
 public:
  explicit Benchmark(Flags flags) : flags_(std::move(flags)) {
    if (flags_.addresses.empty()) {
      start_emulated_nodes();
    } else {
      for (const std::string& address : flags_.addresses) add_node(address);
      start_node(flags_.node, flags_.addresses.at(flags_.node));
    }
  }

  void run_benchmark() {
    send_traffic(flags_.warmup_seconds, /*is_measured=*/false);
    const uint64_t start_bytes = get_sent_bytes();
    const double start_cpu_seconds = read_transport_cpu_seconds();
    const size_t round_count = send_traffic(flags_.duration_seconds, /*is_measured=*/true);
    const double cpu_seconds = read_transport_cpu_seconds() - start_cpu_seconds;
    const auto sent_bytes = static_cast<double>(get_sent_bytes() - start_bytes);
    send_traffic(flags_.warmup_seconds, /*is_measured=*/false);

    const size_t frame_count = round_count * transports_.size() * (flags_.transport.nodes.size() - 1);
    transports_.clear();
    const auto frame_bytes =
        static_cast<double>(frame_count * (flags_.control_bytes + flags_.replication_bytes));
    fmt::print("{:.1f} MB/s, {:.3f} sent bytes per frame byte, {:.2f} cores\n",
               frame_bytes / flags_.duration_seconds / 1e6, sent_bytes / frame_bytes,
               cpu_seconds / flags_.duration_seconds);
    print_delays("control", Lane::kControl, frame_count);
    print_delays("replication", Lane::kReplication, frame_count);
  }

 private:
  // Indexed by sender and lane.
  using Latencies = std::map<std::pair<NodeId, Lane>, std::vector<Duration>>;

  void add_node(const std::string& address) {
    flags_.transport.nodes.push_back({fmt::format("peer{}", flags_.transport.nodes.size()), address});
  }

  void start_emulated_nodes() {
    const std::vector<std::string> addresses = find_free_addresses(2 * flags_.node_count);
    EmulatorOptions options{
        .base_rules = {{.delay = flags_.delay_ms * 1ms, .loss_probability = flags_.loss_percent / 100}},
        .control_socket = directory_.get_path() / "control"};
    for (size_t node = 0; node < flags_.node_count; ++node) {
      add_node(addresses[2 * node]);
      options.nodes.push_back(
          {flags_.transport.nodes[node].name, "", addresses[2 * node + 1], addresses[2 * node]});
    }
    emulator_ = Emulator::create_emulator(options).value();
    for (size_t node = 0; node < flags_.node_count; ++node) start_node(node, addresses[2 * node + 1]);
  }

  void start_node(NodeId node, const std::string& listen_address) {
    TransportOptions options = flags_.transport;
    options.node = node;
    options.listen_address = listen_address;
    if (!flags_.tls_directory.empty()) {
      const std::vector<CertificateRequest> requests{{{CertificateRole::kNode, options.nodes[node].name}}};
      TIDELINE_CHECK(create_certificates(flags_.tls_directory, requests).ok());
      options.tls = get_tls_files(flags_.tls_directory, requests[0].identity);
    }
    const auto record_latencies = [&latencies = latencies_[node]](std::vector<IncomingFrame>& frames) {
      const Time now = read_monotonic_clock();
      for (const IncomingFrame& frame : frames) {
        const auto stamp = load_value<Stamp>(frame.bytes);
        if (stamp.is_measured) latencies[{frame.sender, frame.lane}].push_back(now - stamp.send_time);
      }
    };
    transports_[node] = std::make_unique<QueuedTransport>(options, record_latencies);
  }

  // In each round, each node sends a control frame and a replication frame to each peer. Returns the round
  // count.
  size_t send_traffic(int seconds, bool is_measured) {
    const size_t round_count = seconds * 1s / Duration(flags_.period_us);
    Time time = read_monotonic_clock();
    for (size_t round = 0; round < round_count; ++round) {
      for (auto& [node, transport] : transports_) {
        std::this_thread::sleep_until(time += Duration(flags_.period_us) / transports_.size());
        send_round(node, *transport, is_measured);
      }
    }
    return round_count;
  }

  void send_round(NodeId node, QueuedTransport& transport, bool is_measured) const {
    std::vector<OutgoingFrame> frames;
    for (size_t index = 0; index < flags_.transport.nodes.size(); ++index) {
      const auto peer = static_cast<NodeId>(index);
      if (peer == node) continue;
      frames.push_back({peer, Lane::kControl, "", std::string(flags_.control_bytes, 'c')});
      frames.push_back({peer, Lane::kReplication, "", std::string(flags_.replication_bytes, 'r')});
    }
    const Stamp stamp{read_monotonic_clock(), is_measured};
    for (OutgoingFrame& frame : frames) std::memcpy(frame.body.data(), &stamp, sizeof stamp);
    transport.send_frames(frames);
  }

  // Omits the calling thread, which generates the load.
  static double read_transport_cpu_seconds() {
    return read_cpu_seconds(CLOCK_PROCESS_CPUTIME_ID) - read_cpu_seconds(CLOCK_THREAD_CPUTIME_ID);
  }

  uint64_t get_sent_bytes() const {
    uint64_t byte_count = 0;
    for (const auto& [node, transport] : transports_) {
      for (const PeerStatistics& peer : transport->get_statistics()) byte_count += peer.sent_bytes;
    }
    return byte_count;
  }

  void print_delays(std::string_view name, Lane lane, size_t frame_count) const {
    std::vector<Duration> delays;
    for (const auto& [node, node_latencies] : latencies_) {
      for (const auto& [key, latencies] : node_latencies) {
        if (key.second != lane) continue;
        const Duration floor = emulator_ ? flags_.delay_ms * 1ms
                                         : std::ranges::min(node_latencies.at({key.first, Lane::kControl}));
        for (const Duration latency : latencies) delays.push_back(latency - floor);
      }
    }
    std::ranges::sort(delays);
    fmt::print("{}: {} of {} frames arrived; added ms", name, delays.size(), frame_count);
    for (const double percentile : {50.0, 99.0, 99.9}) {
      const auto index = static_cast<size_t>(percentile / 100 * static_cast<double>(frame_count));
      const double delay_ms =
          index < delays.size() ? static_cast<double>(delays[index].count()) / 1e3 : INFINITY;
      fmt::print(" p{} {:.2f}", percentile, delay_ms);
    }
    fmt::print("\n");
  }

  Flags flags_;
  TemporaryDirectory directory_;
  std::unique_ptr<Emulator> emulator_;
  std::map<NodeId, Latencies> latencies_;
  std::map<NodeId, std::unique_ptr<QueuedTransport>> transports_;
};

int run_program(int argc, char** argv) {
  Flags flags;
  const CLI::Range frame_size_range(sizeof(Stamp), kMaxPacketBytes);
  CLI::App app("Benchmark of the peer transport");
  app.option_defaults()->always_capture_default();
  app.add_option("--nodes", flags.node_count, "Node count, with the emulator")->check(CLI::Range(2, 100));
  app.add_option("--delay-ms", flags.delay_ms, "One-way delay, with the emulator");
  app.add_option("--loss-percent", flags.loss_percent, "Datagram loss, with the emulator");
  app.add_option("--address", flags.addresses, "HOST:PORT of each node of a real network");
  app.add_option("--node", flags.node, "Index of this node in --address");
  app.add_flag("--insecure", flags.transport.insecure, "Allow --address without TLS");
  app.add_option("--tls-directory", flags.tls_directory, "Use TLS, and create missing certificates here");
  app.add_option("--warmup", flags.warmup_seconds, "Seconds of unmeasured traffic before and after");
  app.add_option("--duration", flags.duration_seconds, "Measured seconds")->check(CLI::PositiveNumber);
  app.add_option("--period-us", flags.period_us, "Time between frames of a lane")->check(CLI::PositiveNumber);
  app.add_option("--control-bytes", flags.control_bytes, "Frame size")->check(frame_size_range);
  app.add_option("--replication-bytes", flags.replication_bytes, "Frame size")->check(frame_size_range);
  app.add_option("--datagram-bytes", flags.transport.max_datagram_bytes, "Largest UDP payload");
  app.add_option("--error-correction", flags.transport.use_error_correction, "Send parity on lossy links");
  CLI11_PARSE(app, argc, argv);
  spdlog::set_level(spdlog::level::warn);
  Benchmark(flags).run_benchmark();
  return 0;
}

}  // namespace
}  // namespace tideline::net

int main(int argc, char** argv) { return tideline::net::run_program(argc, argv); }
