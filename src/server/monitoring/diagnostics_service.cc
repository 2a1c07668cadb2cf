#include "server/monitoring/diagnostics_service.h"

#include <fmt/core.h>

#include <thread>

#include "server/frontend/call.h"
#include "tideline/v1/diagnostics.grpc.pb.h"

namespace tideline {
namespace {

constexpr uint32_t kMaxDurationMs = 60'000;
constexpr size_t kMaxEntryCount = 1000;
constexpr Duration kCancellationPollInterval = std::chrono::milliseconds(50);

void set_counts(const LoadCounts& counts, v1::TransactionCounts& message) {
  message.set_transaction_count(counts.transaction_count);
  message.set_write_count(counts.write_count);
}

void fill_report(LoadRecording& recording, const CallerAccess& access, v1::LoadReport& report) {
  set_counts(recording.total, *report.mutable_total());
  for (const auto& [name, counts] : recording.partitions.take_top_entries(kMaxEntryCount)) {
    if (!access.may_read(name)) continue;
    v1::LoadReport::Partition& entry = *report.add_partitions();
    entry.set_name(name);
    set_counts(counts, *entry.mutable_counts());
  }
  for (const auto& [shard, counts] : recording.shards.take_top_entries(kMaxEntryCount)) {
    v1::LoadReport::Shard& entry = *report.add_shards();
    entry.set_shard(shard);
    set_counts(counts, *entry.mutable_counts());
  }
  for (const auto& [name, counts] : recording.clients.take_top_entries(kMaxEntryCount)) {
    v1::LoadReport::Client& entry = *report.add_clients();
    entry.set_name(name.caller);
    entry.set_host(name.host);
    set_counts(counts, *entry.mutable_counts());
  }
}

class DiagnosticsService final : public v1::Diagnostics::Service {
 public:
  DiagnosticsService(NodeMonitor& monitor, Authorizer& authorizer)
      : runtime_(monitor.get_runtime()), recorder_(monitor.get_load_recorder()), authorizer_(authorizer) {}

  grpc::Status GetLoad(grpc::ServerContext* context, const v1::GetLoadRequest* request,
                       v1::LoadReport* report) override {
    grpc::Status status = authorizer_.check_caller(*context, CertificateRole::kAdmin).status;
    if (status.ok()) status = check_serving(runtime_);
    if (!status.ok()) return status;
    if (request->duration_ms() == 0 || request->duration_ms() > kMaxDurationMs) {
      return {grpc::StatusCode::INVALID_ARGUMENT,
              fmt::format("duration_ms is {}; expected 1 to {}", request->duration_ms(), kMaxDurationMs)};
    }
    LoadRecording recording{.topology = runtime_.get_current_topology()};
    const Time start = read_monotonic_clock();
    if (!recorder_.start_recording(recording)) {
      return {grpc::StatusCode::RESOURCE_EXHAUSTED,
              fmt::format("the node already samples for {} callers", LoadRecorder::kMaxRecordingCount)};
    }
    const Time end = start + std::chrono::milliseconds(request->duration_ms());
    for (Time now = start; now < end && !context->IsCancelled(); now = read_monotonic_clock())
      std::this_thread::sleep_for(std::min(end - now, kCancellationPollInterval));
    recorder_.stop_recording(recording);
    report->set_duration_us((read_monotonic_clock() - start).count());
    // The caller's grant may have changed meanwhile.
    const CallerAccess access = authorizer_.check_caller(*context, CertificateRole::kAdmin);
    if (access.status.ok()) fill_report(recording, access, *report);
    return access.status;
  }

 private:
  NodeRuntime& runtime_;
  LoadRecorder& recorder_;
  Authorizer& authorizer_;
};

}  // namespace

std::unique_ptr<grpc::Service> make_diagnostics_service(NodeMonitor& monitor, Authorizer& authorizer) {
  return std::make_unique<DiagnosticsService>(monitor, authorizer);
}

}  // namespace tideline
