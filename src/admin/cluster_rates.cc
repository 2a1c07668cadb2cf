#include "admin/cluster_rates.h"

#include <absl/status/statusor.h>
#include <fmt/core.h>

#include <future>

#include "admin/admin_rpc.h"
#include "tideline/v1/diagnostics.grpc.pb.h"

namespace tideline {
namespace {

// For the connection and the answer.
constexpr Duration kCallTimeout = std::chrono::seconds(10);

absl::StatusOr<v1::LoadReport> fetch_load_report(const NodeReport& node,
                                                 const std::shared_ptr<grpc::ChannelCredentials>& credentials,
                                                 Duration duration) {
  if (!node.status) return absl::UnavailableError(node.error);
  grpc::ClientContext context;
  context.set_deadline(std::chrono::system_clock::now() + duration + kCallTimeout);
  // The node has just answered, so a failed attempt to connect is repeated.
  context.set_wait_for_ready(true);
  v1::GetLoadRequest request;
  request.set_duration_ms(std::chrono::ceil<std::chrono::milliseconds>(duration).count());
  v1::LoadReport report;
  const grpc::Status status = v1::Diagnostics::NewStub(create_admin_channel(node.address, credentials))
                                  ->GetLoad(&context, request, &report);
  if (!status.ok()) return absl::UnavailableError(describe_failure(status));
  return report;
}

void add_report(const v1::LoadReport& report, ClusterRates& load) {
  const double seconds = static_cast<double>(report.duration_us()) / 1e6;
  const auto add_counts = [&](const v1::TransactionCounts& counts, LoadRate& rate) {
    rate.transactions_per_second += static_cast<double>(counts.transaction_count()) / seconds;
    rate.writes_per_second += static_cast<double>(counts.write_count()) / seconds;
  };
  add_counts(report.total(), load.total);
  for (const auto& entry : report.partitions()) add_counts(entry.counts(), load.partitions[entry.name()]);
  for (const auto& entry : report.shards())
    add_counts(entry.counts(), load.shards[static_cast<uint16_t>(entry.shard())]);
  for (const auto& entry : report.clients())
    add_counts(entry.counts(), load.clients[{entry.name(), entry.host()}]);
}

}  // namespace

ClusterRates sample_cluster_rates(const ClusterStatus& status,
                                  const std::shared_ptr<grpc::ChannelCredentials>& credentials,
                                  Duration duration) {
  // A node that several endpoints name is asked once.
  std::map<std::string, std::future<absl::StatusOr<v1::LoadReport>>> reports;
  for (const NodeReport& node : status.nodes) {
    const std::string& name = node.name.empty() ? node.address : node.name;
    if (node.is_inactive() || reports.contains(name)) continue;
    reports[name] = std::async(std::launch::async, fetch_load_report, node, credentials, duration);
  }
  ClusterRates load;
  for (auto& [name, future] : reports) {
    if (const absl::StatusOr<v1::LoadReport> report = future.get(); report.ok()) {
      add_report(*report, load);
    } else {
      load.errors[name] = std::string(report.status().message());
    }
  }
  if (!load.errors.empty() && load.errors.size() == reports.size()) {
    const auto& [name, error] = *load.errors.begin();
    throw std::runtime_error(fmt::format("no node reported its load; {}: {}", name, error));
  }
  return load;
}

}  // namespace tideline
