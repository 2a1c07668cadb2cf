// The accounts of a workload's groups on one cluster.
#pragma once

#include <vector>

#include "bench/workload/account_space.h"

namespace tideline::bench {

// Returns the accounts of `group`, or none for kOrdinaryGroup. The most popular ordinary account of each site
// has the index `rank_offset`. Throws std::runtime_error if the cluster lacks a site or accounts for it.
std::vector<AccountId> list_group_members(const Workload& workload, GroupIndex group,
                                          const AccountSpace& accounts, uint32_t rank_offset);

// Throws std::runtime_error if a group or a class of `workload` needs sites or accounts that `accounts`
// lacks.
void check_workload_fits(const Workload& workload, const AccountSpace& accounts);

}  // namespace tideline::bench
