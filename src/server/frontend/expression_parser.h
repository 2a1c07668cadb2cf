// Converts the expression trees of the gRPC API to the postfix form of the data model.
#pragma once

#include <absl/status/status.h>

#include <string>
#include <string_view>

namespace tideline {

// Appends the value for Operation::expressions of the serialized v1::Operation `operation_bytes` to `output`.
// validate_transaction checks their roles and references.
absl::Status convert_expressions(std::string_view operation_bytes, std::string& output);

}  // namespace tideline
