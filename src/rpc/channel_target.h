#pragma once

#include <arpa/inet.h>

#include <array>
#include <string>

namespace tideline {

// Returns `endpoint` with an IPv6 address in brackets in its canonical text, because gRPC compares that text
// with the addresses of a certificate.
inline std::string make_channel_target(std::string endpoint) {
  const size_t start = endpoint.find('[');
  const size_t end = endpoint.find(']', start);
  if (end == std::string::npos) return endpoint;
  const size_t size = end - start - 1;
  in6_addr address{};
  if (inet_pton(AF_INET6, endpoint.substr(start + 1, size).c_str(), &address) != 1) return endpoint;
  std::array<char, INET6_ADDRSTRLEN> text{};
  return endpoint.replace(start + 1, size, inet_ntop(AF_INET6, &address, text.data(), text.size()));
}

}  // namespace tideline
