#include "bench/workload/account_groups.h"

#include <fmt/format.h>

#include <numeric>
#include <set>

namespace tideline::bench {
namespace {

std::vector<AccountId> list_popular_accounts(const AccountGroup& group, const AccountSpace& accounts,
                                             uint32_t rank_offset) {
  std::vector<SiteId> sites(group.sites.empty() ? size_t{accounts.get_site_count()} : 0);
  std::iota(sites.begin(), sites.end(), 0);
  for (const std::string& name : group.sites) sites.push_back(accounts.get_site_id(name));
  std::vector<AccountId> members;
  for (uint32_t index = 0; index < group.count; ++index) {
    const SiteId site = sites[index % sites.size()];
    const uint32_t site_rank = index / sites.size();
    const uint32_t site_account_count = accounts.get_ordinary_count(site);
    if (site_rank >= site_account_count) {
      throw std::runtime_error(
          fmt::format("group {:?} has a count of {}, but its sites have fewer accounts; raise --accounts",
                      group.name, group.count));
    }
    members.push_back(accounts.get_ordinary(site, (site_rank + rank_offset) % site_account_count));
  }
  return members;
}

}  // namespace

std::vector<AccountId> list_group_members(const Workload& workload, GroupIndex group,
                                          const AccountSpace& accounts, uint32_t rank_offset) {
  if (group > kFeeGroup) return list_popular_accounts(workload.groups[group], accounts, rank_offset);
  std::vector<AccountId> members;
  for (uint32_t index = 0; group == kMerchantGroup && index < workload.merchant_count; ++index)
    members.push_back(accounts.get_merchant(index));
  for (SiteId site = 0; group == kFeeGroup && site < accounts.get_site_count(); ++site)
    members.push_back(accounts.get_fee_account(site));
  return members;
}

void check_workload_fits(const Workload& workload, const AccountSpace& accounts) {
  std::vector<size_t> member_counts;
  std::vector<size_t> site_counts;
  for (GroupIndex group = 0; group < workload.groups.size(); ++group) {
    const std::vector<AccountId> members = list_group_members(workload, group, accounts, 0);
    std::set<SiteId> sites;
    for (const AccountId account : members) sites.insert(accounts.get_site(account));
    member_counts.push_back(members.size());
    site_counts.push_back(sites.size());
  }
  for (const TrafficClass& traffic : workload.classes) {
    if (!traffic.client_site.empty()) accounts.get_site_id(traffic.client_site);
    const size_t max_count =
        (traffic.has_distinct_sites ? site_counts : member_counts)[traffic.account_group];
    if (traffic.account_count > 1 && traffic.account_count > max_count) {
      throw std::runtime_error(
          fmt::format("class {:?} has an account_count of {}, but group {:?} has only {} {}", traffic.name,
                      traffic.account_count, workload.groups[traffic.account_group].name, max_count,
                      traffic.has_distinct_sites ? "sites" : "accounts"));
    }
  }
}

}  // namespace tideline::bench
