#include "protocol/messages/registry.h"

#include "base/check.h"

namespace tideline {
namespace {

template <typename... Messages>
constexpr MessageSchemaTable make_schema_table(MessageList<Messages...> /*messages*/) {
  MessageSchemaTable table{};
  for (const MessageSchema& schema : {Messages::kSchema...}) table[schema.type] = schema;
  return table;
}

}  // namespace

constinit const MessageSchemaTable kMessageSchemas = make_schema_table(AllMessages());

std::string convert_to_version(ClusterVersion version, uint8_t type, std::string_view fields) {
  std::string converted_fields;
  const bool is_valid = dispatch_message({.type = type}, fields, [&](const auto& message) {
    converted_fields = encode(AtVersion{version}, message);
    return true;
  });
  TIDELINE_CHECK(is_valid);
  return converted_fields;
}

}  // namespace tideline
