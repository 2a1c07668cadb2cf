// The two forms of an entry of revoked_serials. They are inline, because the client library does not link
// src/net.
#pragma once

#include <new>
#include <string>

#include "net/openssl_handles.h"

namespace tideline::net {

// Returns upper-case hexadecimal digits without leading zeros.
inline std::string format_number(const OpenSslHandle<BIGNUM>& number) {
  char* const digits = number == nullptr ? nullptr : BN_bn2hex(number.get());
  if (digits == nullptr) throw std::bad_alloc();
  std::string text(digits);
  OPENSSL_free(digits);
  return text.erase(0, text.find_first_not_of('0'));
}

inline std::string format_serial_number(const X509* certificate) {
  return format_number(
      OpenSslHandle<BIGNUM>(ASN1_INTEGER_to_BN(X509_get0_serialNumber(certificate), nullptr)));
}

inline std::string format_issuer_and_serial(X509* certificate) {
  std::string key_id;
  if (const ASN1_OCTET_STRING* const bytes = X509_get0_authority_key_id(certificate)) {
    key_id = format_number(
        OpenSslHandle<BIGNUM>(BN_bin2bn(ASN1_STRING_get0_data(bytes), ASN1_STRING_length(bytes), nullptr)));
  }
  return key_id + "/" + format_serial_number(certificate);
}

}  // namespace tideline::net
