#include "checker/names.h"

#include <fmt/format.h>

#include <array>

namespace tideline::checker {
namespace {

constexpr std::array kOperationNames = {"get",
                                        "scan",
                                        "put",
                                        "delete",
                                        "append",
                                        "add",
                                        "stamped_put",
                                        "check_equals",
                                        "check_exists",
                                        "check_absent",
                                        "check_range",
                                        "look_up",
                                        "check_condition"};
constexpr std::array kOutcomeNames = {"committed", "rejected",    "aborted",  "unknown",
                                      "not_found", "id_conflict", "snapshot", "expired"};
constexpr std::array kRejectReasonNames = {
    "none",       "check_failed",    "below_min",        "above_max",        "overflow",     "missing_key",
    "wrong_type", "value_too_large", "result_too_large", "division_by_zero", "reserved_item"};
constexpr std::array kAbortReasonNames = {"none", "rolled_back", "conflict", "overloaded", "unavailable"};

}  // namespace

std::string_view get_name(OperationKind kind) { return kOperationNames.at(static_cast<size_t>(kind)); }

std::string_view get_name(Outcome outcome) { return kOutcomeNames.at(static_cast<size_t>(outcome)); }

std::string_view get_name(RejectReason reason) { return kRejectReasonNames.at(static_cast<size_t>(reason)); }

std::string_view get_name(AbortReason reason) { return kAbortReasonNames.at(static_cast<size_t>(reason)); }

std::string format_read_options(const ReadOptions& options) {
  constexpr std::array kModeNames = {"strict", "local", "fresh", "pinned"};
  constexpr std::array kPageNames = {"none", "rows", "partitions", "sum"};
  if (!options.is_snapshot()) return {};
  std::string text =
      fmt::format(" {} token={:x}", kModeNames.at(static_cast<size_t>(options.mode)), options.clock);
  if (const PageQuery& page = options.page; options.has_page()) {
    text += fmt::format(" {} of shard {} prefix={:?}", kPageNames.at(static_cast<size_t>(page.kind)),
                        page.shard, page.partition_prefix);
    if (page.has_item) text += fmt::format(" item={:?}", page.item);
  }
  return text;
}

}  // namespace tideline::checker
