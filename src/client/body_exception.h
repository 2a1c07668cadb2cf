// The exceptions of the body of an interactive transaction.
#pragma once

#include <exception>
#include <string>

namespace tideline::client {

std::string describe_exception(const std::exception_ptr& exception);
// True if `exception`, or one that is nested in it, is a std::system_error of the network.
bool is_transient_error(const std::exception_ptr& exception);

}  // namespace tideline::client
