#include "import/importer.h"

#include "import/cluster_check.h"

namespace tideline {
namespace {

constexpr std::chrono::seconds kReportInterval(1);
constexpr uint64_t kRowsPerClockRead = 256;
// ImportProgress::sent_batch_count is saved this far ahead, so that it takes few syncs.
constexpr uint32_t kReservedBatchCount = 256;

class ReportTimer {
 public:
  // Returns true at most once per kReportInterval.
  bool poll_expiry() {
    const auto now = std::chrono::steady_clock::now();
    if (now < start_time_ + kReportInterval) return false;
    start_time_ = now;
    return true;
  }

 private:
  std::chrono::steady_clock::time_point start_time_ = std::chrono::steady_clock::now();
};

// Ends the pass over the input. ImportStatus::failure has the cause.
struct BatchFailure : std::exception {};

InputSummary validate_input(const ImportOptions& options, ClusterCheck& cluster_check) {
  ReportTimer timer;
  uint64_t row_count = 0;
  return validate_input_file(
      options.input,
      [&](const InputRow& row) {
        cluster_check.add_row(row);
        if (++row_count % kRowsPerClockRead == 0 && timer.poll_expiry())
          options.report_progress(fmt::format("validated {} rows", row_count));
      },
      options.report_progress);
}

ImportProgress open_progress_file(const ImportOptions& options, const InputSummary& input) {
  if (!std::filesystem::exists(options.progress_file)) {
    ImportProgress progress{client::generate_request_id(), input, options.overwrites,
                            options.topology.value_or(Topology{.shards = {Topology::Shard()}})};
    write_progress_file(options.progress_file, progress);
    return progress;
  }
  ImportProgress progress = read_progress_file(options.progress_file);
  if (progress.input != input || progress.overwrites != options.overwrites) {
    throw std::runtime_error(fmt::format(
        "{} belongs to an import with {}; delete it to start a new import", options.progress_file.string(),
        progress.input != input ? "other rows" : "another value of --overwrite"));
  }
  return progress;
}

void visit_batches(const InputFile& file, const ImportProgress& progress,
                   absl::FunctionRef<void(RowBatch)> visit_batch) {
  std::vector<RowBatch> batches(progress.routing.shards.size());
  InputSummary summary;
  read_input_file(file, [&](const InputRow& row) {
    add_to_summary(row, summary);
    RowBatch& batch = batches[progress.routing.find_shard(row.partition)];
    batch.add_row(row);
    if (batch.is_full()) visit_batch(std::exchange(batch, {}));
  });
  if (summary != progress.input) throw std::runtime_error(file.path.string() + " changed during the import");
  for (RowBatch& batch : batches) {
    if (batch.get_row_count() > 0) visit_batch(std::move(batch));
  }
}

ImportStatus write_batches(const ImportOptions& options, ImportProgress& progress) {
  RowBatchWriter writer(options.client, progress);
  const auto save_progress = [&] {
    ImportStatus status = writer.get_status();
    // The writer starts from the first batch if the cluster does not confirm the saved ones. A renewal still
    // needs those, because the cause may be that their request ids have expired.
    if (status.confirmed.batch_count >= progress.confirmed.batch_count) {
      progress.confirmed = status.confirmed;
    } else {
      progress.confirmed.is_resent = true;
    }
    std::set<uint32_t>& later_batches = progress.later_confirmed_batches;
    later_batches.insert(status.later_confirmed_batches.begin(), status.later_confirmed_batches.end());
    later_batches.erase(later_batches.begin(), later_batches.lower_bound(progress.confirmed.batch_count));
    write_progress_file(options.progress_file, progress);
    return status;
  };
  const auto report_progress = [&](const ImportStatus& status) {
    options.report_progress(
        fmt::format("confirmed {} of {} rows", status.confirmed_row_count, progress.input.row_count));
  };
  // The file must have is_resent before the first send.
  save_progress();
  const uint32_t earlier_sent_count = progress.sent_batch_count;
  uint32_t batch_count = 0;
  try {
    ReportTimer timer;
    visit_batches(options.input, progress, [&](RowBatch batch) {
      if (batch_count >= progress.sent_batch_count) {
        progress.sent_batch_count = batch_count + kReservedBatchCount;
        save_progress();
      }
      if (!writer.write_batch(std::move(batch))) throw BatchFailure();
      ++batch_count;
      if (timer.poll_expiry()) report_progress(save_progress());
    });
  } catch (const BatchFailure&) {
    // The batches in flight still end, so that fewer stay unconfirmed.
  }
  while (!writer.wait_until_idle(kReportInterval)) report_progress(save_progress());
  progress.sent_batch_count = std::max(earlier_sent_count, writer.get_status().sent_batch_count);
  return save_progress();
}

}  // namespace

ImportStatus run_import(const ImportOptions& options) {
  ClusterCheck cluster_check;
  const InputSummary input = validate_input(options, cluster_check);
  if (!std::filesystem::exists(options.progress_file)) {
    if (auto failure = cluster_check.probe_cluster(options.input, options.overwrites, options.client))
      return {.failure = std::move(failure)};
  }
  ImportProgress progress = open_progress_file(options, input);
  ImportStatus status = write_batches(options, progress);
  if (!options.renews_expired_ids || !status.failure || status.failure->outcome != client::Outcome::kExpired)
    return status;
  progress.import_id = client::generate_request_id();
  progress.renewal = {progress.confirmed.batch_count, progress.sent_batch_count,
                      progress.later_confirmed_batches};
  write_progress_file(options.progress_file, progress);
  return write_batches(options, progress);
}

}  // namespace tideline
