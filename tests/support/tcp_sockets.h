#pragma once

#include <filesystem>
#include <fstream>
#include <string>
#include <vector>

#include "rpc/congestion_control.h"

namespace tideline {

enum class SocketEnd : uint8_t { kLocal, kRemote };

// Returns the congestion control of each TCP socket of this process whose `end` has `port`.
inline std::vector<std::string> list_congestion_controls(SocketEnd end, uint16_t port) {
  std::vector<std::string> names;
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
    const int descriptor = std::stoi(entry.path().filename());
    // The port has the same offset in both address families.
    sockaddr_in6 address{};
    socklen_t size = sizeof address;
    (end == SocketEnd::kLocal ? getsockname : getpeername)(descriptor, reinterpret_cast<sockaddr*>(&address),
                                                           &size);
    std::string name = rpc::get_congestion_control(descriptor);
    if (!name.empty() && ntohs(address.sin6_port) == port) names.push_back(std::move(name));
  }
  return names;
}

// True if a new TCP socket uses BBR.
inline bool is_bbr_default() {
  std::string name;
  std::ifstream("/proc/sys/net/ipv4/tcp_congestion_control") >> name;
  return name.starts_with("bbr");
}

}  // namespace tideline
