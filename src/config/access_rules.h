// The part of the cluster file that says who may use which partitions. A running node can reload it.
#pragma once

#include <string>
#include <vector>

namespace tideline {

class TableReader;

// What the client and admin certificates with one name may use.
struct Grant {
  std::string name;
  // Prefixes of partitions. The empty one stands for all partitions.
  std::vector<std::string> read_prefixes;
  std::vector<std::string> write_prefixes;

  bool operator==(const Grant&) const = default;
};

struct AccessRules {
  // Until it has had an entry, every certificate may do all that its role allows.
  std::vector<Grant> grants;
  // Each is SERIAL, or KEY_ID/SERIAL with the certificate's authority key identifier, in upper-case
  // hexadecimal without leading zeros.
  std::vector<std::string> revoked_serials;
  // Transactions may only name partitions that start with the prefix of a site.
  bool requires_site_prefix = false;
  // Empty `grants` allow every certificate, although the cluster has had grants.
  bool allows_all_without_grants = false;

  bool operator==(const AccessRules&) const = default;
};

// `root` is the top level of a cluster file. Throws ConfigError.
AccessRules read_access_rules(const TableReader& root);

}  // namespace tideline
