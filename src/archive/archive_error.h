// The functions of src/archive fail by throwing std::runtime_error, or one of these if a caller can react.
#pragma once

#include <fmt/format.h>

#include <stdexcept>

namespace tideline::archive {

// An object is missing, or is not what was written under its name.
class DamagedObjectError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// The archive belongs to another cluster than the caller's.
class ForeignArchiveError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// An object store has not answered, or has reported a temporary failure.
class StoreOutageError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// No replica has served a request, but a later one may succeed.
class UnavailableError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// A source of epochs does not have the next one, and never will.
class LogGapError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

template <typename Error = std::runtime_error, typename... Arguments>
[[noreturn]] void throw_error(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  throw Error(fmt::format(format, std::forward<Arguments>(arguments)...));
}

}  // namespace tideline::archive
