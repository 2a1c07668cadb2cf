#include "storage/store/expiry_filter.h"

#include "storage/row/request_row.h"

namespace tideline {
namespace {

class FilteredCursor final : public RowCursor {
 public:
  FilteredCursor(std::unique_ptr<RowCursor> rows, Tree tree, const Horizons& horizons)
      : rows_(std::move(rows)), tree_(tree), horizons_(horizons) {}

  bool advance_row() override {
    while (rows_->advance_row()) {
      key_ = rows_->get_key();
      const std::optional<std::string_view> value =
          rows_->is_bound() ? rows_->get_value()
                            : filter_row(horizons_, tree_, key_, rows_->get_value(), buffer_);
      if (!value) continue;
      value_ = *value;
      return true;
    }
    return false;
  }

 private:
  const std::unique_ptr<RowCursor> rows_;
  const Tree tree_;
  const Horizons& horizons_;
  std::string buffer_;
};

}  // namespace

std::optional<std::string_view> filter_row(const Horizons& horizons, Tree tree, std::string_view stored_key,
                                           std::string_view value, std::string& buffer) {
  if (tree == kItemTree) {
    if (horizons.has_item_expired(stored_key.substr(get_partition_prefix(stored_key).size())))
      return std::nullopt;
    return value;
  }
  std::optional<StoredRequest> request = parse_stored_request(stored_key, value);
  const RowExpiry expiry = request ? apply_expiry(horizons, request->id, request->row) : RowExpiry::kNone;
  if (expiry == RowExpiry::kRow) return std::nullopt;
  if (!request || expiry == RowExpiry::kNone) return value;
  buffer = encode(Value::make_bytes(encode(request->row)));
  return buffer;
}

std::unique_ptr<RowCursor> make_filtered_cursor(std::unique_ptr<RowCursor> rows, Tree tree,
                                                const Horizons& horizons) {
  return std::make_unique<FilteredCursor>(std::move(rows), tree, horizons);
}

}  // namespace tideline
