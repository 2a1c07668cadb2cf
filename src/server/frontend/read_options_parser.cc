#include "server/frontend/read_options_parser.h"

#include "rpc/field_reader.h"
#include "server/frontend/parse_errors.h"
#include "tideline/v1/tideline.pb.h"

namespace tideline {
namespace {

using rpc::FieldReader;
using rpc::make_bytes_key;
using rpc::make_varint_key;

static_assert(v1::ReadOptions::Mode_MAX == static_cast<int>(ReadMode::kLast));
static_assert(v1::PageQuery::Kind_MAX == static_cast<int>(PageKind::kLast));

absl::Status make_unknown_value_error(std::string_view field_name, uint64_t value) {
  return absl::InvalidArgumentError(fmt::format("{} {} is unknown", field_name, value));
}

absl::Status parse_page_query(std::string_view bytes, size_t shard_count, PageQuery& page) {
  FieldReader fields(bytes);
  while (fields.read_field()) {
    const uint64_t number = fields.get_unsigned();
    switch (fields.get_key()) {
      case make_varint_key(v1::PageQuery::kKindFieldNumber):
        if (number > v1::PageQuery::Kind_MAX) return make_unknown_value_error("page.kind", number);
        page.kind = static_cast<PageKind>(number);
        break;
      case make_varint_key(v1::PageQuery::kShardFieldNumber):
        if (number >= shard_count) {
          return absl::InvalidArgumentError(
              fmt::format("page.shard is {}, but the cluster has {} shards", number, shard_count));
        }
        page.shard = static_cast<ShardId>(number);
        break;
      case make_bytes_key(v1::PageQuery::kPartitionPrefixFieldNumber):
        page.partition_prefix = fields.get_bytes();
        break;
      case make_bytes_key(v1::PageQuery::kItemFieldNumber):
        page.item = fields.get_bytes();
        page.has_item = true;
        break;
      case make_bytes_key(v1::PageQuery::kCursorFieldNumber):
        page.cursor = fields.get_bytes();
        break;
      default:
        return make_unknown_field_error("PageQuery", fields.get_field_number());
    }
  }
  if (fields.is_malformed()) return make_malformed_error();
  return page.kind == PageKind::kNone ? absl::InvalidArgumentError("page.kind is not set") : absl::OkStatus();
}

absl::Status parse_token(std::string_view token, const TokenCodec& token_codec, uint64_t& clock) {
  const absl::StatusOr<uint64_t> decoded = token.empty() ? 0 : token_codec.decode_token(token);
  clock = decoded.value_or(0);
  return decoded.status();
}

}  // namespace

absl::Status parse_read_options(std::string_view bytes, const TokenCodec& token_codec, size_t shard_count,
                                ReadOptions& options) {
  absl::Status status;
  FieldReader fields(bytes);
  while (status.ok() && fields.read_field()) {
    const uint64_t number = fields.get_unsigned();
    switch (fields.get_key()) {
      case make_varint_key(v1::ReadOptions::kModeFieldNumber):
        if (number > v1::ReadOptions::Mode_MAX) return make_unknown_value_error("read_options.mode", number);
        options.mode = static_cast<ReadMode>(number);
        break;
      case make_bytes_key(v1::ReadOptions::kTokenFieldNumber):
        status = parse_token(fields.get_bytes(), token_codec, options.clock);
        break;
      case make_varint_key(v1::ReadOptions::kMaxStalenessMsFieldNumber):
        options.max_staleness_ms = static_cast<uint32_t>(number);
        break;
      case make_bytes_key(v1::ReadOptions::kPageFieldNumber):
        status = parse_page_query(fields.get_bytes(), shard_count, options.page);
        break;
      default:
        return make_unknown_field_error("ReadOptions", fields.get_field_number());
    }
  }
  return fields.is_malformed() ? make_malformed_error() : status;
}

}  // namespace tideline
