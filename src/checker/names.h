// The names of the data model's enumerators, for traces and for the explanation of a violation.
#pragma once

#include <string_view>

#include "model/answer.h"
#include "model/transaction.h"

namespace tideline::checker {

std::string_view get_name(OperationKind kind);
std::string_view get_name(Outcome outcome);
std::string_view get_name(RejectReason reason);
std::string_view get_name(AbortReason reason);

}  // namespace tideline::checker
