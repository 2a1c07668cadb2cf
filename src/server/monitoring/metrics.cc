#include "server/monitoring/metrics.h"

#include <absl/strings/ascii.h>
#include <fmt/core.h>
#include <prometheus/metric_family.h>
#include <prometheus/text_serializer.h>

#include <functional>
#include <limits>

#include "server/access/access_reload.h"
#include "server/logging.h"
#include "server/monitoring/node_status.h"

namespace tideline {
namespace {

using prometheus::ClientMetric;
using prometheus::MetricFamily;
using prometheus::MetricType;

constexpr double kMicrosecond = 1e-6;

// Builds metric families. Names get the prefix "tideline_", and one that ends in "_total" is a counter.
class MetricList {
 public:
  void add_value(std::string_view name, std::string_view help, auto value) {
    add_family(name, help);
    add_sample({}, static_cast<double>(value));
  }

  // Adds one sample for each of `items`, with the label that `get_label` returns.
  void add_series(std::string_view name, std::string_view help, const auto& items, auto get_label,
                  auto get_value, double unit = 1) {
    add_family(name, help);
    for (const auto& item : items) {
      add_sample({get_label(item)}, static_cast<double>(std::invoke(get_value, item)) * unit);
    }
  }

  void add_histogram(std::string_view name, std::string_view help,
                     std::span<const FrontendStatistics> frontends,
                     LatencyHistogram FrontendStatistics::*member) {
    add_family(name, help).type = MetricType::Histogram;
    ClientMetric::Histogram& histogram = families_.back().metric.emplace_back().histogram;
    for (size_t bucket = 0; bucket < LatencyHistogram::kBucketCount; ++bucket) {
      for (const FrontendStatistics& frontend : frontends) {
        histogram.sample_count += (frontend.*member).buckets[bucket].get_value();
      }
      const std::chrono::duration<double> bound = LatencyHistogram::get_upper_bound(bucket);
      histogram.bucket.push_back({histogram.sample_count, bound.count()});
    }
    histogram.bucket.back().upper_bound = std::numeric_limits<double>::infinity();
    for (const FrontendStatistics& frontend : frontends) {
      histogram.sample_sum +=
          static_cast<double>((frontend.*member).total_microseconds.get_value()) * kMicrosecond;
    }
  }

  std::vector<MetricFamily> take_families() { return std::move(families_); }

 private:
  MetricFamily& add_family(std::string_view name, std::string_view help) {
    const MetricType type = name.ends_with("_total") ? MetricType::Counter : MetricType::Gauge;
    return families_.emplace_back(MetricFamily{fmt::format("tideline_{}", name), std::string(help), type});
  }

  void add_sample(std::vector<ClientMetric::Label> labels, double value) {
    ClientMetric& sample = families_.back().metric.emplace_back();
    sample.label = std::move(labels);
    sample.counter.value = sample.gauge.value = value;
  }

