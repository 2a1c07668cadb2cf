#include "import/row_batch_writer.h"

namespace tideline {
namespace {

using Kind = client::Value::Kind;

// Enough for 1,500,000 rows a second over a round trip of 330 ms.
constexpr size_t kMaxPendingRequestCount = 1024;
constexpr size_t kMaxPendingBytes = size_t{64} << 20;

client::ClientOptions adapt_for_bulk_load(client::ClientOptions options) {
  options.max_pending_requests = kMaxPendingRequestCount;
  options.max_pending_bytes = kMaxPendingBytes;
  options.resend_budget = SIZE_MAX;
  options.failover_timeout = std::max(options.failover_timeout, options.timeout / 8);
  return options;
}

void put_row(const InputRow& row, client::Transaction& transaction) {
  if (row.kind == Kind::kInteger) {
    row.is_history ? transaction.put_history_integer(row.partition, row.item, row.integer)
                   : transaction.put_integer(row.partition, row.item, row.integer);
  } else {
    row.is_history ? transaction.put_history(row.partition, row.item, row.bytes)
                   : transaction.put(row.partition, row.item, row.bytes);
  }
}

bool has_row_value(const client::Value& value, const InputRow& row) {
  return value.kind == row.kind && value.integer == row.integer && value.bytes == row.bytes;
}

}  // namespace

RowBatchWriter::RowBatchWriter(client::ClientOptions options, const ImportProgress& progress)
    : import_id_(progress.import_id),
      overwrites_(progress.overwrites),
      renewal_(progress.renewal.value_or(IdRenewal())),
      client_(adapt_for_bulk_load(std::move(options))) {
  if (is_stored_in_cluster(progress.confirmed)) status_.confirmed = progress.confirmed;
  skipped_batch_count_ = status_.confirmed.batch_count;
  // After a renewal, verify_skipped_rows finds the conflicts of the skipped batches again.
  if (!renewal_.has_confirmed_batches()) status_.conflicts = status_.confirmed.conflicts;
}

bool RowBatchWriter::write_batch(RowBatch rows) {
  const uint32_t batch_index = next_batch_index_++;
  const size_t row_count = rows.get_row_count();
  const bool is_skipped =
      batch_index < skipped_batch_count_ || renewal_.later_confirmed_batches.contains(batch_index);
  {
    const std::lock_guard lock(mutex_);
    if (status_.failure) return false;
    if (is_skipped && !renewal_.has_confirmed_batches()) {
      status_.confirmed_row_count += row_count;
      return true;
    }
    ++pending_request_count_;
  }
  submit_request({.batch = std::make_shared<Batch>(Batch{std::move(rows), batch_index, is_skipped}),
                  .end_index = row_count,
                  .is_read = is_skipped});
  return true;
}

bool RowBatchWriter::wait_until_idle(std::chrono::milliseconds timeout) {
  std::unique_lock lock(mutex_);
  return request_ended_.wait_for(lock, timeout, [&] { return pending_request_count_ == 0; });
}

ImportStatus RowBatchWriter::get_status() const {
  const std::lock_guard lock(mutex_);
  ImportStatus status = status_;
  for (const auto& [index, batch] : later_batches_) status.later_confirmed_batches.push_back(index);
  return status;
}

// The result is a UUIDv7 with the time of the import's start.
std::string RowBatchWriter::make_request_id(uint32_t batch_index, uint16_t request_number) const {
  std::string request_id = import_id_;
  uint64_t counter = uint64_t{batch_index} << 16 | request_number;
  for (auto byte = request_id.rbegin(); counter != 0; ++byte, counter >>= 8)
    *byte = static_cast<char>(static_cast<uint8_t>(*byte) ^ static_cast<uint8_t>(counter));
  return request_id;
}

// Another or a restored cluster refuses the token. A new cluster with the same cluster id lacks the request
// id.
bool RowBatchWriter::is_stored_in_cluster(const ConfirmedPrefix& confirmed) {
  if (confirmed.batch_count == 0) return false;
  const client::Result read =
      client_.execute(client::Transaction().get(confirmed.id_partition, ""),
                      {.read_mode = client::ReadMode::kLocal, .token = confirmed.token});
  if (renewal_.has_confirmed_batches()) {
    if (read.is_snapshot()) return true;
    throw std::runtime_error(fmt::format(
        "cannot verify that the cluster has the rows of the progress file ({}); repeat the command, "
        "or delete that file if it is from another cluster",
        read.to_string()));
  }
  if (!read.is_snapshot() || confirmed.is_resent) return false;
  const client::Result stored =
      client_.look_up(confirmed.id_partition, make_request_id(confirmed.batch_count - 1, 1));
  return stored.is_committed() || stored.outcome == client::Outcome::kRejected;
}

client::Transaction RowBatchWriter::make_transaction(const Request& request) const {
  client::Transaction transaction;
  for (size_t index = request.begin_index; index < request.end_index; ++index) {
    const InputRow row = request.batch->rows.get_row(index);
    if (request.is_read) {
      transaction.get(row.partition, row.item);
      continue;
    }
    std::optional<client::Expression> guard;
    if (request.number > 1) {
      guard = !transaction.read(row.partition, row.item).exists();
    } else if (!may_overwrite(*request.batch)) {
      transaction.check_absent(row.partition, row.item);
    }
    put_row(row, transaction);
    if (guard) transaction.only_if(*guard);
  }
  return transaction;
}

void RowBatchWriter::submit_request(const Request& request) {
  const std::string request_id = make_request_id(request.batch->index, request.number);
  client::RequestOptions options;
  if (!request.is_read) {
    options = {.request_id = request_id,
               .id_partition = request.batch->rows.get_row(request.begin_index).partition,
               .id_scope = client::IdScope::kPartition};
  }
  client_.submit(
      make_transaction(request),
      {.on_final = [this, request](const client::Result& result) { handle_result(request, result); }},
      options);
}

void RowBatchWriter::handle_result(const Request& request, const client::Result& result) {
  const std::lock_guard lock(mutex_);
  const bool has_no_effect = request.number == 1 && result.outcome == client::Outcome::kExpired &&
                             result.counts.send_count <= result.counts.abort_count + 1;
  if (!has_no_effect) status_.sent_batch_count = std::max(status_.sent_batch_count, request.batch->index + 1);
  const size_t middle_index = (request.begin_index + request.end_index) / 2;
  const bool can_split = request.number == 1 || middle_index > request.begin_index;
  const auto submit_part = [&](size_t begin_index, size_t end_index, int number, bool is_read) {
    if (begin_index == end_index) return;
    ++pending_request_count_;
    ++request.batch->pending_request_count;
    submit_request({request.batch, begin_index, end_index, static_cast<uint16_t>(number), is_read});
  };
  if (result.is_committed() && result.has_expired_results && request.number > 1) {
    submit_part(request.begin_index, request.end_index, request.number, /*is_read=*/true);
    --request.batch->pending_request_count;
  } else if (result.is_committed() && request.batch->is_skipped) {
    verify_skipped_rows(request, result);
  } else if (result.is_committed()) {
    record_commit(request, result);
  } else if (result.outcome == client::Outcome::kRejected &&
             result.reject_reason != client::RejectReason::kReservedItem &&
             (request.is_read || !may_overwrite(*request.batch)) && can_split) {
    submit_part(request.begin_index, middle_index, 2 * request.number, request.is_read);
    submit_part(middle_index, request.end_index, 2 * request.number + 1, request.is_read);
    --request.batch->pending_request_count;
  } else if (!status_.failure) {
    status_.failure = result;
  }
  if (--pending_request_count_ == 0) request_ended_.notify_all();
}

void RowBatchWriter::verify_skipped_rows(const Request& request, const client::Result& result) {
  MissingRows& missing_rows = status_.missing_rows;
  for (size_t index = 0; index < result.reads.size(); ++index) {
    const client::Value& value = result.reads[index].value;
    const InputRow row = request.batch->rows.get_row(request.begin_index + index);
    if (!value.is_present()) {
      ++missing_rows.row_count;
      missing_rows.first_line_number = std::min(missing_rows.first_line_number, row.line_number);
      continue;
    }
    ++status_.confirmed_row_count;
    // A write after the import cannot be distinguished from a cluster that never had the row.
    if (!has_row_value(value, row))
      status_.conflicts.add_conflicts({1, 1, {{row.line_number, describe_key(row)}}});
  }
  if (request.batch->index >= skipped_batch_count_) finish_request(*request.batch);
}

void RowBatchWriter::record_commit(const Request& request, const client::Result& result) {
  Batch& batch = *request.batch;
  status_.confirmed_row_count += request.end_index - request.begin_index;
  const bool is_uncertain = request.is_read || may_precede_renewal(batch);
  for (size_t index = 0; index < result.reads.size(); ++index) {
    const client::Value& value = result.reads[index].value;
    if (!value.is_present()) continue;
    const InputRow row = batch.rows.get_row(request.begin_index + index);
    if (has_row_value(value, row)) continue;
    batch.conflicts.add_conflicts({1, is_uncertain ? 1U : 0U, {{row.line_number, describe_key(row)}}});
  }
  status_.confirmed.token = std::max(status_.confirmed.token, result.token);
  finish_request(batch);
}

void RowBatchWriter::finish_request(Batch& batch) {
  if (--batch.pending_request_count > 0) return;
  ConfirmedPrefix& confirmed = status_.confirmed;
  status_.conflicts.add_conflicts(batch.conflicts);
  later_batches_.emplace(
      batch.index, ConfirmedBatch{std::string(batch.rows.get_row(0).partition), std::move(batch.conflicts)});
  while (auto next = later_batches_.extract(confirmed.batch_count)) {
    confirmed.id_partition = std::move(next.mapped().id_partition);
    confirmed.conflicts.add_conflicts(next.mapped().conflicts);
    ++confirmed.batch_count;
  }
}

}  // namespace tideline
