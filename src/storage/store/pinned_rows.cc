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

class PinnedRows::ChunkCursor final : public RowCursor {
 public:
  // `begin_key` must outlive the cursor.
  ChunkCursor(const std::vector<Chunk>& chunks, std::string_view begin_key) : begin_key_(begin_key) {
    const auto later_chunk = std::ranges::upper_bound(chunks, begin_key, std::less<>(), &Chunk::first_key);
    chunks_ = {later_chunk == chunks.begin() ? later_chunk : later_chunk - 1, chunks.end()};
  }

  bool advance_row() override {
    do {
      if (decoder_.is_empty()) {
        if (chunks_.empty()) return false;
        decoder_ = Decoder({chunks_.front().bytes, chunks_.front().size});
        chunks_ = chunks_.subspan(1);
      }
      size_t shared_size = 0;
      std::string_view suffix;
      TIDELINE_CHECK(decoder_.read(shared_size, suffix, value_));
      key_storage_.resize(shared_size);
      key_ = key_storage_.append(suffix);
    } while (is_key_less(key_, begin_key_));
    return true;
  }

 private:
  const std::string_view begin_key_;
  std::span<const Chunk> chunks_;
  Decoder decoder_{std::string_view()};
  std::string key_storage_;
};

PinnedRows::PinnedRows(StoreContext& context, const StoreView& view, uint64_t clock)
    : context_(context),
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
  SortMemory sort_memory;
  std::string_view previous_key;
  std::string base_value;
  std::string value_storage;
  const bool is_copied = visit_sorted_items(extents_, sort_memory, [&](const ItemWrites& writes) {
    context_.stop_signal.throw_if_stopped();
    yield_processor_periodically();
    ValueResolver resolver(clock_);
    resolver.add_writes(writes, /*older_clock=*/0);
    if (!resolver.has_visible_write()) return true;
    const std::string_view key = writes.front().row->get_key();
    if (!resolver.is_complete()) base_value = version_->read_value(kItemTree, key, hash_bytes(key));
    return append_row(std::exchange(previous_key, key), key,
                      resolver.is_complete() ? resolver.get_value(value_storage)
                                             : resolver.add_amount(base_value, value_storage));
  });
  if (!is_copied) {
    release_chunks();
    version_.reset();
  }
  extents_ = {};
  buffers_.clear();
  has_buffers_ = false;
}

bool PinnedRows::append_row(std::string_view previous_key, std::string_view key, std::string_view value) {
  size_t shared_size = get_common_prefix_size(previous_key, key);
  if (chunks_.empty() || chunks_.back().size + get_encoded_size(shared_size, key.substr(shared_size), value) >
                             chunks_.back().capacity) {
    shared_size = 0;
    const size_t capacity = std::max(BlockPool::kBlockBytes, get_encoded_size(shared_size, key, value));
    if (!context_.retention.pinned_rows.try_add_bytes(capacity)) return false;
    Chunk& chunk = chunks_.emplace_back(Chunk{.first_key = std::string(key), .capacity = capacity});
    if (capacity > BlockPool::kBlockBytes) chunk.large_row = std::make_unique_for_overwrite<char[]>(capacity);
    chunk.bytes = chunk.large_row ? chunk.large_row.get() : context_.block_pool.allocate_block();
  }
  Chunk& chunk = chunks_.back();
  chunk.size =
      write_encoded(chunk.bytes + chunk.size, shared_size, key.substr(shared_size), value) - chunk.bytes;
  return true;
}

void PinnedRows::release_chunks() {
  for (const Chunk& chunk : std::exchange(chunks_, {})) {
    if (!chunk.large_row) context_.block_pool.release_block(chunk.bytes);
    context_.retention.pinned_rows.remove_bytes(chunk.capacity);
  }
}

std::optional<Page> PinnedRows::read_page(const PageRequest& request) {
  replace_buffers();
  if (!version_) return std::nullopt;
  const KeyRange range{std::string(request.cursor), "", false};
  CursorList cursors;
  cursors.push_back(std::make_unique<ChunkCursor>(chunks_, range.begin));
  version_->append_visit_cursors(range, request.item, cursors);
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
