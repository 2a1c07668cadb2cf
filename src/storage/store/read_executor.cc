#include "storage/store/read_executor.h"

#include "storage/store/page_prefetch.h"
#include "storage/store/pinned_rows.h"

namespace tideline {
namespace {

constexpr size_t kMaxBatchResultBytes = size_t{1} << 20;

// The thread then waits for the disk about once, instead of once per read.
void prefetch_point_reads(std::span<const QueuedRead> reads) {
  std::vector<UpcomingRead> upcoming_reads;
  for (const QueuedRead& read : reads) {
    if (*read.is_cancelled) continue;
    const auto add_read = [&](Tree tree, std::string_view key) {
      upcoming_reads.push_back({read.view->version.get(), {tree, key, hash_bytes(key)}});
    };
    if (const auto* point_read = std::get_if<PointRead>(&read.operation))
      add_read(point_read->tree, point_read->key);
    if (const auto* versioned_read = std::get_if<VersionedRead>(&read.operation))
      add_read(kItemTree, versioned_read->key);
  }
  prefetch_pages(upcoming_reads);
}

}  // namespace

void ReadExecutor::queue_read(QueuedRead read) {
  read.is_cancelled = std::make_shared<std::atomic<bool>>(false);
  cancellation_flags_[read.id] = read.is_cancelled;
  if (std::holds_alternative<RangeScan>(read.operation)) return queued_scans_.push_back(std::move(read));
  const bool is_page = std::holds_alternative<std::shared_ptr<PageRead>>(read.operation);
  (is_page ? queued_pages_ : queued_reads_).push_back(std::move(read));
}

void ReadExecutor::submit_reads() {
  if (!queued_reads_.empty()) post_batches(queued_reads_, kPointReadTierIndex);
  if (!queued_scans_.empty()) post_batches(queued_scans_, kFirstScanTierIndex);
  if (!queued_pages_.empty()) post_batches(queued_pages_, kPageTierIndex);
}

void ReadExecutor::cancel_read(ReadId id) {
  if (const auto entry = cancellation_flags_.extract(id)) *entry.mapped() = true;
}

bool ReadExecutor::acknowledge_read(const QueuedRead& read) {
  context_.completed_reads.remove_bytes(read.result.size());
  if (*read.is_cancelled) return false;
  cancellation_flags_.erase(read.id);
  return true;
}

void ReadExecutor::post_batches(std::vector<QueuedRead>& reads, size_t tier_index) {
  const Tier& tier = tiers_.at(tier_index);
  for (auto begin = reads.begin(); begin != reads.end();) {
    const auto end = begin + std::min(static_cast<ptrdiff_t>(tier.max_batch_size), reads.end() - begin);
    std::vector<QueuedRead> batch(std::make_move_iterator(begin), std::make_move_iterator(end));
    tier.pool.post_task(
        [this, tier_index, batch = std::move(batch)]() mutable { run_batch(batch, tier_index); });
    begin = end;
  }
  reads.clear();
}

void ReadExecutor::run_batch(std::vector<QueuedRead>& reads, size_t tier_index) {
  context_.completed_reads.wait_for_capacity();
  if (tier_index == kPointReadTierIndex) prefetch_point_reads(reads);
  std::vector<QueuedRead> finished_reads;
  std::vector<QueuedRead> postponed_reads;
  std::vector<QueuedRead> expensive_scans;
  finished_reads.reserve(reads.size());
  size_t result_bytes = 0;
  for (QueuedRead& read : reads) {
    if (result_bytes >= kMaxBatchResultBytes) {
      postponed_reads.push_back(std::move(read));
    } else if (run_read(read, tiers_[tier_index].max_scan_work)) {
      read.view.reset();
      result_bytes += read.result.size();
      finished_reads.push_back(std::move(read));
    } else {
      expensive_scans.push_back(std::move(read));
    }
  }
  context_.completed_reads.add_bytes(result_bytes);
  post_batches(postponed_reads, tier_index);
  if (!expensive_scans.empty()) post_batches(expensive_scans, tier_index + 1);
  on_finished_(finished_reads);
}

bool ReadExecutor::run_read(QueuedRead& read, size_t max_scan_work) {
  if (const auto* page_read = std::get_if<std::shared_ptr<PageRead>>(&read.operation)) {
    // The worker must not be the last owner of the rows.
    const std::shared_ptr<PinnedRows> rows = std::move((*page_read)->rows);
    Page& page = (*page_read)->page;
    if (!*read.is_cancelled) page = rows->read_page((*page_read)->request);
    read.result = std::move(page.entries);
    return true;
  }
  if (*read.is_cancelled) return true;
  const Version& version = *read.view->version;
  if (const auto* point_read = std::get_if<PointRead>(&read.operation)) {
    read.result = point_read->read_value(version);
    ++context_.counters.background_read_count;
    return true;
  }
  ScanBudget budget{max_scan_work, *read.is_cancelled};
  if (const auto* versioned_read = std::get_if<VersionedRead>(&read.operation)) {
    std::optional<std::string> value = versioned_read->read_value(version, budget);
    if (!value) return *read.is_cancelled;
    read.result = std::move(*value);
    ++context_.counters.background_read_count;
    return true;
  }
  std::optional<std::string> entries = std::get<RangeScan>(read.operation).read_entries(version, budget);
  buffered_visit_count_ += budget.buffered_row_count;
  if (budget.tombstone_count > budget.buffered_row_count)
    skipped_tombstone_count_ += budget.tombstone_count - budget.buffered_row_count;
  if (!entries) return *read.is_cancelled;
  read.result = std::move(*entries);
  ++context_.counters.scan_count;
  return true;
}

}  // namespace tideline
