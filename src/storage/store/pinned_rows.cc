#include "storage/store/pinned_rows.h"

#include <algorithm>

#include "storage/buffer/buffer_cursors.h"
#include "storage/io/processor_yield.h"

namespace tideline {
namespace {

// Tens of milliseconds, which also amortizes the seek in each run. The unit is that of ScanBudget.
constexpr size_t kMaxPageWork = size_t{1} << 18;
constexpr size_t kRowsPerYield = 256;

// `rows` starts at the request's cursor.
Page fill_page(RowCursor& rows, const PageRequest& request) {
  Page page;
  // The prefix of the keys of the current partition, and whether the page needs no more of its rows.
  std::string key_prefix;
  std::string_view partition;
  bool is_partition_done = false;
  for (size_t work = 0, row_count = 1; rows.advance_row(); ++row_count) {
    const std::string_view key = rows.get_key();
    if (key_prefix.empty() || !key.starts_with(key_prefix)) {
      key_prefix = get_partition_prefix(key);
      TIDELINE_CHECK(Decoder(std::string_view(key_prefix).substr(sizeof(uint32_t))).read(partition));
      is_partition_done = !partition.starts_with(request.partition_prefix);
    }
    if (work >= kMaxPageWork || page.is_full(request)) {
      page.next_cursor = is_partition_done ? get_partition_end(key_prefix) : key;
      break;
    }
    work += 1 + (key.size() + rows.get_value().size()) / ScanBudget::kBytesPerWorkUnit;
    if (row_count % kRowsPerYield == 0) yield_processor_periodically();
    PageRow row{partition, key.substr(key_prefix.size())};
    if (is_partition_done || rows.is_tombstone() || !request.matches_row(row.partition, row.item)) continue;
    row.value = decode_value(rows.get_value());
    page.add_row(request.content, row);
    is_partition_done = request.content == PageContent::kPartitions || request.item.has_value();
  }
  return page;
}

}  // namespace

PinnedRows::PinnedRows(StoreContext& context, Path directory, const StoreView& view, uint64_t clock)
    : context_(context),
      directory_(std::move(directory)),
      clock_(clock),
      version_(view.version->copy_without_filters()),
      buffers_(view.buffers) {
  std::ranges::reverse(buffers_);
  for (const std::shared_ptr<WriteBuffer>& buffer : buffers_) {
    std::ranges::copy(buffer->get_extents(kItemTree), std::back_inserter(extents_));
  }
}

void PinnedRows::replace_buffers() {
  const std::lock_guard lock(mutex_);
  if (!has_buffers_) return;
  RunWriter item_writer(context_, directory_, {kItemFamily});
  RunWriter stamped_writer(context_, directory_, {kStampedFamily});
  SortMemory sort_memory;
  std::string base_value;
  std::string value_storage;
  visit_sorted_items(extents_, sort_memory, [&](const ItemWrites& writes) {
    context_.stop_signal.throw_if_stopped();
    yield_processor_periodically();
    ValueResolver resolver(clock_);
    resolver.add_writes(writes, /*older_clock=*/0);
    if (!resolver.has_visible_write()) return;
    const std::string_view key = writes.front().row->get_key();
    if (!resolver.is_complete()) base_value = version_.read_value(kItemTree, key, hash_bytes(key));
    RunWriter& writer = get_family(kItemTree, key) == kItemFamily ? item_writer : stamped_writer;
    writer.add_row(key, resolver.is_complete() ? resolver.get_value(value_storage)
                                               : resolver.add_amount(base_value, value_storage));
  });
  prepend_run(kItemFamily, item_writer);
  prepend_run(kStampedFamily, stamped_writer);
  extents_ = {};
  buffers_.clear();
  has_buffers_ = false;
}

void PinnedRows::prepend_run(Family family, RunWriter& writer) {
  Run run;
  for (TableInfo& info : writer.finish_run()) {
    auto table = std::make_shared<Table>(context_, directory_, std::move(info));
    table->set_obsolete(true);
    run.append_table(std::move(table));
  }
  std::vector<Run>& runs = version_.runs[family];
  if (!run.tables.empty()) runs.insert(runs.begin(), std::move(run));
}

Page PinnedRows::read_page(const PageRequest& request) {
  replace_buffers();
  const KeyRange range{std::string(request.cursor), "", false};
  CursorList cursors;
  version_.append_visit_cursors(range, request.item, cursors);
  MergeCursor rows(std::move(cursors), /*is_reverse=*/false);
  return fill_page(rows, request);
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
}

}  // namespace tideline
