// All messages between workers. Only code that must handle every message includes this header.
#pragma once

#include <algorithm>
#include <array>
#include <string_view>

#include "protocol/messages/commit.h"
#include "protocol/messages/durability.h"
#include "protocol/messages/relay.h"
#include "protocol/messages/replication.h"
#include "protocol/messages/restart.h"
#include "protocol/messages/retention.h"
#include "protocol/messages/snapshot_read.h"
#include "protocol/messages/status.h"

namespace tideline {
namespace registry_internal {

template <uint8_t kFirstType, uint8_t kLastType, typename... Messages>
constexpr MessageList<Messages...> assign_types(MessageList<Messages...> messages) {
  static_assert(((Messages::kSchema.type >= kFirstType && Messages::kSchema.type <= kLastType) && ...),
                "a message's type is outside the range of its subsystem");
  return messages;
}

template <typename... Messages>
constexpr auto join_lists(MessageList<Messages...> messages) {
  return messages;
}

template <typename... First, typename... Second>
constexpr auto join_lists(MessageList<First...> /*first*/, MessageList<Second...> /*second*/,
                          auto... others) {
  return join_lists(MessageList<First..., Second...>(), others...);
}

// The types below 128 take one byte.
constexpr auto kAllMessages = join_lists(assign_types<1, 3>(RelayMessages()),           //
                                         assign_types<4, 15>(StatusMessages()),         //
                                         assign_types<16, 23>(DurabilityMessages()),    //
                                         assign_types<24, 55>(ReplicationMessages()),   //
                                         assign_types<56, 79>(CommitMessages()),        //
                                         assign_types<80, 95>(SnapshotReadMessages()),  //
                                         assign_types<96, 99>(RestartMessages()),       //
                                         assign_types<120, 127>(RetentionMessages()));

template <typename Message, typename Handler>
bool decode_and_handle(AtVersion at_version, std::string_view fields, const Handler& handle) {
  Message message;
  return at_version.version >= Message::kSchema.min_version && decode(fields, at_version, message) &&
         handle(message);
}

// Indexed by type.
template <typename List, typename Handler>
constexpr auto kHandlerTable = []<typename... Messages>(MessageList<Messages...>) {
  std::array<bool (*)(AtVersion, std::string_view, const Handler&), 256> table{};
  ((table[Messages::kSchema.type] = &decode_and_handle<Messages, Handler>), ...);
  return table;
}(List());

}  // namespace registry_internal

using AllMessages = std::remove_const_t<decltype(registry_internal::kAllMessages)>;

template <typename... Messages>
constexpr bool has_unique_types(MessageList<Messages...> /*messages*/) {
  std::array types{Messages::kSchema.type...};
  std::ranges::sort(types);
  return std::ranges::adjacent_find(types) == types.end();
}
static_assert(has_unique_types(AllMessages()), "two messages have the same type");

// Decodes `fields` as the message that `envelope` names, and passes it to `handle`. Returns false if either
// fails.
template <typename List = AllMessages, typename Handler>
bool dispatch_message(const Envelope& envelope, std::string_view fields, const Handler& handle) {
  const auto function = registry_internal::kHandlerTable<List, Handler>[envelope.type];
  return function != nullptr && function({envelope.version}, fields, handle);
}

}  // namespace tideline
