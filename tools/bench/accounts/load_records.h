// Tells the accounts that a benchmark created from a user's partitions of the same names.
//
// Each completed load leaves one row in the cluster that names its accounts. A benchmark writes only to
// accounts that such a row names, or whose partitions are empty.
#pragma once

#include <vector>

#include "bench/accounts/account_set.h"

namespace tideline::bench {

// Whether a command may write to accounts that no benchmark loaded.
enum class OverwritePolicy : uint8_t { kRefuse, kAllow };

// Sets every balance of `accounts` to the workload's initial balance, and records the load. With kRefuse, it
// throws std::runtime_error before any write if an unrecorded account's partition has a row.
void load_accounts(const AccountSet& accounts, OverwritePolicy policy);

// With kRefuse, throws std::runtime_error unless recorded loads cover the accounts of all slices.
void check_accounts_loaded(const AccountSet& accounts, OverwritePolicy policy);

}  // namespace tideline::bench
