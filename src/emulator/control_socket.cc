#include "emulator/control_socket.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/un.h>

namespace tideline::emulator {
namespace {

namespace fs = std::filesystem;

constexpr size_t kMaxMessageBytes = 200 << 10;
constexpr timeval kResponseTimeout{.tv_sec = 10};

FileDescriptor open_socket() { return FileDescriptor(socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0)); }

// Calls bind or connect. The address goes through a descriptor of the directory, whose path may be longer
// than the 107 bytes of a socket address.
bool attach_socket(decltype(connect) attach, const FileDescriptor& socket, const fs::path& path) {
  const FileDescriptor directory(open(fs::absolute(path).parent_path().c_str(), O_PATH | O_CLOEXEC));
  if (!directory.is_open()) return false;
  const std::string text =
      fmt::format("/proc/self/fd/{}/{}", directory.get_descriptor(), path.filename().string());
  sockaddr_un address{.sun_family = AF_UNIX};
  errno = ENAMETOOLONG;
  return text.copy(address.sun_path, sizeof address.sun_path - 1) == text.size() &&
         attach(socket.get_descriptor(), reinterpret_cast<const sockaddr*>(&address), sizeof address) == 0;
}

absl::Status make_errno_status(std::string_view action, const fs::path& path) {
  const int error = errno;
  return absl::ErrnoToStatus(
      error, fmt::format("cannot {} the emulator's control socket {}", action, path.string()));
}

}  // namespace

absl::StatusOr<FileDescriptor> bind_control_socket(const fs::path& path) {
  if (path.empty()) return absl::InvalidArgumentError("control_socket is empty");
  std::error_code error;
  if (fs::is_socket(path, error) && !attach_socket(connect, open_socket(), path)) fs::remove(path, error);
  FileDescriptor socket = open_socket();
  // The file that bind creates gets the mode of the descriptor.
  if (fchmod(socket.get_descriptor(), 0600) != 0 || !attach_socket(bind, socket, path)) {
    return make_errno_status("bind", path);
  }
  return socket;
}

void answer_control_request(const FileDescriptor& socket,
                            absl::FunctionRef<std::string(const std::string& request)> make_response) {
  sockaddr_un client{};
  auto* address = reinterpret_cast<sockaddr*>(&client);
  socklen_t address_size = sizeof client;
  std::string request(kMaxMessageBytes, '\0');
  const ssize_t size =
      recvfrom(socket.get_descriptor(), request.data(), request.size(), MSG_DONTWAIT, address, &address_size);
  if (size < 0) return;
  request.resize(size);
  const std::string response = make_response(request);
  sendto(socket.get_descriptor(), response.data(), response.size(), MSG_DONTWAIT, address, address_size);
}

absl::StatusOr<std::string> send_control_request(const fs::path& path, const std::string& request) {
  if (path.empty()) return absl::InvalidArgumentError("control_socket is empty");
  const FileDescriptor socket = open_socket();
  const int descriptor = socket.get_descriptor();
  for (const int name : {SO_RCVTIMEO, SO_SNDTIMEO}) {
    setsockopt(descriptor, SOL_SOCKET, name, &kResponseTimeout, sizeof kResponseTimeout);
  }
  // Binding the family alone assigns an abstract address, to which the emulator responds.
  const sockaddr unnamed{.sa_family = AF_UNIX};
  if (bind(descriptor, &unnamed, sizeof unnamed.sa_family) != 0 || !attach_socket(connect, socket, path) ||
      TEMP_FAILURE_RETRY(send(descriptor, request.data(), request.size(), 0)) < 0) {
    return make_errno_status("reach", path);
  }
  std::string response(kMaxMessageBytes, '\0');
  const ssize_t size = TEMP_FAILURE_RETRY(recv(descriptor, response.data(), response.size(), 0));
  if (size < 0) return make_errno_status("read from", path);
  response.resize(size);
  return response;
}

}  // namespace tideline::emulator
