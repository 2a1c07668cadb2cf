#include "net/openssl_handles.h"

#include <system_error>

namespace tideline::net {

std::string take_openssl_error() {
  const unsigned long error = ERR_get_error();
  ERR_clear_error();
  if (ERR_SYSTEM_ERROR(error)) return std::generic_category().message(ERR_GET_REASON(error));
  const char* reason = ERR_reason_error_string(error);
  return reason != nullptr ? reason : "unknown OpenSSL error";
}

std::string take_bio_content(BIO* bio) {
  std::string content(BIO_ctrl_pending(bio), '\0');
  if (!content.empty()) BIO_read(bio, content.data(), static_cast<int>(content.size()));
  return content;
}

}  // namespace tideline::net
