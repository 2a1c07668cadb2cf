#include "net/socket_address.h"

#include <dlfcn.h>
#include <gtest/gtest.h>
#include <netdb.h>

// Resolves the name dual-stack.test as the C library resolves a name with the addresses ::1 and 127.0.0.1.
// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int getaddrinfo(const char* host, const char* port, const addrinfo* hints, addrinfo** results) {
  const auto resolve_host = reinterpret_cast<decltype(&getaddrinfo)>(dlsym(RTLD_NEXT, "getaddrinfo"));
  if (host == nullptr || host != std::string_view("dual-stack.test"))
    return resolve_host(host, port, hints, results);
  if (hints->ai_family == AF_INET) return resolve_host("127.0.0.1", port, hints, results);
  const int error = resolve_host("::1", port, hints, results);
  if (error != 0 || (hints->ai_family == AF_INET6 && (hints->ai_flags & AI_ALL) == 0)) return error;
  return resolve_host("127.0.0.1", port, hints, &(*results)->ai_next);
}

namespace tideline::net {
namespace {

std::string resolve_name(int family, bool prefers_mapped_ipv4 = false) {
  return SocketAddress::resolve_address("dual-stack.test:7", family, prefers_mapped_ipv4)
      .value()
      .format_text();
}

TEST(SocketAddressTest, ADualStackSocketFindsTheAddressThatANodeBinds) {
  EXPECT_EQ(resolve_name(AF_UNSPEC), "127.0.0.1:7");
  EXPECT_EQ(resolve_name(AF_INET6, /*prefers_mapped_ipv4=*/true), "[::ffff:127.0.0.1]:7");
  EXPECT_EQ(resolve_name(AF_INET6), "[::1]:7");
  EXPECT_TRUE(SocketAddress::resolve_address("[::]:7")->is_dual_stack());
  EXPECT_FALSE(SocketAddress::resolve_address("[::1]:7")->is_dual_stack());
}

}  // namespace
}  // namespace tideline::net
