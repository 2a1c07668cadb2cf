#pragma once

#include <absl/status/statusor.h>
#include <netinet/in.h>

#include <string>
#include <string_view>

namespace tideline::net {

// An IPv4 or IPv6 address with a port.
class SocketAddress {
 public:
  // Resolves HOST:PORT, with an IPv6 address in brackets, to an address of `family`. AF_UNSPEC prefers IPv4.
  // AF_INET6 yields an IPv4-mapped address if the host has no other, or with `prefers_mapped_ipv4`.
  // Fails with kInvalidArgument if `text` is malformed, and with kUnavailable if the host does not resolve.
  static absl::StatusOr<SocketAddress> resolve_address(std::string_view text, int family = AF_UNSPEC,
                                                       bool prefers_mapped_ipv4 = false);

  // AF_UNSPEC for a default-constructed address.
  int get_family() const { return storage_.generic.sa_family; }
  uint16_t get_port() const { return ntohs(storage_.ipv4.sin_port); }
  bool is_loopback() const;
  // True for [::], from which a socket reaches both families.
  bool is_dual_stack() const {
    return get_family() == AF_INET6 && IN6_IS_ADDR_UNSPECIFIED(&storage_.ipv6.sin6_addr);
  }
  std::string format_text() const;

  sockaddr* get_data() { return &storage_.generic; }
  const sockaddr* get_data() const { return &storage_.generic; }
  static constexpr socklen_t kSize = sizeof(sockaddr_in6);

  bool operator==(const SocketAddress& other) const;

 private:
  union {
    sockaddr_in6 ipv6;
    sockaddr_in ipv4;
    sockaddr generic;
  } storage_{};
};

}  // namespace tideline::net
