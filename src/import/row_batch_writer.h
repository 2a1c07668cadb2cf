// Writes the batches of an import concurrently, each at most once.
//
// Unless the import overwrites, a batch first requires all its keys to be absent. If that is rejected, each
// half reads its keys and writes the absent ones. A half whose results are too large is split again. If
// the stored results of a half have expired, a plain read finds its conflicts.
//
// After a renewal no request id proves that the cluster has the skipped batches, so their values are
// compared.
#pragma once

#include <condition_variable>
#include <map>
#include <memory>
#include <mutex>

#include "import/progress_file.h"
#include "import/row_batch.h"
#include "tideline/client.h"

namespace tideline {

// The rows that the progress file lists as confirmed, but whose keys are absent.
struct MissingRows {
  uint64_t row_count = 0;
  uint64_t first_line_number = UINT64_MAX;
};

struct ImportStatus {
  // Rows that this run or an earlier one has written, or whose key already had a value.
  uint64_t confirmed_row_count = 0;
  Conflicts conflicts;
  MissingRows missing_rows;
  ConfirmedPrefix confirmed;
  std::vector<uint32_t> later_confirmed_batches;
  // Of the requests that have ended, none from this or a later batch can have had an effect in this run.
  uint32_t sent_batch_count = 0;
  // The first result that was neither a commit nor an expected rejection.
  std::optional<client::Result> failure;
};

class RowBatchWriter {
 public:
  // Skips the batches of `progress.confirmed` if the cluster has them. Throws std::runtime_error if it
  // can neither skip nor repeat those from before `progress.renewal`.
  RowBatchWriter(client::ClientOptions options, const ImportProgress& progress);

  // Blocks while too many batches are unconfirmed. Returns false if an earlier batch has failed.
  bool write_batch(RowBatch rows);
  // Returns true if all batches have ended within `timeout`.
  bool wait_until_idle(std::chrono::milliseconds timeout);
  ImportStatus get_status() const;

 private:
  struct Batch {
    RowBatch rows;
    uint32_t index = 0;
    // An earlier run has confirmed it, so this one only compares its values.
    bool is_skipped = false;
    size_t pending_request_count = 1;
    Conflicts conflicts;
  };
  struct ConfirmedBatch {
    std::string id_partition;
    Conflicts conflicts;
  };
  struct Request {
    std::shared_ptr<Batch> batch;
    size_t begin_index = 0;
    size_t end_index = 0;
    // The whole batch is 1, and the halves of n are 2n and 2n + 1.
    uint16_t number = 1;
    // The rows are committed, and this request only reads their keys.
    bool is_read = false;
  };

  std::string make_request_id(uint32_t batch_index, uint16_t request_number) const;
  bool is_stored_in_cluster(const ConfirmedPrefix& confirmed);
  bool may_precede_renewal(const Batch& batch) const { return batch.index < renewal_.sent_batch_count; }
  bool may_overwrite(const Batch& batch) const { return overwrites_ && !may_precede_renewal(batch); }
  client::Transaction make_transaction(const Request& request) const;
  void submit_request(const Request& request);
  void handle_result(const Request& request, const client::Result& result);
  void verify_skipped_rows(const Request& request, const client::Result& result);
  void record_commit(const Request& request, const client::Result& result);
  void finish_request(Batch& batch);

  const std::string import_id_;
  const bool overwrites_;
  const IdRenewal renewal_;
  uint32_t skipped_batch_count_ = 0;
  uint32_t next_batch_index_ = 0;

  mutable std::mutex mutex_;
  std::condition_variable request_ended_;
  size_t pending_request_count_ = 0;
  ImportStatus status_;
  // The confirmed batches after `status_.confirmed`, by batch index.
  std::map<uint32_t, ConfirmedBatch> later_batches_;
  // Its destructor runs callbacks that use the other members.
  client::Client client_;
};

}  // namespace tideline
