#pragma once

#include "storage/io/checksum.h"
#include "storage/store/garbage_tracking.h"
#include "storage/table/table_writer.h"

namespace tideline {

// Writes one new run, and samples it unless it holds requests.
class RunBuilder {
 public:
  // `older_runs` are those of the family. They and `directory` must outlive the builder.
  RunBuilder(StoreContext& context, const Path& directory, const RunWriteOptions& options,
             std::span<const Run> older_runs)
      : context_(context), directory_(directory), writer_(context, directory, options) {
    if (options.family != kRequestFamily) sampler_.emplace(older_runs, generate_unique_id());
  }

  void add_row(const RowCursor& row) {
    if (!sampler_ || sampler_->accept_row(row.get_key(), row.get_value()))
      writer_.add_row(row.get_key(), row.get_value());
  }

  RunWriter& get_writer() { return writer_; }

  // The run has no tables if there are no rows. They all belong to `ownership`.
  const Run& finish_run(const StoreOwnership& ownership) {
    for (TableInfo& info : writer_.finish_run()) {
      info.ownership_id = ownership.id;
      run_.append_table(std::make_shared<Table>(context_, directory_, std::move(info)));
    }
    if (sampler_) run_.sample = std::make_shared<const RunSample>(sampler_->make_sample());
    return run_;
  }

  // Makes the finished run the newest of `runs`.
  void prepend_run(std::vector<Run>& runs) const {
    if (run_.tables.empty()) return;
    if (sampler_) {
      for (Run& older_run : runs) sampler_->update_sample(older_run, run_);
    }
    runs.insert(runs.begin(), run_);
  }

 private:
  StoreContext& context_;
  const Path& directory_;
  RunWriter writer_;
  std::optional<RunSampler> sampler_;
  Run run_;
};

}  // namespace tideline
