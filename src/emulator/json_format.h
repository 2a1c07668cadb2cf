// The JSON forms of the emulator's options and control messages.
#pragma once

#include <nlohmann/json.hpp>

#include "emulator/emulator.h"

template <>
struct nlohmann::adl_serializer<tideline::Duration> {
  static void to_json(json& output, tideline::Duration duration) { output = duration.count(); }
  static void from_json(const json& input, tideline::Duration& duration) {
    duration = tideline::Duration(input.get<int64_t>());
  }
};

namespace tideline {

constexpr int kEmulatorFormatVersion = 1;

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(LinkRule, name, from, to, is_bidirectional, is_wan_only,
                                                delay, jitter, loss_probability, bytes_per_second, is_blocked,
                                                is_for_clients)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(EmulatedNode, name, site, listen_address, proxy_address,
                                                client_listen_address, client_proxy_address)

// Adds the format version to `object`. Replaces bytes that are not UTF-8.
std::string format_versioned_json(nlohmann::json object);
// Throws an exception with the cause if `text` is not a JSON object of this format version.
nlohmann::json parse_versioned_json(std::string_view text);

}  // namespace tideline
