#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace tideline {

// A TCP or UDP address.
struct Address {
  // A DNS name, an IPv4 address, or an IPv6 address without brackets.
  std::string host = "127.0.0.1";
  uint16_t port = 0;

  // Returns "host:port" or "[ipv6]:port".
  std::string to_string() const;
  // True for localhost, 127.0.0.0/8 and ::1.
  bool is_loopback() const;
  // True for 0.0.0.0 and ::, which can be bound but not advertised.
  bool is_wildcard() const;

  auto operator<=>(const Address&) const = default;
};

// Accepts "host:port", "[ipv6]:port", and a bare "port" for 127.0.0.1. The port is 1 to 65535.
std::optional<Address> parse_address(std::string_view text);

}  // namespace tideline
