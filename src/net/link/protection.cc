#include "net/link/protection.h"

#include <isa-l/crc.h>
#include <openssl/hmac.h>

#include "base/check.h"
#include "net/link/wire.h"
#include "net/openssl_handles.h"

namespace tideline::net {
namespace {

constexpr size_t kHeaderSize = sizeof(DatagramHeader);

unsigned char* cast_bytes(const void* bytes) { return static_cast<unsigned char*>(const_cast<void*>(bytes)); }

class ChecksumProtection final : public Protection {
 public:
  size_t get_trailer_size() const override { return sizeof(uint32_t); }

  void seal_datagram(char* datagram, size_t size) override {
    const uint32_t checksum = compute_checksum(datagram, size);
    std::memcpy(datagram + size, &checksum, sizeof checksum);
  }

  std::optional<std::string_view> open_datagram(std::string_view datagram) override {
    if (datagram.size() < kHeaderSize + get_trailer_size()) return std::nullopt;
    const size_t size = datagram.size() - get_trailer_size();
    if (compute_checksum(datagram.data(), size) != load_value<uint32_t>(datagram.substr(size))) {
      return std::nullopt;
    }
    return datagram.substr(kHeaderSize, size - kHeaderSize);
  }

 private:
  static uint32_t compute_checksum(const char* bytes, size_t size) {
    return ~crc32_iscsi(cast_bytes(bytes), static_cast<int>(size), UINT32_MAX);
  }
};

class CipherProtection final : public Protection {
 public:
  explicit CipherProtection(std::string secret) : secret_(std::move(secret)) {
    TIDELINE_CHECK(EVP_CipherInit_ex(context_.get(), EVP_aes_128_gcm(), nullptr, nullptr, nullptr, 1));
  }
  ~CipherProtection() override { OPENSSL_cleanse(secret_.data(), secret_.size()); }

  size_t get_trailer_size() const override { return kTagSize; }

  void seal_datagram(char* datagram, size_t size) override {
    transform_payload({datagram, size}, datagram + kHeaderSize, /*is_encryption=*/true);
    TIDELINE_CHECK(finish_cipher() &&
                   EVP_CIPHER_CTX_ctrl(context_.get(), EVP_CTRL_AEAD_GET_TAG, kTagSize, datagram + size));
  }

  std::optional<std::string_view> open_datagram(std::string_view datagram) override {
    if (datagram.size() < kHeaderSize + kTagSize) return std::nullopt;
    const size_t size = datagram.size() - kTagSize;
    if (plaintext_.size() < size) plaintext_.resize(size);
    transform_payload(datagram.substr(0, size), plaintext_.data(), /*is_encryption=*/false);
    TIDELINE_CHECK(
        EVP_CIPHER_CTX_ctrl(context_.get(), EVP_CTRL_AEAD_SET_TAG, kTagSize, cast_bytes(&datagram[size])));
    if (!finish_cipher()) return std::nullopt;
    return std::string_view(plaintext_.data(), size - kHeaderSize);
  }

 private:
  static constexpr size_t kTagSize = 16;
  // Bounds the data under one key to 2^32 cipher blocks, even with the largest datagrams.
  static constexpr uint64_t kDatagramsPerKey = uint64_t{1} << 20;

  void select_key(uint64_t key_index) {
    if (key_index == key_index_) return;
    key_index_ = key_index;
    std::array<unsigned char, EVP_MAX_MD_SIZE> key{};
    TIDELINE_CHECK(HMAC(EVP_sha256(), secret_.data(), static_cast<int>(secret_.size()),
                        cast_bytes(&key_index), sizeof key_index, key.data(), nullptr));
    TIDELINE_CHECK(EVP_CipherInit_ex(context_.get(), nullptr, nullptr, key.data(), nullptr, -1));
  }

  // Authenticates the header of `datagram`, and encrypts or decrypts its payload into `output`.
  void transform_payload(std::string_view datagram, char* output, bool is_encryption) {
    const uint64_t number = load_value<DatagramHeader>(datagram).number;
    select_key(number / kDatagramsPerKey);
    std::array<unsigned char, 12> nonce{};
    std::memcpy(nonce.data(), &number, sizeof number);
    const std::string_view payload = datagram.substr(kHeaderSize);
    int size = 0;
    TIDELINE_CHECK(EVP_CipherInit_ex(context_.get(), nullptr, nullptr, nullptr, nonce.data(), is_encryption));
    TIDELINE_CHECK(
        EVP_CipherUpdate(context_.get(), nullptr, &size, cast_bytes(datagram.data()), kHeaderSize));
    TIDELINE_CHECK(EVP_CipherUpdate(context_.get(), cast_bytes(output), &size, cast_bytes(payload.data()),
                                    static_cast<int>(payload.size())));
  }

  bool finish_cipher() {
    unsigned char unused_output = 0;
    int size = 0;
    return EVP_CipherFinal_ex(context_.get(), &unused_output, &size) > 0;
  }

  std::string secret_;
  OpenSslHandle<EVP_CIPHER_CTX> context_{EVP_CIPHER_CTX_new()};
  uint64_t key_index_ = UINT64_MAX;
  std::string plaintext_;
};

}  // namespace

std::unique_ptr<Protection> make_checksum_protection() { return std::make_unique<ChecksumProtection>(); }

std::unique_ptr<Protection> make_cipher_protection(std::string secret) {
  return std::make_unique<CipherProtection>(std::move(secret));
}

}  // namespace tideline::net
