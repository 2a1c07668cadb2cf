#include "model/history_scope.h"

#include <algorithm>
#include <utility>

#include "model/retention_settings.h"
#include "model/stamped_item.h"

namespace tideline {
namespace {

// Enough to distinguish most kinds of items, and too few bytes to identify a person.
constexpr size_t kMaxTruncatedPrefixBytes = 4;

bool is_ascii_letter(char byte) { return (byte >= 'a' && byte <= 'z') || (byte >= 'A' && byte <= 'Z'); }

void insert_prefix(std::string_view prefix, std::vector<std::string>& prefixes) {
  std::erase_if(prefixes, [&](const std::string& other) { return other.starts_with(prefix); });
  prefixes.emplace(std::ranges::lower_bound(prefixes, prefix), prefix);
}

// `prefixes` is sorted.
std::string find_longest_shared_prefix(const std::vector<std::string>& prefixes) {
  std::string_view longest;
  for (size_t index = 1; index < prefixes.size(); ++index) {
    const std::string& prefix = prefixes[index];
    const std::string_view shared(prefix.begin(), std::ranges::mismatch(prefix, prefixes[index - 1]).in1);
    if (shared.size() > longest.size()) longest = shared;
  }
  return std::string(longest);
}

}  // namespace

bool HistoryScope::is_reserved_for_history(std::string_view item) const {
  return std::ranges::any_of(history_prefixes,
                             [&](const std::string& prefix) { return has_history_prefix(item, prefix); });
}

bool HistoryScope::has_plain_prefix(std::string_view item) const {
  return std::ranges::any_of(plain_prefixes,
                             [&](const std::string& prefix) { return item.starts_with(prefix); });
}

void HistoryScope::add_plain_item(std::string_view item) {
  // The first byte of every stamp is 0. It keeps the prefix from overlapping longer textual ones.
  add_plain_prefix(item.substr(0, std::min(item.size() - kStampSuffixBytes + 1, kMaxPlainPrefixBytes)));
}

bool HistoryScope::is_history(std::string_view item) const {
  return has_stamp_suffix(item) && (is_reserved_for_history(item) || !has_plain_prefix(item));
}

const std::string* HistoryScope::find_conflict(const HistoryPolicy& history) const {
  const auto includes_history = [&](const std::string& prefix) { return history.prefix.starts_with(prefix); };
  if (history.includes_plain_items || std::ranges::any_of(history_prefixes, includes_history)) return nullptr;
  const auto conflict = std::ranges::find_if(plain_prefixes, [&](const std::string& prefix) {
    return includes_history(prefix) || prefix.starts_with(history.prefix);
  });
  return conflict != plain_prefixes.end() ? &*conflict : nullptr;
}

void HistoryScope::add_plain_prefix(std::string_view prefix) {
  if (has_plain_prefix(prefix)) return;
  insert_prefix(prefix, plain_prefixes);
  if (plain_prefixes.size() > kMaxPlainPrefixCount)
    insert_prefix(find_longest_shared_prefix(plain_prefixes), plain_prefixes);
}

void HistoryScope::truncate_plain_prefixes() {
  for (const std::string& prefix : std::exchange(plain_prefixes, {})) {
    const size_t letter_count = std::ranges::find_if_not(prefix, is_ascii_letter) - prefix.begin();
    add_plain_prefix(prefix.substr(0, std::min(letter_count + 1, kMaxTruncatedPrefixBytes)));
  }
}

}  // namespace tideline
