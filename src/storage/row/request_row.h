// Reads the stored rows of request ids, which a store otherwise treats as opaque, to let them expire.
#pragma once

#include "protocol/retention/row_expiry.h"
#include "storage/row/stored_key.h"

namespace tideline {

struct StoredRequest {
  std::string_view id;
  RequestRowValue row;
};

// `stored_key` is of kRequestTree, and `value` an encoded Value. The result points into both. A row that is
// malformed gives none, and never expires.
inline std::optional<StoredRequest> parse_stored_request(std::string_view stored_key,
                                                         std::string_view value) {
  if (stored_key.starts_with(kShadowKeyTag)) stored_key.remove_prefix(sizeof(kShadowKeyTag));
  std::optional<StoredRequest> request(std::in_place);
  Value content;
  if (!Decoder(stored_key).read(request->id) || !decode(value, content) ||
      !decode(content.bytes, request->row))
    request.reset();
  return request;
}

}  // namespace tideline
