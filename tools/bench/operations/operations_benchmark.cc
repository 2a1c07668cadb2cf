#include "bench/operations/operations_benchmark.h"

#include <fmt/format.h>
#include <grpcpp/grpcpp.h>
#include <unistd.h>

#include <thread>

#include "admin/admin_client.h"
#include "bench/connection.h"
#include "bench/operations/closed_loop.h"
#include "bench/process_usage.h"
#include "bench/report/text_report.h"
#include "config/files.h"

namespace tideline::bench {
namespace {

constexpr size_t kMaxBytesInFlight = size_t{8} << 20;
constexpr Duration kLatencyDuration = std::chrono::milliseconds(300);
constexpr Duration kMaxIdleDuration = std::chrono::seconds(1);
constexpr std::string_view kRowFormat = "{:<32}{:<8}{:>12}{:>11}{:>7}{:>10}{:>12}{:>12}{:>9}\n";

using Loop = std::function<LoopResult(std::span<Lane>, Duration)>;

std::unique_ptr<v1::Tideline::Stub> connect_stub(const client::ClientOptions& options) {
  const auto credentials =
      options.tls ? grpc::SslCredentials({read_file(options.tls->ca_file), read_file(options.tls->key_file),
                                          read_file(options.tls->certificate_file)})
                  : grpc::InsecureChannelCredentials();
  grpc::ChannelArguments arguments;
  arguments.SetMaxReceiveMessageSize(-1);
  arguments.SetInt(GRPC_ARG_ENABLE_HTTP_PROXY, 0);
  auto stub =
      v1::Tideline::NewStub(grpc::CreateCustomChannel(options.endpoints.at(0), credentials, arguments));
  grpc::ClientContext context;
  context.set_deadline(std::chrono::system_clock::now() + options.timeout);
  v1::ClusterDescription description;
  if (!stub->Describe(&context, {}, &description).ok() || description.cluster_id() != options.cluster_id)
    throw std::runtime_error("no node of cluster " + options.cluster_id + " answers at " +
                             options.endpoints.at(0));
  return stub;
}

std::vector<Lane> prepare_lanes(const ClusterConfig& config, const OperationCase& operation,
                                size_t lane_count, client::Client& client) {
  const std::string name = fmt::format("~operations{:x}", read_wall_clock().count());
  std::vector<Lane> lanes(lane_count);
  PendingCounter pending;
  std::string failure;
  for (size_t index = 0; index < lane_count; ++index) {
    Lane& lane = lanes[index];
    lane.partition = fmt::format("{}{}-{}", config.sites.at(0).prefixes.at(0), name, index);
    lane.remote_partition = fmt::format("{}{}-{}", config.sites.at(1).prefixes.at(0), name, index);
    if (operation.is_remote) std::swap(lane.partition, lane.remote_partition);
    pending.add_request();
    client.submit(operation.prepare_lane(lane), {.on_final = [&](const client::Result& result) {
                    lane.preparation_id = result.request_id;
                    if (!result.is_committed()) failure = result.to_string();
                    pending.remove_request();
                  }});
  }
  pending.wait_until_zero();
  if (!failure.empty())
    throw std::runtime_error(fmt::format("preparing \"{}\" failed: {}", operation.name, failure));
  return lanes;
}

// Returns NaN unless every node answers.
double read_server_cpu_us(const AdminClient& admin) {
  double cpu_us = 0;
  for (const NodeReport& node : admin.collect_status().nodes) {
    cpu_us += node.status ? static_cast<double>(node.status->cpu_time_us()) : std::nan("");
  }
  return cpu_us;
}

double read_client_cpu_us() { return to_seconds(read_process_usage(getpid()).value().cpu_time) * 1e6; }

// Returns the CPU time that all nodes use per second without requests.
double measure_idle_cpu_us(const AdminClient& admin, Duration duration) {
  // The first interval lets a new cluster finish its start.
  std::this_thread::sleep_for(duration);
  const double initial_us = read_server_cpu_us(admin);
  const Time start_time = read_monotonic_clock();
  std::this_thread::sleep_for(duration);
  return (read_server_cpu_us(admin) - initial_us) / to_seconds(read_monotonic_clock() - start_time);
}

// Measures the latency with one lane, then the throughput and the CPU time with all of them. The nodes' CPU
// time excludes `idle_cpu_us` per second, which would dominate the cases with few transactions.
Json measure_loop(const Loop& run_loop, std::span<Lane> lanes, Duration duration, const AdminClient& admin,
                  double idle_cpu_us) {
  const LoopResult unloaded = run_loop(lanes.first(1), std::min(duration, kLatencyDuration));
  const double initial_server_us = read_server_cpu_us(admin);
  const double initial_client_us = read_client_cpu_us();
  const Time start_time = read_monotonic_clock();
  const LoopResult loaded = run_loop(lanes, duration);
  const double seconds = to_seconds(read_monotonic_clock() - start_time);
  const double client_us = read_client_cpu_us() - initial_client_us;
  const double server_us =
      std::max(read_server_cpu_us(admin) - initial_server_us - idle_cpu_us * seconds, 0.0);
  const auto count = static_cast<double>(loaded.confirmation.get_count());
  return {{"provisional_ms", make_figure(unloaded.provisional.get_quantile_ms(0.5))},
          {"confirmation_ms", make_figure(unloaded.confirmation.get_quantile_ms(0.5))},
          {"provisional_max_ms", make_figure(unloaded.provisional.get_quantile_ms(1))},
          {"confirmation_max_ms", make_figure(unloaded.confirmation.get_quantile_ms(1))},
          {"lanes", lanes.size()},
          {"confirmed_per_second", make_figure(count / seconds)},
          {"server_cpu_us", make_figure(server_us / count)},
          {"client_cpu_us", make_figure(client_us / count)},
          {"failure_count", unloaded.failure_count + loaded.failure_count},
          {"last_failure", loaded.failure.empty() ? unloaded.failure : loaded.failure}};
}

std::string format_row(const Json& row) {
  const auto format_field = [&](const char* name, int decimal_count) {
    return format_number(get_figure(row[name]), decimal_count);
  };
  std::string text = fmt::format(kRowFormat, row["case"].get<std::string>(), row["call"].get<std::string>(),
                                 format_field("provisional_ms", 1), format_field("confirmation_ms", 1),
                                 format_field("lanes", 0), format_field("confirmed_per_second", 0),
                                 format_field("server_cpu_us", 1), format_field("client_cpu_us", 1),
                                 format_field("failure_count", 0));
  if (row["failure_count"] != 0)
    text += fmt::format("  last failure: {}\n", escape_text(row["last_failure"].get<std::string>()));
  return text;
}

}  // namespace

Json run_operations_benchmark(const ClusterConfig& config, const OperationsOptions& options,
                              std::ostream& output) {
  std::vector<OperationCase> cases = make_operation_cases();
  std::erase_if(cases, [&](const OperationCase& operation) {
    return operation.name.find(options.filter) == std::string::npos;
  });
  const client::ClientOptions client_options = make_client_options(config, 0, 0);
  client::Client client(client_options);
  const std::unique_ptr<v1::Tideline::Stub> stub = connect_stub(client_options);
  const AdminClient admin(config);
  const double idle_cpu_us = measure_idle_cpu_us(admin, std::min(options.duration, kMaxIdleDuration));

  output << fmt::format("The server CPU excludes the idle load of {:.2f} cores.\n", idle_cpu_us / 1e6)
         << fmt::format(kRowFormat, "", "", "provisional", "confirmed", "", "confirmed", "server CPU",
                        "client CPU", "")
         << fmt::format(kRowFormat, "case", "call", "ms", "ms", "lanes", "per s", "us each", "us each",
                        "failed");
  Json rows = Json::array();
  for (const OperationCase& operation : cases) {
    const size_t lane_count =
        std::clamp<size_t>(kMaxBytesInFlight / operation.transaction_bytes, 1, options.max_lane_count);
    std::vector<Lane> lanes = prepare_lanes(config, operation, lane_count, client);
    const auto add_row = [&](const char* call, const Loop& run_loop) {
      Json& row = rows.emplace_back(Json{{"case", operation.name}, {"call", call}});
      row.update(measure_loop(run_loop, lanes, options.duration, admin, idle_cpu_us));
      output << format_row(row) << std::flush;
    };
    add_row("stream", std::bind_front(run_stream_loop, std::ref(client), std::cref(operation)));
    if (operation.call == OperationCase::Call::kInteractive) continue;
    add_row("unary", std::bind_front(run_unary_loop, std::ref(*stub), std::cref(operation)));
  }
  return rows;
}

}  // namespace tideline::bench
