#pragma once

#include <array>
#include <memory>
#include <string>
#include <string_view>

#include "base/byte_buffer.h"

namespace tideline {

// A large packet that its sender hands to the network without a copy.
struct SharedPacket {
  ByteBuffer bytes;
  // Unless it is null, it belongs into `bytes` at payload_offset. Other packets and the log may share it.
  std::shared_ptr<const std::string> payload;
  size_t payload_offset = 0;

  // The packet is their concatenation. Without a payload, the last one is all of it.
  std::array<std::string_view, 3> get_parts() const {
    return {bytes.get_view().substr(0, payload_offset), payload != nullptr ? *payload : std::string_view(),
            bytes.get_view().substr(payload_offset)};
  }
  size_t get_size() const { return bytes.get_size() + (payload != nullptr ? payload->size() : 0); }
  std::string join_parts() const {
    std::string packet;
    for (const std::string_view part : get_parts()) packet += part;
    return packet;
  }
};

}  // namespace tideline
