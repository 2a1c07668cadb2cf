#include "tideline/snapshot.h"

#include <list>

#include "client/shard_pages.h"
#include "rpc/field_reader.h"

namespace tideline::client {
namespace {

using rpc::FieldReader;
using rpc::make_bytes_key;
using rpc::make_varint_key;

// A shard that is being read holds up to three pages.
constexpr size_t kMaxOpenShardCount = 32;
// The open shards take turns of at least this many entries. Turns that ended with pages would make the order
// depend on timing, and reading one shard to its end would leave the others idle.
constexpr size_t kTurnEntryCount = 256;

v1::PageQuery make_query(v1::PageQuery::Kind kind, const RowFilter& filter) {
  v1::PageQuery query;
  query.set_kind(kind);
  query.set_partition_prefix(std::string(filter.partition_prefix));
  if (filter.item) query.set_item(std::string(*filter.item));
  return query;
}

RowView parse_row(std::string_view bytes) {
  RowView row;
  FieldReader fields(bytes);
  while (fields.read_field()) {
    if (fields.get_key() == make_bytes_key(v1::Page::Row::kPartitionFieldNumber)) {
      row.partition = fields.get_bytes();
    } else if (fields.get_key() == make_bytes_key(v1::Page::Row::kItemFieldNumber)) {
      row.item = fields.get_bytes();
    } else if (fields.get_key() == make_bytes_key(v1::Page::Row::kBytesValueFieldNumber)) {
      std::tie(row.kind, row.bytes) = std::pair(Value::Kind::kBytes, fields.get_bytes());
    } else if (fields.get_key() == make_varint_key(v1::Page::Row::kIntegerValueFieldNumber)) {
      std::tie(row.kind, row.integer) = std::pair(Value::Kind::kInteger, fields.get_signed());
    } else if (fields.get_key() == make_varint_key(v1::Page::Row::kIsHistoryFieldNumber)) {
      row.is_history = fields.get_unsigned() != 0;
    }
  }
  if (fields.is_malformed() || row.kind == Value::Kind::kAbsent) throw_malformed_page();
  return row;
}

// The rows of one shard. A partition of a listing is a row with only that field.
class ShardReader {
 public:
  ShardReader(std::shared_ptr<const SnapshotPin> pin, const v1::PageQuery& query)
      : pages_(std::move(pin), query) {}

  // Visits the rows of one turn, which ends between two partitions. Returns false at the end of the shard.
  bool visit_turn(const std::function<void(const RowView&)>& visit) {
    for (size_t entry_count = 1; has_row_ || read_row(); ++entry_count) {
      if (entry_count == kTurnEntryCount) last_partition_ = row_.partition;
      has_row_ = entry_count > kTurnEntryCount && row_.partition != last_partition_;
      if (has_row_) return true;
      visit(row_);
    }
    return false;
  }

 private:
  bool read_row() {
    do {
      while (fields_.read_field()) {
        const bool is_row = fields_.get_key() == make_bytes_key(v1::Page::kRowsFieldNumber);
        if (!is_row && fields_.get_key() != make_bytes_key(v1::Page::kPartitionsFieldNumber)) continue;
        row_ = is_row ? parse_row(fields_.get_bytes()) : RowView{.partition = fields_.get_bytes()};
        return true;
      }
      if (fields_.is_malformed()) throw_malformed_page();
    } while (take_page());
    return false;
  }

  bool take_page() {
    if (!pages_.take_page(page_)) return false;
    fields_ = FieldReader(page_);
    return true;
  }

  ShardPages pages_;
  std::string page_;
  FieldReader fields_{{}};
  // It points into `page_`. With `has_row_`, it has not been visited.
  RowView row_;
  bool has_row_ = false;
  std::string last_partition_;
};

void visit_shards(const std::shared_ptr<const SnapshotPin>& pin, v1::PageQuery query,
                  const std::function<void(const RowView&)>& visit) {
  pin->dispatcher.check_may_block("a pass over a Snapshot");
  std::list<ShardReader> readers;
  for (uint32_t next_shard = 0; next_shard < pin->shard_count || !readers.empty();) {
    if (next_shard < pin->shard_count && readers.size() < kMaxOpenShardCount) {
      query.set_shard(next_shard++);
      readers.emplace_back(pin, query);
    } else if (readers.front().visit_turn(visit)) {
      readers.splice(readers.end(), readers, readers.begin());
    } else {
      readers.pop_front();
    }
  }
}

}  // namespace

std::string ItemSum::format_total() const {
  std::string digits;
  for (Int128 rest = total; rest != 0 || digits.empty(); rest /= 10)
    digits += static_cast<char>('0' + std::abs(static_cast<int>(rest % 10)));
  if (total < 0) digits += '-';
  return {digits.rbegin(), digits.rend()};
}

const std::string& Snapshot::get_token() const { return pin_->token; }

void Snapshot::visit_rows(const RowFilter& filter, const std::function<void(const RowView&)>& visit) const {
  visit_shards(pin_, make_query(v1::PageQuery::ROWS, filter), visit);
}

void Snapshot::visit_partitions(const RowFilter& filter,
                                const std::function<void(std::string_view)>& visit) const {
  visit_shards(pin_, make_query(v1::PageQuery::PARTITIONS, filter),
               [&](const RowView& row) { visit(row.partition); });
}

ItemSum Snapshot::sum_item(std::string_view item, std::string_view partition_prefix) const {
  pin_->dispatcher.check_may_block("Snapshot::sum_item");
  // These pages are tiny, so each open shard runs to its end without waiting for this thread.
  v1::PageQuery query = make_query(v1::PageQuery::SUM, {partition_prefix, item});
  std::deque<ShardPages> shards;
  ItemSum sum;
  v1::Page page;
  for (uint32_t next_shard = 0; next_shard < pin_->shard_count || !shards.empty();) {
    if (next_shard < pin_->shard_count && shards.size() < kMaxOpenShardCount) {
      query.set_shard(next_shard++);
      shards.emplace_back(pin_, query);
    } else if (std::string bytes; shards.front().take_page(bytes)) {
      if (!page.ParseFromString(bytes)) throw_malformed_page();
      sum.total += Int128{page.sum_high()} * (Int128{1} << 64) + page.sum_low();
      sum.integer_count += page.integer_count();
      sum.bytes_count += page.bytes_count();
    } else {
      shards.pop_front();
    }
  }
  return sum;
}

}  // namespace tideline::client
