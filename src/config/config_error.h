#pragma once

#include <stdexcept>

namespace tideline {

// A mistake in a configuration. If it is in a file, the message is "FILE:LINE: cause".
class ConfigError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

}  // namespace tideline
