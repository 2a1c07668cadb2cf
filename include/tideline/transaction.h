// The builder of a transaction: operations on keys (partition, item) that execute in order and atomically.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "tideline/expression.h"
#include "tideline/value.h"

namespace tideline::client {

// The transaction is rejected unless the result of the add is within [min, max].
struct AddOptions {
  OptionalInteger min;
  OptionalInteger max;
  // Rejects the transaction if the key is absent. Otherwise an absent key counts as 0.
  bool must_exist = false;
};

// AddOptions for an add with expressions.
struct ComputedAddOptions {
  std::optional<Expression> min;
  std::optional<Expression> max;
  bool must_exist = false;
};

// Selects the rows of one partition whose items are in [start, end). It does not own its bytes.
struct ScanRange {
  std::string_view start;
  // Empty means no upper bound.
  std::string_view end;
  // The maximum number of rows, up to 10,000. 0 selects the whole range, and rejects the transaction with
  // RejectReason::kResultTooLarge if that has more than 10,000 rows.
  uint64_t limit = 0;
  // Returns the last rows of the range, in descending order.
  bool is_reverse = false;
};

// Returns the ScanRange::end that, with `prefix` as the start, selects the items that begin with `prefix`.
std::string get_prefix_end(std::string_view prefix);

// Every method copies its arguments. Operations are indexed from 0 in the order of the calls. Reusing one
// object with clear() avoids allocations.
class Transaction {
 public:
  Transaction& get(std::string_view partition, std::string_view item);
  Transaction& scan(std::string_view partition, const ScanRange& range = {});

  Transaction& put(std::string_view partition, std::string_view item, std::string_view bytes);
  Transaction& put_integer(std::string_view partition, std::string_view item, int64_t integer);
  // Writes under `item_prefix` + the commit's stamp + the operation index, so a new row follows every row
  // that a scan has returned.
  Transaction& put_stamped(std::string_view partition, std::string_view item_prefix, std::string_view bytes);
  Transaction& put_stamped_integer(std::string_view partition, std::string_view item_prefix, int64_t integer);
  // These copy a row with RowView::is_history, which then expires like the original.
  Transaction& put_history(std::string_view partition, std::string_view item, std::string_view bytes);
  Transaction& put_history_integer(std::string_view partition, std::string_view item, int64_t integer);
  Transaction& remove(std::string_view partition, std::string_view item);
  Transaction& append(std::string_view partition, std::string_view item, std::string_view bytes);
  Transaction& add(std::string_view partition, std::string_view item, int64_t amount,
                   const AddOptions& options = {});
  // These throw std::invalid_argument unless the number is an integer that int64_t can hold.
  Transaction& put_integer(std::string_view partition, std::string_view item, WideNumber auto integer) {
    return put_integer(partition, item, convert_to_int64(integer));
  }
  Transaction& put_stamped_integer(std::string_view partition, std::string_view item_prefix,
                                   WideNumber auto integer) {
    return put_stamped_integer(partition, item_prefix, convert_to_int64(integer));
  }
  Transaction& add(std::string_view partition, std::string_view item, WideNumber auto amount,
                   const AddOptions& options = {}) {
    return add(partition, item, convert_to_int64(amount), options);
  }

  // A check that fails rejects the whole transaction. An absent `expected` makes this check_absent.
  Transaction& check_equals(std::string_view partition, std::string_view item, const Value& expected);
  Transaction& check_exists(std::string_view partition, std::string_view item);
  Transaction& check_absent(std::string_view partition, std::string_view item);
  // Passes if scan(partition, range) returns exactly `expected_rows`.
  Transaction& check_range(std::string_view partition, const ScanRange& range,
                           std::span<const Row> expected_rows);

  // Like get, but returns a handle for the expressions of later operations. An operation may use the gets of
  // its own partition, and those of one other partition, which is the same for the whole transaction.
  ReadHandle read(std::string_view partition, std::string_view item);
  Transaction& put_integer(std::string_view partition, std::string_view item, const Expression& integer);
  Transaction& put_stamped_integer(std::string_view partition, std::string_view item_prefix,
                                   const Expression& integer);
  Transaction& add(std::string_view partition, std::string_view item, const Expression& amount,
                   const ComputedAddOptions& options = {});
  Transaction& check_equals(std::string_view partition, std::string_view item, const Expression& expected);
  // Rejects the transaction if `condition` is 0. It is evaluated in `partition`.
  Transaction& check(std::string_view partition, const Expression& condition);
  // Skips the last operation, a write or a check without a guard, if `guard` is 0. Throws std::logic_error if
  // there is no operation, or if it has a guard.
  Transaction& only_if(const Expression& guard);

  // Appends all operations of `other`, which must be another object. Their expressions keep referring to its
  // gets. Its handles are valid here only if this transaction was empty.
  Transaction& extend(const Transaction& other);
  // Removes all operations and keeps the capacity.
  void clear();

  size_t get_operation_count() const { return operation_count_; }
  bool has_writes() const { return has_writes_; }
  // The partition of the first operation. It stores a global request id, as does
  // RequestOptions::id_partition. Further operations leave the view valid.
  std::string_view get_id_partition() const;
  // The `operations` field of the protobuf message tideline.v1.Transaction. The next change invalidates the
  // view.
  std::string_view get_encoded_operations() const { return encoded_operations_; }

 private:
  friend class OperationEncoder;

  // Throws std::invalid_argument if `expression` has a handle of another transaction.
  void check_handles(const Expression& expression) const;

  std::string encoded_operations_;
  // Those of the handles that read has returned, ascending.
  std::vector<Expression::RequiredGet> handle_gets_;
  size_t operation_count_ = 0;
  size_t last_operation_offset_ = 0;
  size_t id_partition_offset_ = 0;
  std::string id_partition_;
  bool has_writes_ = false;
  bool has_expressions_ = false;
};

}  // namespace tideline::client
