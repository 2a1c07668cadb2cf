#include "checker/names.h"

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
constexpr std::array kOutcomeNames = {"committed", "rejected",  "aborted",
                                      "unknown",   "not_found", "id_conflict"};
constexpr std::array kRejectReasonNames = {
    "none",        "check_failed", "below_min",       "above_max",        "overflow",
    "missing_key", "wrong_type",   "value_too_large", "result_too_large", "division_by_zero"};
constexpr std::array kAbortReasonNames = {"none", "rolled_back", "conflict", "overloaded", "unavailable"};

}  // namespace

std::string_view get_name(OperationKind kind) { return kOperationNames.at(static_cast<size_t>(kind)); }

std::string_view get_name(Outcome outcome) { return kOutcomeNames.at(static_cast<size_t>(outcome)); }

std::string_view get_name(RejectReason reason) { return kRejectReasonNames.at(static_cast<size_t>(reason)); }

std::string_view get_name(AbortReason reason) { return kAbortReasonNames.at(static_cast<size_t>(reason)); }

}  // namespace tideline::checker
