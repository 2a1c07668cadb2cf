// For programs that make tokens from clocks.
#pragma once

#include "model/token.h"
#include "tideline/options.h"

namespace tideline {

// Asks the endpoints of `options` for the cluster's id and incarnation. Throws std::runtime_error if none has
// answered with both after the timeout of `options`.
TokenCodec fetch_token_codec(const client::ClientOptions& options);

}  // namespace tideline
