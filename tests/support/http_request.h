#pragma once

#include <boost/asio/ip/tcp.hpp>
#include <sstream>
#include <string>

#include "config/address.h"

namespace tideline {

// Returns the whole response, which is empty if the server closes the connection without one.
inline std::string send_http_request(const Address& address, const std::string& request_line) {
  boost::asio::ip::tcp::iostream connection(address.host, std::to_string(address.port));
  connection.expires_after(std::chrono::minutes(1));
  connection << request_line << "\r\n\r\n" << std::flush;
  return (std::ostringstream() << connection.rdbuf()).str();
}

}  // namespace tideline
