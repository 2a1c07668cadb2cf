#include "storage/store/pinned_rows.h"

#include <absl/functional/function_ref.h>

#include <algorithm>

#include "storage/io/processor_yield.h"

namespace tideline {
namespace {

// Tens of milliseconds, which also amortizes the seek in each run. The unit is that of ScanBudget.
constexpr size_t kMaxPageWork = size_t{1} << 18;
constexpr size_t kRowsPerYield = 256;
// The caller may have no grant for a partition outside its prefix, so a cursor has only this part of the hash
// of such a partition.
constexpr size_t kPublicKeyBytes = 2;
// A page that cannot end yet skips the rest of a partition after this many rows.
constexpr size_t kRowsPerSeek = 4096;

// `open_rows` returns the rows from a key on, and invalidates its previous result. `horizons` may be null.
Page fill_page(absl::FunctionRef<RowCursor*(std::string)> open_rows, const PageRequest& request,
               const Horizons* horizons) {
  Page page;
  RowCursor* rows = open_rows(std::string(request.cursor));
  // The prefix of the keys of the current partition, and whether the page needs no more of its rows.
  std::string key_prefix;
  std::string_view partition;
  bool is_partition_done = false;
  for (size_t work = 0, row_count = 1; rows->advance_row(); ++row_count) {
    const std::string_view key = rows->get_key();
    const std::string_view public_key = key.substr(0, kPublicKeyBytes);
    const bool has_new_public_key = !key_prefix.starts_with(public_key);
    if (has_new_public_key || !key.starts_with(key_prefix)) {
      key_prefix = get_partition_prefix(key);
      TIDELINE_CHECK(Decoder(std::string_view(key_prefix).substr(sizeof(uint32_t))).read(partition));
      is_partition_done = !partition.starts_with(request.partition_prefix);
    }
    if (work >= kMaxPageWork || page.is_full(request)) {
      if (partition.starts_with(request.partition_prefix)) {
        page.next_cursor = is_partition_done ? get_partition_end(key_prefix) : key;
        break;
      }
      if (has_new_public_key) {
        page.next_cursor = public_key;
        break;
      }
      if (row_count % kRowsPerSeek == 0) rows = open_rows(get_partition_end(key_prefix));
      continue;
    }
    work += 1 + (key.size() + rows->get_value().size()) / ScanBudget::kBytesPerWorkUnit;
    if (row_count % kRowsPerYield == 0) yield_processor_periodically();
    PageRow row{partition, key.substr(key_prefix.size())};
    if (is_partition_done || rows->is_tombstone() || !request.matches_row(row.partition, row.item)) continue;
    if (horizons != nullptr && horizons->has_item_expired(row.item)) continue;
    row.value = decode_value(rows->get_value());
    page.add_row(request.content, row);
    is_partition_done = request.content == PageContent::kPartitions || request.item.has_value();
  }
  return page;
}

}  // namespace

PinnedRows::PinnedRows(StoreContext& context, Path directory, const StoreView& view, uint64_t clock,
                       std::shared_ptr<const Horizons> horizons,
                       std::shared_ptr<PurgeBlockers> purge_blockers)
    : context_(context),
      directory_(std::move(directory)),
      clock_(clock),
      horizons_(std::move(horizons)),
      purge_blockers_(std::move(purge_blockers)),
      purge_scope_(view.version->horizons->purge),
      oldest_buffer_(view.buffers.back().get()),
      version_(view.version->copy_without_filters()),
      buffers_(view.buffers) {
  version_.visit_tables(
      [this](const std::shared_ptr<Table>& table) { store_tables_.push_back(table.get()); });
  std::ranges::reverse(buffers_);
  for (const std::shared_ptr<WriteBuffer>& buffer : buffers_) {
    std::ranges::copy(buffer->get_extents(kItemTree), std::back_inserter(extents_));
  }
}

bool PinnedRows::holds_disk_space(const absl::flat_hash_set<const Table*>& current_tables) const {
  return has_own_tables_ || !std::ranges::all_of(store_tables_, [&](const Table* table) {
           return current_tables.contains(table);
         });
}

std::unique_ptr<RowCursor> PinnedRows::make_buffer_cursor(std::string_view begin_key,
                                                          CursorMemory& memory) const {
  return make_resolving_cursor(extents_, memory.sort_memory,
                               [this, begin_key, &memory](const ItemWrites& writes) {
                                 context_.stop_signal.throw_if_stopped();
                                 yield_processor_periodically();
                                 const std::string_view key = writes.front().row->get_key();
                                 if (key < begin_key) return std::string_view();
                                 ValueResolver resolver(clock_);
                                 resolver.add_writes(writes, /*older_clock=*/0);
                                 if (!resolver.has_visible_write()) return std::string_view();
                                 if (resolver.is_complete()) return resolver.get_value(memory.value);
                                 memory.base_value = version_.read_value(kItemTree, key, hash_bytes(key));
                                 return resolver.add_amount(memory.base_value, memory.value);
                               });
}

bool PinnedRows::has_space_for_tables() const {
  uint64_t buffered_bytes = 0;
  for (const RowExtent& extent : extents_) buffered_bytes += extent.end - extent.begin;
  // The other threads may be writing those of other pins.
  return buffered_bytes == 0 || context_.file_system.get_available_bytes(directory_) >=
                                    get_pin_write_threshold(context_.disk_reserve_bytes) +
                                        buffered_bytes * StoreContext::kPageThreadCount;
}

void PinnedRows::replace_buffers() {
  const std::lock_guard lock(mutex_);
  if (!has_buffers_) return;
  is_short_of_space_ = !has_space_for_tables() || !write_tables();
  if (is_short_of_space_) return;
  extents_ = {};
  buffers_.clear();
  has_buffers_ = false;
}

bool PinnedRows::write_tables() {
  RunWriter item_writer(context_, directory_, {kItemFamily});
  RunWriter stamped_writer(context_, directory_, {kStampedFamily});
  try {
    CursorMemory memory;
    for (const auto rows = make_buffer_cursor("", memory); rows->advance_row();) {
      RunWriter& writer =
          get_family(kItemTree, rows->get_key()) == kItemFamily ? item_writer : stamped_writer;
      writer.add_row(rows->get_key(), rows->get_value());
    }
    stamped_writer.finish_open_table();
    item_writer.finish_open_table();
  } catch (const StorageError& error) {
    // No other data depends on these files, so their failure need not stop the node.
    if (!absl::IsUnavailable(error.get_status())) throw;
    item_writer.discard_run();
    stamped_writer.discard_run();
    return false;
  }
  prepend_run(kItemFamily, item_writer.finish_run());
  prepend_run(kStampedFamily, stamped_writer.finish_run());
  return true;
}

void PinnedRows::prepend_run(Family family, std::vector<TableInfo> infos) {
  if (infos.empty()) return;
  Run run;
  for (TableInfo& info : infos) {
    auto table = std::make_shared<Table>(context_, directory_, std::move(info));
    table->set_obsolete(true);
    // The file is removed some time after this object.
    purge_blockers_->add_blocker(purge_scope_, table->get_file_token());
    run.append_table(std::move(table));
  }
  std::vector<Run>& runs = version_.runs[family];
  runs.insert(runs.begin(), std::move(run));
  has_own_tables_ = true;
}

Page PinnedRows::read_page(const PageRequest& request) {
  replace_buffers();
  std::unique_lock lock(mutex_);
  if (!has_buffers_) lock.unlock();
  KeyRange range{"", "", false};
  CursorMemory memory;
  std::optional<MergeCursor> rows;
  const auto open_rows = [&](std::string begin_key) -> RowCursor* {
    rows.reset();
    range.begin = std::move(begin_key);
    CursorList cursors;
    if (lock.owns_lock()) cursors.push_back(make_buffer_cursor(range.begin, memory));
    version_.append_visit_cursors(range, request.item, cursors);
    return &rows.emplace(std::move(cursors), /*is_reverse=*/false);
  };
  return fill_page(open_rows, request, horizons_.get());
}

PageRead::PageRead(std::shared_ptr<PinnedRows> pinned_rows, const PageRequest& borrowed_request)
    : rows(std::move(pinned_rows)),
      request(borrowed_request),
      cursor(request.cursor),
      partition_prefix(request.partition_prefix),
      item(request.item.value_or("")) {
  request.cursor = cursor;
  request.partition_prefix = partition_prefix;
  if (request.item) request.item = item;
  if (request.partitions != nullptr) request.partitions = &(partitions = *request.partitions);
}

}  // namespace tideline
