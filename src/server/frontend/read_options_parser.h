// Converts a serialized v1::ReadOptions to the data model.
#pragma once

#include <absl/status/status.h>

#include <string_view>

#include "model/snapshot_read.h"
#include "model/token.h"

namespace tideline {

// Overwrites the fields of `options` that `bytes` has, and points into `bytes`. validate_transaction checks
// their combination.
absl::Status parse_read_options(std::string_view bytes, const TokenCodec& token_codec, size_t shard_count,
                                ReadOptions& options);

}  // namespace tideline
