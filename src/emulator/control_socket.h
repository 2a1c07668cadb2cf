// The emulator's control channel: one request and one response, each a datagram on a Unix socket.
#pragma once

#include <absl/functional/function_ref.h>
#include <absl/status/statusor.h>

#include <filesystem>
#include <string>

#include "base/file_descriptor.h"

namespace tideline::emulator {

// Replaces a socket file that no process serves. Only the owner may connect.
absl::StatusOr<FileDescriptor> bind_control_socket(const std::filesystem::path& path);
// Answers one waiting request, if there is one.
void answer_control_request(const FileDescriptor& socket,
                            absl::FunctionRef<std::string(const std::string& request)> make_response);
absl::StatusOr<std::string> send_control_request(const std::filesystem::path& path,
                                                 const std::string& request);

}  // namespace tideline::emulator
