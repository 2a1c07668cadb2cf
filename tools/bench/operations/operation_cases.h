// The transactions that `tideline bench operations` times.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "tideline/interactive.h"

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
  // An interactive case has run_body instead of add_operations, and no unary form.
  enum class Call : uint8_t { kExecute, kLookUp, kInteractive };

  std::string name;
  // The size of the item "value", and the number of rows, that prepare_lane stores.
  size_t value_bytes = 0;
  uint32_t row_count = 0;
  // About how many bytes one transaction carries, which bounds the number of lanes.
  size_t transaction_bytes = 0;
  std::function<void(const Lane&, client::Transaction&)> add_operations;
  Call call = Call::kExecute;
  std::function<client::BodyTask(const Lane&, client::InteractiveTransaction&)> run_body;
  // Lane::partition is at the second site instead of the client's.
  bool is_remote = false;

  client::Transaction prepare_lane(const Lane& lane) const;
};

std::vector<OperationCase> make_operation_cases();

}  // namespace tideline::bench
