// The names of the data model's enumerators, for traces and for the explanation of a violation.
#pragma once

#include <string>
#include <string_view>

#include "model/answer.h"
#include "model/transaction.h"

namespace tideline::checker {

std::string_view get_name(OperationKind kind);
std::string_view get_name(Outcome outcome);
std::string_view get_name(RejectReason reason);
std::string_view get_name(AbortReason reason);

// Returns an empty string for a strict transaction, and otherwise text that starts with a space.
std::string format_read_options(const ReadOptions& options);

}  // namespace tideline::checker
