// Helpers for the tests of the transport and the emulator.
#pragma once

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <spdlog/sinks/ringbuffer_sink.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <filesystem>
#include <random>
#include <thread>

#include "base/check.h"
#include "net/poller.h"
#include "net/udp_socket.h"
#include "support/temporary_directory.h"
#include "support/wait_until.h"

namespace tideline::net {

using namespace std::chrono_literals;

MATCHER_P(HasErrorText, text, "") { return !arg.ok() && arg.message().find(text) != arg.message().npos; }

// Replaces the default logger while it exists.
class LogCapture {
 public:
  LogCapture() { spdlog::set_default_logger(std::make_shared<spdlog::logger>("test", sink_)); }
  ~LogCapture() { spdlog::set_default_logger(previous_logger_); }

  std::string get_text() const {
    std::string text;
    for (const std::string& line : sink_->last_formatted()) text += line;
    return text;
  }

 private:
  std::shared_ptr<spdlog::logger> previous_logger_ = spdlog::default_logger();
  std::shared_ptr<spdlog::sinks::ringbuffer_sink_mt> sink_ =
      std::make_shared<spdlog::sinks::ringbuffer_sink_mt>(100);
};

// Each process has a loopback address of its own, so concurrent tests neither take nor reach its ports.
inline UdpSocket bind_loopback_socket() {
  const int process_id = getpid();
  const std::string address =
      fmt::format("127.{}.{}.{}:0", 1 + (process_id >> 16), process_id >> 8 & 255, process_id & 255);

  return UdpSocket::bind_address(SocketAddress::resolve_address(address).value()).value();
}

// Returns distinct loopback addresses whose UDP ports were free.
inline std::vector<std::string> find_free_addresses(size_t count) {
  std::vector<UdpSocket> sockets;
  std::vector<std::string> addresses;
  while (addresses.size() < count) {
    addresses.push_back(sockets.emplace_back(bind_loopback_socket()).get_local_address().format_text());
  }
  return addresses;
}

inline std::string make_random_bytes(size_t size, uint64_t seed) {
  std::minstd_rand random(seed + 1);
  std::string bytes(size, '\0');
  for (char& byte : bytes) byte = static_cast<char>(random() >> 8);
  return bytes;
}

}  // namespace tideline::net
