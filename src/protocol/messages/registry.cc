#include "protocol/messages/registry.h"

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

}  // namespace tideline
