#pragma once

#include <openssl/err.h>
#include <openssl/ssl.h>
#include <openssl/x509v3.h>

#include <memory>
#include <string>

namespace tideline::net {

struct OpenSslDeleter {
  void operator()(BIGNUM* handle) const { BN_free(handle); }
  void operator()(BIO* handle) const { BIO_free(handle); }
  void operator()(EVP_CIPHER_CTX* handle) const { EVP_CIPHER_CTX_free(handle); }
  void operator()(EVP_MD_CTX* handle) const { EVP_MD_CTX_free(handle); }
  void operator()(EVP_PKEY* handle) const { EVP_PKEY_free(handle); }
  void operator()(GENERAL_NAMES* handle) const { GENERAL_NAMES_free(handle); }
  void operator()(SSL* handle) const { SSL_free(handle); }
  void operator()(SSL_CTX* handle) const { SSL_CTX_free(handle); }
  void operator()(X509* handle) const { X509_free(handle); }
  void operator()(X509_STORE_CTX* handle) const { X509_STORE_CTX_free(handle); }
  void operator()(STACK_OF(X509) * handle) const { sk_X509_pop_free(handle, X509_free); }
};

template <typename T>
using OpenSslHandle = std::unique_ptr<T, OpenSslDeleter>;

// Returns the cause of this thread's first queued OpenSSL error, and clears the queue.
std::string take_openssl_error();
// Removes and returns the content of a memory BIO.
std::string take_bio_content(BIO* bio);

}  // namespace tideline::net
