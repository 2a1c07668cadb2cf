// Examines what the body of an interactive transaction has thrown. `exception` must not be null.
#pragma once

#include <exception>
#include <string>

namespace tideline::client {

std::string describe_exception(const std::exception_ptr& exception);
bool is_decline(const std::exception_ptr& exception);

}  // namespace tideline::client
