#include "net/socket_address.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <fmt/format.h>
#include <netdb.h>

#include <array>
#include <cstring>

namespace tideline::net {
namespace {

bool is_ipv4(const addrinfo& entry) {
  return entry.ai_family == AF_INET ||
         IN6_IS_ADDR_V4MAPPED(&reinterpret_cast<const sockaddr_in6*>(entry.ai_addr)->sin6_addr);
}

}  // namespace

absl::StatusOr<SocketAddress> SocketAddress::resolve_address(std::string_view text, int family,
                                                             bool prefers_mapped_ipv4) {
  const std::string escaped_text = absl::CHexEscape(std::string(text));
  const size_t colon = text.rfind(':');
  std::string host(text.substr(0, colon));
  if (host.starts_with('[') && host.ends_with(']')) host = host.substr(1, host.size() - 2);
  uint32_t port = 0;
  if (colon == std::string_view::npos || host.empty() ||
      !absl::SimpleAtoi(std::string(text.substr(colon + 1)), &port) || port > UINT16_MAX) {
    return absl::InvalidArgumentError(
        fmt::format("address \"{}\" is not HOST:PORT with a port of at most 65535", escaped_text));
  }

  const addrinfo hints{.ai_flags = prefers_mapped_ipv4 ? AI_V4MAPPED | AI_ALL : AI_V4MAPPED,
                       .ai_family = family,
                       .ai_socktype = SOCK_DGRAM};
  addrinfo* results = nullptr;
  if (const int error = getaddrinfo(host.c_str(), std::to_string(port).c_str(), &hints, &results)) {
    return absl::UnavailableError(
        fmt::format("cannot resolve \"{}\": {}", escaped_text, gai_strerror(error)));
  }
  const addrinfo* selected = results;
  while (selected != nullptr && !is_ipv4(*selected)) selected = selected->ai_next;
  if (selected == nullptr) selected = results;
  SocketAddress address;
  std::memcpy(address.get_data(), selected->ai_addr, selected->ai_addrlen);
  freeaddrinfo(results);
  return address;
}

bool SocketAddress::is_loopback() const {
  if (get_family() == AF_INET) return ntohl(storage_.ipv4.sin_addr.s_addr) >> 24 == IN_LOOPBACKNET;
  const in6_addr& address = storage_.ipv6.sin6_addr;
  return IN6_IS_ADDR_V4MAPPED(&address) ? address.s6_addr[12] == IN_LOOPBACKNET
                                        : IN6_IS_ADDR_LOOPBACK(&address);
}

std::string SocketAddress::format_text() const {
  std::array<char, NI_MAXHOST> host{};
  getnameinfo(get_data(), kSize, host.data(), host.size(), nullptr, 0, NI_NUMERICHOST);
  return fmt::format(fmt::runtime(get_family() == AF_INET6 ? "[{}]:{}" : "{}:{}"), host.data(), get_port());
}

bool SocketAddress::operator==(const SocketAddress& other) const {
  const size_t size = get_family() == AF_INET ? sizeof(sockaddr_in) : kSize;
  return std::memcmp(get_data(), other.get_data(), size) == 0;
}

}  // namespace tideline::net
