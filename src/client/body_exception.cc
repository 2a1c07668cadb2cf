#include "client/body_exception.h"

#include <algorithm>
#include <array>
#include <system_error>

namespace tideline::client {
namespace {

constexpr std::array kTransientErrors = {std::errc::connection_refused,  std::errc::connection_reset,
                                         std::errc::connection_aborted,  std::errc::broken_pipe,
                                         std::errc::timed_out,           std::errc::network_down,
                                         std::errc::network_unreachable, std::errc::host_unreachable};

}  // namespace

std::string describe_exception(const std::exception_ptr& exception) {
  try {
    std::rethrow_exception(exception);
  } catch (const std::exception& error) {
    return std::string("the body threw: ") + error.what();
  } catch (...) {
    return "the body threw an exception";
  }
}

bool is_transient_error(const std::exception_ptr& exception) {
  if (!exception) return false;
  try {
    std::rethrow_exception(exception);
  } catch (const std::exception& error) {
    const auto* system_error = dynamic_cast<const std::system_error*>(&error);
    const auto has_code = [&](std::errc code) { return system_error->code() == code; };
    if (system_error != nullptr && std::ranges::any_of(kTransientErrors, has_code)) return true;
    const auto* nested = dynamic_cast<const std::nested_exception*>(&error);
    return nested != nullptr && is_transient_error(nested->nested_ptr());
  } catch (...) {
    return false;
  }
}

}  // namespace tideline::client
