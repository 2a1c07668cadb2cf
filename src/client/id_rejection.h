// The transaction with which a failed interactive transaction stores a rejection under its request id.
#pragma once

#include <string_view>

#include "client/attempt.h"

namespace tideline::client {

// Returns a transaction that always fails. It touches the partitions of `attempt`, as far as the limits of a
// transaction allow, so that it finds an outcome of a send without id_partition there.
Transaction make_id_rejection(std::string_view id_partition, std::string_view guard_item, Attempt& attempt);

}  // namespace tideline::client
