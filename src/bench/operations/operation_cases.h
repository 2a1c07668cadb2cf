// The transactions that `tideline bench operations` times.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "tideline/transaction.h"

namespace tideline::bench {

// One of the concurrent closed loops of a case. Each has its own keys, so lanes do not conflict.
struct Lane {
  std::string partition;
  // A partition at another site.
  std::string remote_partition;
  // The request id of the transaction that prepared this lane.
  std::string preparation_id;
  uint64_t request_count = 0;
};

struct OperationCase {
  // An interactive case reads and rewrites the item kValueItem. It has no unary form.
  enum class Call : uint8_t { kExecute, kLookUp, kInteractive };

  std::string name;
  // The size of the item kValueItem, and the number of rows, that prepare_lane stores.
  size_t value_bytes = 0;
  uint32_t row_count = 0;
  // About how many bytes one transaction carries, which bounds the number of lanes.
  size_t transaction_bytes = 0;
  std::function<void(const Lane&, client::Transaction&)> add_operations;
  Call call = Call::kExecute;

  client::Transaction prepare_lane(const Lane& lane) const;
};

constexpr std::string_view kValueItem = "value";

std::vector<OperationCase> make_operation_cases();

}  // namespace tideline::bench
