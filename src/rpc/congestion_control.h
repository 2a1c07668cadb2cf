// The TCP congestion control of client connections.
#pragma once

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

#include <array>
#include <string>
#include <string_view>

namespace tideline::rpc {

// Returns an empty string unless `descriptor` is a TCP socket.
inline std::string get_congestion_control(int descriptor) {
  std::array<char, 32> name{};
  socklen_t size = name.size() - 1;
  getsockopt(descriptor, IPPROTO_TCP, TCP_CONGESTION, name.data(), &size);
  return name.data();
}

inline bool set_congestion_control(int descriptor, std::string_view name) {
  return setsockopt(descriptor, IPPROTO_TCP, TCP_CONGESTION, name.data(), name.size()) == 0;
}

// Every 10 s, BBR limits a busy sender to four segments per round trip for 200 ms, which stalls all requests
// of a stream (journal/decisions/client-connections.md). Any other algorithm stays.
inline void replace_bbr(int descriptor) {
  if (!get_congestion_control(descriptor).starts_with("bbr")) return;
  // The kernel may deny CUBIC to an unprivileged process, but always allows Reno.
  if (!set_congestion_control(descriptor, "cubic")) set_congestion_control(descriptor, "reno");
}

}  // namespace tideline::rpc
