// The transaction with which a failed interactive transaction stores a rejection under its request id.
#pragma once

#include <string_view>

#include "client/attempt.h"

namespace tideline::client {

// Returns the operations of a send that must have a reject_reason, so that none runs. They name
// `id_partition` and the partitions of `attempt`, as far as the limits of a transaction allow, as those in
// which to check and store the id. Without `stores_where_read`, they store it only where `attempt` writes,
// and so need no further grant.
Transaction make_id_rejection(std::string_view id_partition, Attempt& attempt, bool stores_where_read);

}  // namespace tideline::client
