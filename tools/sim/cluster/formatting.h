// One-line descriptions for traces and failure messages. Bytes that are not printable are escaped.
#pragma once

#include <string>
#include <string_view>

#include "model/answer.h"
#include "model/topology.h"
#include "model/transaction.h"
#include "protocol/status.h"

namespace tideline::sim {

// Returns `absent`, a decimal integer, or quoted bytes.
std::string format_value(const Value& value);
// Returns each get as its value and each scan as `[item=value ...]`, in operation order, joined by spaces.
std::string format_results(std::string_view results);
std::string format_transaction(const Transaction& transaction, const Topology& topology);
std::string format_answer(const Answer& answer);
std::string format_replica_status(const ReplicaStatus& status);

}  // namespace tideline::sim
