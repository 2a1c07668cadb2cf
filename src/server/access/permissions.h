// Which partitions one caller may read and write. docs/operations/access.md has the rules.
#pragma once

#include <absl/status/status.h>

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "config/access_rules.h"

namespace tideline {

struct Transaction;

class PrefixSet {
 public:
  explicit PrefixSet(std::vector<std::string> prefixes);

  // True if `text` starts with one of the prefixes.
  bool matches_text(std::string_view text) const;
  bool is_empty() const { return prefixes_.empty(); }
  bool operator==(const PrefixSet&) const = default;

 private:
  // Ascending. None starts with another, so only the last one that is not above a text can match it.
  std::vector<std::string> prefixes_;
};

class Permissions {
 public:
  // With `site_prefixes`, a transaction may only name partitions that start with one of them.
  Permissions(const Grant& grant, std::optional<PrefixSet> site_prefixes);

  // Each fails with PermissionDenied and the cause. The first two cover all partitions with `prefix`.
  absl::Status check_read(std::string_view prefix) const;
  absl::Status check_write(std::string_view prefix) const;
  absl::Status check_transaction(const Transaction& transaction) const;

  bool may_read(std::string_view prefix) const { return readable_.matches_text(prefix); }
  bool has_same_reads(const Permissions& other) const { return readable_ == other.readable_; }

 private:
  absl::Status check_site_prefix(std::string_view partition) const;
  absl::Status make_denial(std::string_view action, std::string_view prefix) const;

  std::string name_;
  PrefixSet readable_;
  PrefixSet writable_;
  std::optional<PrefixSet> site_prefixes_;
};

// The libraries fail over only to a node that confirms these look-ups, whose partitions they choose at
// random.
bool is_probe(const Transaction& transaction);

}  // namespace tideline
