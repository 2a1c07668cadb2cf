// Finds the answers that are wrong in themselves, without regard to any other transaction.
#pragma once

#include <string>

#include "bench/workload/payment.h"
#include "tideline/result.h"

namespace tideline::bench {

// True if the debit of `payment` lacked funds or exceeded its limit. The payer's shard decides both alone.
bool is_debit_rejected(const Workload& workload, const Payment& payment, const client::Result& result);

// Returns what is wrong with `result`, which confirms `payment`, or an empty string.
std::string find_result_error(const Workload& workload, const Payment& payment, const client::Result& result);

}  // namespace tideline::bench
