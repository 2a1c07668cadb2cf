#include "config/address.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <arpa/inet.h>
#include <fmt/core.h>

#include <algorithm>
#include <array>

namespace tideline {
namespace {

bool is_host_name(std::string_view host) {
  return !host.empty() && std::all_of(host.begin(), host.end(), [](char character) {
    return absl::ascii_isalnum(character) || character == '.' || character == '-' || character == '_';
  });
}

std::optional<in6_addr> parse_ipv6(const std::string& host) {
  in6_addr address{};
  if (inet_pton(AF_INET6, host.c_str(), &address) != 1) return std::nullopt;
  return address;
}

std::string format_ipv6(const in6_addr& address) {
  std::array<char, INET6_ADDRSTRLEN> text{};
  return inet_ntop(AF_INET6, &address, text.data(), text.size());
}

}  // namespace

std::optional<Address> parse_address(std::string_view text) {
  Address address;
  const size_t colon = text.rfind(':');
  if (colon != std::string_view::npos) {
    const std::string_view host = text.substr(0, colon);
    const bool has_brackets = host.starts_with('[') && host.ends_with(']');
    address.host = has_brackets ? host.substr(1, host.size() - 2) : host;
    if (has_brackets ? !parse_ipv6(address.host) : !is_host_name(host)) return std::nullopt;
    // gRPC compares the host with the canonical text of a certificate's addresses.
    if (const std::optional<in6_addr> ipv6 = parse_ipv6(address.host)) address.host = format_ipv6(*ipv6);
    text.remove_prefix(colon + 1);
  }
  uint32_t port = 0;
  if (!absl::SimpleAtoi(std::string(text), &port) || port == 0 || port > UINT16_MAX) return std::nullopt;
  address.port = static_cast<uint16_t>(port);
  return address;
}

std::string Address::to_string() const {
  return parse_ipv6(host) ? fmt::format("[{}]:{}", host, port) : fmt::format("{}:{}", host, port);
}

bool Address::is_loopback() const {
  in_addr ipv4{};
  if (inet_pton(AF_INET, host.c_str(), &ipv4) == 1) return ntohl(ipv4.s_addr) >> 24 == IN_LOOPBACKNET;
  const std::optional<in6_addr> ipv6 = parse_ipv6(host);
  return ipv6 ? IN6_IS_ADDR_LOOPBACK(&*ipv6) : host == "localhost";
}

bool Address::is_wildcard() const {
  const std::optional<in6_addr> ipv6 = parse_ipv6(host);
  return ipv6 ? IN6_IS_ADDR_UNSPECIFIED(&*ipv6) : host == "0.0.0.0";
}

}  // namespace tideline
