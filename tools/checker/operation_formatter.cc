#include "checker/operation_formatter.h"

#include <fmt/format.h>

#include <vector>

#include "checker/names.h"

namespace tideline::checker {

std::string OperationFormatter::format_operation(const Operation& operation,
                                                 std::string_view partition_label) const {
  std::string text =
      fmt::format("{}({} {}", get_name(operation.kind), partition_label, format_item(operation.item));
  if (!operation.expressions.empty()) return text + " computed)";
  if (operation.has_value()) text += " " + format_value(operation.value);
  if (operation.kind == OperationKind::kAdd) text += " " + format_amount(operation.amount);
  if (operation.has_min) text += " min=" + format_bound(operation.min);
  if (operation.has_max) text += " max=" + format_bound(operation.max);
  if (operation.must_exist) text += " must_exist";
  if (operation.is_range())
    text += fmt::format("..{} limit={}", format_item(operation.end_item), operation.limit);
  if (operation.is_reverse) text += " reverse";
  if (operation.kind == OperationKind::kCheckRange) text += " " + format_entries(operation.expected_entries);
  return text + ")";
}

std::string OperationFormatter::format_entries(std::string_view encoded_entries) const {
  std::vector<Entry> entries;
  if (!decode_entries(encoded_entries, entries)) return "malformed";
  std::vector<std::string> texts;
  for (const Entry& entry : entries) {
    const bool is_item_omitted = entry.item.empty() && omits_empty_items();
    texts.push_back((is_item_omitted ? "" : format_item(entry.item) + "=") + format_value(entry.value));
  }
  return fmt::format("[{}]", fmt::join(texts, " "));
}

}  // namespace tideline::checker