  std::vector<MetricFamily> families_;
};

// Adds a sample for each value of the protobuf enum `Enum` but the first, which means "none".
template <typename Enum>
void add_enum_series(std::string_view name, std::string_view help, auto get_value, MetricList& list) {
  const google::protobuf::EnumDescriptor& descriptor = *google::protobuf::GetEnumDescriptor<Enum>();
  std::vector<Enum> causes;
  for (int index = 1; index < descriptor.value_count(); ++index)
    causes.push_back(static_cast<Enum>(descriptor.value(index)->number()));
  const auto get_label = [&](Enum cause) {
    return ClientMetric::Label{"cause", absl::AsciiStrToLower(descriptor.FindValueByNumber(cause)->name())};
  };
  list.add_series(name, help, causes, get_label, get_value);
}

void add_node_metrics(const v1::NodeStatus& status, MetricList& list) {
#define TIDELINE_ADD_COUNTER(name, description) \
  list.add_value(#name "_total", description, status.counters().at(#name));
  TIDELINE_COUNTERS(TIDELINE_ADD_COUNTER)
  TIDELINE_FRONTEND_COUNTERS(TIDELINE_ADD_COUNTER)
#undef TIDELINE_ADD_COUNTER
  list.add_value("starts_total", "Starts of the node on its present data directory", status.start_count());
  list.add_value("pending_sends", "Sends that await their final answer", status.pending_send_count());
  list.add_value("resident_memory_bytes", "Resident memory of the process", status.resident_memory_bytes());
  list.add_value("disk_used_bytes", "Size of the data directory", status.disk_used_bytes());
  list.add_value("disk_available_bytes", "Free space of the data volume that is shortest of it",
                 status.disk_available_bytes());
  list.add_value("clock_error_seconds", "How far the wall clock is ahead of the median of the sites' clocks",
                 static_cast<double>(status.clock_error_us()) * kMicrosecond);
  list.add_value("cpu_seconds_total", "User and system time of the process",
                 static_cast<double>(status.cpu_time_us()) * kMicrosecond);
}

void add_shard_metrics(const v1::NodeStatus& status, MetricList& list) {
  using Replica = v1::ReplicaStatus;
  const auto get_label = [](const auto& item) {
    return ClientMetric::Label{"shard", std::to_string(item.shard())};
  };
  const auto add_replicas = [&](std::string_view name, std::string_view help, auto get_value,
                                double unit = 1) {
    list.add_series(name, help, status.replicas(), get_label, get_value, unit);
  };
  add_replicas("replica_is_leader", "1 if this node leads the shard",
               [](const Replica& replica) { return replica.role() == Replica::LEADER; });
  add_replicas("replica_is_recovering", "1 while the replica is being rebuilt", &Replica::is_recovering);
  add_enum_series<Replica::Impairment>(
      "impaired_replicas", "Replicas on this node that cannot lead for this cause",
      [&](Replica::Impairment cause) {
        return std::ranges::count(status.replicas(), cause, &Replica::impairment);
      },
      list);
  add_replicas("replica_term", "Current term", &Replica::term);
  add_replicas("replica_last_index", "Last epoch in the log", &Replica::last_index);
  add_replicas("replica_applied_index", "Last epoch applied to the store", &Replica::applied_index);
  add_replicas("replication_lag_seconds",
               "Age of the oldest epoch that this leader sealed and that is not durable",
               &Replica::replication_lag_us, kMicrosecond);
  add_replicas("unconfirmed_writes", "Speculative writes on this leader", &Replica::unconfirmed_write_count);
  add_replicas("undecided_prepares", "Prepares that await a decision", &Replica::undecided_prepare_count);
  add_replicas("waiting_pieces", "Pieces that wait on this leader", &Replica::waiting_piece_count);

  list.add_series("shard_has_leader", "1 if this node knows a leader of the shard", status.shards(),
                  get_label, [](const v1::ShardView& view) { return !view.leader().empty(); });
  list.add_series("shard_waiters", "Sends and writes on this node that wait for the shard", status.shards(),
                  get_label, &v1::ShardView::waiter_count);
  list.add_series("shard_stalled_seconds",
                  "Time that something has waited without the shard's watermark advancing", status.shards(),
                  get_label, &v1::ShardView::stalled_for_us, kMicrosecond);
}

void add_peer_metrics(const NodeRuntime& runtime, MetricList& list) {
  using Peer = std::pair<std::string, PeerStatistics>;
  const std::vector<PeerStatistics> statistics = runtime.get_peer_exchange().get_statistics();
  const std::shared_ptr<const Topology> topology = runtime.get_current_topology();
  std::vector<Peer> peers;
  for (size_t node = 0; node < statistics.size(); ++node) {
    if (node != runtime.get_options().node && topology->has_node(node))
      peers.emplace_back(topology->nodes[node].name, statistics[node]);
  }
  const auto get_label = [](const Peer& peer) { return ClientMetric::Label{"peer", peer.first}; };
  const auto add_peers = [&](std::string_view name, std::string_view help, auto member) {
    list.add_series(name, help, peers, get_label, [&](const Peer& peer) { return peer.second.*member; });
  };
  add_peers("peer_is_connected", "1 if the peer acknowledges datagrams", &PeerStatistics::is_connected);
  add_peers("peer_sent_bytes_total", "Datagram bytes sent", &PeerStatistics::sent_bytes);
  add_peers("peer_sent_datagrams_total", "Datagrams sent", &PeerStatistics::sent_datagrams);
  add_peers("peer_received_bytes_total", "Datagram bytes received", &PeerStatistics::received_bytes);
  add_peers("peer_retransmitted_bytes_total", "Bytes sent again", &PeerStatistics::retransmitted_bytes);
  add_peers("peer_dropped_frames_total", "Frames discarded unacknowledged", &PeerStatistics::dropped_frames);
  add_peers("peer_refused_handshakes_total", "Handshakes refused", &PeerStatistics::refused_handshakes);
  add_peers("peer_send_errors_total", "Sends that the kernel refused", &PeerStatistics::send_errors);
  add_peers("peer_datagram_bytes", "Current limit of a datagram's size", &PeerStatistics::datagram_bytes);
  add_peers("peer_queued_bytes", "Bytes that the peer has not acknowledged", &PeerStatistics::queued_bytes);
  list.add_series(
      "peer_round_trip_seconds", "Round trip to the peer", peers, get_label,
      [](const Peer& peer) { return peer.second.round_trip.count(); }, kMicrosecond);
}

void add_cause_metrics(std::span<const FrontendStatistics> frontends, MetricList& list) {
  std::vector<Cause> causes;
  for (size_t index = 1; index < kCauseCount; ++index) causes.push_back(static_cast<Cause>(index));
  const auto add_causes = [&](std::string_view name, std::string_view help,
                              CauseCounts FrontendStatistics::*member) {
    const auto get_label = [](Cause cause) {
      return ClientMetric::Label{"cause", std::string(get_name(cause))};
    };
    list.add_series(name, help, causes, get_label, [&](Cause cause) {
      uint64_t count = 0;
      for (const FrontendStatistics& frontend : frontends)
        count += (frontend.*member)[static_cast<size_t>(cause)].get_value();
      return count;
    });
  };
  add_causes("aborted_sends_total", "Sends that this node answered as aborted, by cause",
             &FrontendStatistics::aborts);
  add_causes("unknown_sends_total", "Sends that this node answered as unknown, by cause",
             &FrontendStatistics::unknown_outcomes);
}

void add_frontend_metrics(std::span<const FrontendStatistics> frontends, MetricList& list) {
  uint64_t buffered_bytes = 0;
  for (const FrontendStatistics& frontend : frontends) buffered_bytes += frontend.buffered_bytes.get_value();
  list.add_value("client_buffer_bytes", "Unsent answers, and requests of paused streams", buffered_bytes);
  list.add_histogram("provisional_latency_seconds",
                     "Time from the arrival of a send to its provisional answer", frontends,
                     &FrontendStatistics::provisional_latency);
  list.add_histogram("final_latency_seconds", "Time from the arrival of a send to its final answer",
                     frontends, &FrontendStatistics::final_latency);
}

void add_connection_metrics(const NodeMonitor& monitor, MetricList& list) {
  const ConnectionStatistics& connections = monitor.get_connections();
  list.add_value("client_streams", "Open streams of clients", connections.stream_count.load());
  list.add_value("client_stream_limit", "Streams that the memory budget allows",
                 monitor.get_runtime().get_options().limits.max_stream_count);
  list.add_value("client_connections", "Open connections of clients", connections.open_count.load());
  list.add_value("client_connection_limit", "Client connections that the limit on open files allows",
                 connections.max_count.load());
  list.add_value("refused_connections_total", "Client connections closed because of client_connection_limit",
                 connections.refused_count.load());
}

void add_health_metrics(const NodeMonitor& monitor, MetricList& list) {
  list.add_value("is_serving", "1 if the health check answers SERVING", monitor.is_serving());
  add_enum_series<v1::NodeStatus::Outage>(
      "outage", "1 while the node is not serving for this cause",
      [outage = monitor.get_outage()](v1::NodeStatus::Outage cause) { return cause == outage; }, list);
  list.add_value("dropped_log_lines_total", "Log lines that standard error did not accept",
                 get_dropped_log_line_count());
  const DiskSpaceMonitor& disk = monitor.get_disk_monitor();
  list.add_value("disk_reserve_bytes",
                 "Free space below which the node's shards refuse writes except deletes",
                 disk.get_reserve_bytes());
  list.add_value("is_disk_space_low", "1 while the node's shards refuse writes for lack of space",
                 disk.get_space() != DiskSpace::kSufficient);
  list.add_value(
      "failed_access_reloads",
      "The number of processes, among this node and the archivers, whose last access reload has failed",
      monitor.get_feed_servers().list_addresses_with_failed_reload(read_monotonic_clock()).size() +
          (has_failed_access_reload() ? 1 : 0));
  if (const auto expiry = monitor.get_certificate_expiry()) {
    list.add_value("certificate_expiry_timestamp_seconds",
                   "Unix time at which the node's certificate or its authority's expires", expiry->count());
  }
}

}  // namespace

std::string format_metrics(const NodeMonitor& monitor) {
  MetricList list;
  const NodeRuntime& runtime = monitor.get_runtime();
  if (const absl::StatusOr<v1::NodeStatus> status = collect_node_status(monitor); status.ok()) {
    add_node_metrics(*status, list);
    add_shard_metrics(*status, list);
  }
  add_health_metrics(monitor, list);
  add_peer_metrics(runtime, list);
  add_frontend_metrics(monitor.get_frontends(), list);
  add_cause_metrics(monitor.get_frontends(), list);
  add_connection_metrics(monitor, list);
  for (const StorageStatistic& statistic : runtime.get_storage().get_statistics()) {
    list.add_value(statistic.name, statistic.description, statistic.value);
  }
  return prometheus::TextSerializer().Serialize(list.take_families());
}

}  // namespace tideline
