// Tells the stamped history of a shard from its plain items that merely end like a stamp.
//
// Stores expire an item by its bytes alone. That loses no plain item, because a leader keeps the two kinds
// under different prefixes: it logs a plain prefix before the first write under it, starts no retention for
// a prefix that overlaps one, and rejects plain writes under a prefix whose retention has started.
#pragma once

#include <string>
#include <vector>

#include "base/codec.h"

namespace tideline {

struct HistoryPolicy;

struct HistoryScope {
  // Every checkpoint has the plain prefixes, so further ones are merged into shorter ones.
  static constexpr size_t kMaxPlainPrefixCount = 32;
  static constexpr size_t kMaxPlainPrefixBytes = 64;

  // Each takes an item with a stamp suffix.
  bool is_reserved_for_history(std::string_view item) const;
  bool has_plain_prefix(std::string_view item) const;
  void add_plain_item(std::string_view item);

  // True if `item` is known to be stamped history.
  bool is_history(std::string_view item) const;
  // Returns a plain prefix that prevents the retention `history`, or null.
  const std::string* find_conflict(const HistoryPolicy& history) const;
  void add_plain_prefix(std::string_view prefix);
  // Cuts each plain prefix to at most 4 bytes. A prefix is a part of an item, which may have been erased.
  void truncate_plain_prefixes();

  bool operator==(const HistoryScope&) const = default;

  // Those whose retention is in effect.
  std::vector<std::string> history_prefixes;
  // They cover all items with a stamp suffix that plain writes may have created. They are sorted, and none
  // starts with another. Releases before 0.3.0 recorded none, so their data has the empty prefix.
  std::vector<std::string> plain_prefixes;

  TIDELINE_FIELDS(history_prefixes, plain_prefixes)
};

}  // namespace tideline
