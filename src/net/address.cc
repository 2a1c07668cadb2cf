#include "net/address.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <fmt/format.h>

namespace tideline {

absl::StatusOr<HostAndPort> parse_address(std::string_view address) {
  const size_t colon = address.rfind(':');
  std::string_view host = address.substr(0, colon);
  if (host.starts_with('[') && host.ends_with(']')) host = host.substr(1, host.size() - 2);
  uint32_t port = 0;
  if (colon == std::string_view::npos || host.empty() ||
      !absl::SimpleAtoi(std::string(address.substr(colon + 1)), &port) || port > UINT16_MAX) {
    return absl::InvalidArgumentError(fmt::format("address \"{}\" is not HOST:PORT with a port up to 65535",
                                                  absl::CHexEscape(std::string(address))));
  }
  return HostAndPort{std::string(host), static_cast<uint16_t>(port)};
}

}  // namespace tideline
