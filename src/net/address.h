// Network addresses as text: HOST:PORT, with an IPv6 address in brackets.
#pragma once

#include <absl/status/statusor.h>

#include <cstdint>
#include <string>
#include <string_view>

namespace tideline {

struct HostAndPort {
  std::string host;
  uint16_t port = 0;
};

absl::StatusOr<HostAndPort> parse_address(std::string_view address);

// Fails if `address` does not resolve, or if it is not loopback and neither `has_tls` nor `insecure` is set.
absl::Status check_listen_address(std::string_view address, bool has_tls, bool insecure);

}  // namespace tideline
