#include "net/link/hello_signature.h"

#include <fmt/format.h>

#include <vector>

#include "base/check.h"
#include "base/codec.h"
#include "net/tls_context.h"

namespace tideline::net {
namespace {

// Separates these signatures from those that TLS makes with the same key.
constexpr std::string_view kSignaturePrefix = "tideline transport hello";

struct Proof {
  // In DER, the signer's first.
  std::vector<std::string> certificates;
  std::string signature;
  TIDELINE_FIELDS(certificates, signature)
};

const unsigned char* cast_bytes(const std::string& text) {
  return reinterpret_cast<const unsigned char*>(text.data());
}

std::string encode_certificate(const X509* certificate) {
  const OpenSslHandle<BIO> output(BIO_new(BIO_s_mem()));
  TIDELINE_CHECK(i2d_X509_bio(output.get(), certificate) == 1);
  return take_bio_content(output.get());
}

// Returns null unless there is a certificate and all are well-formed.
OpenSslHandle<STACK_OF(X509)> decode_chain(const std::vector<std::string>& certificates) {
  OpenSslHandle<STACK_OF(X509)> chain(sk_X509_new_null());
  for (const std::string& bytes : certificates) {
    const unsigned char* input = cast_bytes(bytes);
    X509* certificate = d2i_X509(nullptr, &input, std::ssize(bytes));
    if (certificate == nullptr) return nullptr;
    TIDELINE_CHECK(sk_X509_push(chain.get(), certificate) > 0);
  }
  return certificates.empty() ? nullptr : std::move(chain);
}

}  // namespace

std::string sign_hello(SSL_CTX* context, std::string_view content) {
  Proof proof{{encode_certificate(SSL_CTX_get0_certificate(context))}};
  STACK_OF(X509)* intermediates = nullptr;
  SSL_CTX_get0_chain_certs(context, &intermediates);
  for (int index = 0; index < sk_X509_num(intermediates); ++index)
    proof.certificates.push_back(encode_certificate(sk_X509_value(intermediates, index)));

  EVP_PKEY* key = SSL_CTX_get0_privatekey(context);
  const std::string message = encode(kSignaturePrefix, content);
  const OpenSslHandle<EVP_MD_CTX> signer(EVP_MD_CTX_new());
  proof.signature.resize(EVP_PKEY_get_size(key));
  size_t size = proof.signature.size();
  TIDELINE_CHECK(EVP_DigestSignInit(signer.get(), nullptr, nullptr, nullptr, key) == 1 &&
                 EVP_DigestSign(signer.get(), reinterpret_cast<unsigned char*>(proof.signature.data()), &size,
                                cast_bytes(message), message.size()) == 1);
  proof.signature.resize(size);
  return encode(proof);
}

absl::StatusOr<OpenSslHandle<X509>> verify_hello(SSL_CTX* context, std::string_view content,
                                                 std::string_view proof) {
  Proof fields;
  const bool is_decoded = proof.size() <= kMaxChainBytes && decode(proof, fields);
  if (proof.size() > kMaxChainBytes || fields.certificates.size() > kMaxChainLength) {
    return absl::PermissionDeniedError(fmt::format(
        "the proof of the hello exceeds {} certificates or {} bytes", kMaxChainLength, kMaxChainBytes));
  }
  const auto chain = is_decoded ? decode_chain(fields.certificates) : nullptr;
  if (chain == nullptr) return absl::PermissionDeniedError("the hello has no well-formed certificate");
  const ChainVerdict verdict = verify_chain(context, sk_X509_value(chain.get(), 0), chain.get());
  if (!verdict.status.ok()) return verdict.status;

  OpenSslHandle<X509> certificate(sk_X509_shift(chain.get()));
  const std::string message = encode(kSignaturePrefix, content);
  const OpenSslHandle<EVP_MD_CTX> verifier(EVP_MD_CTX_new());
  if (EVP_DigestVerifyInit(verifier.get(), nullptr, nullptr, nullptr, X509_get0_pubkey(certificate.get())) !=
          1 ||
      EVP_DigestVerify(verifier.get(), cast_bytes(fields.signature), fields.signature.size(),
                       cast_bytes(message), message.size()) != 1) {
    return absl::PermissionDeniedError("the signature of the hello does not match its certificate");
  }
  return certificate;
}

}  // namespace tideline::net
