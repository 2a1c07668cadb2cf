#include "archive/format/envelope.h"

#include <absl/strings/strip.h>
#include <sodium.h>

#include <cstring>

#include "archive/archive_error.h"
#include "base/check.h"
#include "base/codec.h"
#include "config/files.h"
#include "storage/io/checksum.h"

namespace tideline::archive {
namespace {

constexpr size_t kKeyIdBytes = crypto_generichash_BYTES_MIN;
constexpr size_t kNonceBytes = crypto_aead_xchacha20poly1305_ietf_NPUBBYTES;

// The associated data of the encryption.
struct Label {
  std::string cluster_id;
  std::string name;
  // These two are empty without encryption.
  std::string key_id;
  std::string nonce;

  TIDELINE_FIELDS(cluster_id, name, key_id, nonce)
};

struct Footer {
  std::array<uint8_t, crypto_aead_xchacha20poly1305_ietf_ABYTES> authenticator{};
  uint32_t label_size = 0;
  uint32_t format_version = kArchiveFormatVersion;
  // Of all preceding bytes.
  uint64_t checksum = 0;
};
static_assert(sizeof(Footer) == 32);

uint8_t* get_bytes(std::string& text) { return reinterpret_cast<uint8_t*>(text.data()); }

std::string compute_key_id(const std::optional<EncryptionKey>& key) {
  if (!key) return {};
  TIDELINE_CHECK(sodium_init() >= 0);
  std::string purpose = "tideline archive key id";
  std::string id(kKeyIdBytes, '\0');
  crypto_generichash(get_bytes(id), id.size(), get_bytes(purpose), purpose.size(), key->data(), key->size());
  return id;
}

uint64_t compute_checksum(std::string_view object) {
  return extend_crc64(0, object.substr(0, object.size() - sizeof(Footer::checksum)));
}

void check_key(const Label& label, const std::optional<EncryptionKey>& key) {
  if (label.key_id == compute_key_id(key)) return;
  throw_error<DamagedObjectError>("the archive's object {:?} is {}", label.name,
                                  !key ? "encrypted; pass its key with --key-file"
                                  : label.key_id.empty()
                                      ? "not encrypted, but --key-file is given"
                                      : "encrypted with another key than that of --key-file");
}

}  // namespace

EncryptionKey read_key_file(const std::filesystem::path& file) {
  const std::string text(absl::StripPrefix(read_file(file), "\xEF\xBB\xBF"));
  EncryptionKey key{};
  size_t size = 0;
  if (sodium_hex2bin(key.data(), key.size(), text.data(), text.size(), " \t\r\n", &size, nullptr) != 0 ||
      size != key.size())
    throw_error("{} is not a key; expected 64 hexadecimal digits, as from `openssl rand -hex 32`",
                file.string());
  return key;
}

std::string seal_object(const std::string& name, OpenedObject object,
                        const std::optional<EncryptionKey>& key) {
  std::string& bytes = object.payload;
  Label label{object.cluster_id, name, compute_key_id(key), std::string(key ? kNonceBytes : 0, '\0')};
  if (key) randombytes_buf(label.nonce.data(), kNonceBytes);
  std::string label_bytes = encode(label);
  Footer footer{.label_size = static_cast<uint32_t>(label_bytes.size())};
  if (key) {
    crypto_aead_xchacha20poly1305_ietf_encrypt_detached(
        get_bytes(bytes), footer.authenticator.data(), nullptr, get_bytes(bytes), bytes.size(),
        get_bytes(label_bytes), label_bytes.size(), nullptr, get_bytes(label.nonce), key->data());
  }
  bytes.append(label_bytes).append(reinterpret_cast<const char*>(&footer), sizeof(footer));
  footer.checksum = compute_checksum(bytes);
  std::memcpy(&bytes[bytes.size() - sizeof(footer)], &footer, sizeof(footer));
  return std::move(bytes);
}

OpenedObject open_object(const std::string& name, std::string bytes,
                         const std::optional<EncryptionKey>& key) {
  const auto check = [&](bool is_intact, std::string_view cause) {
    if (!is_intact) throw_error<DamagedObjectError>("the archive's object {:?} is damaged: {}", name, cause);
  };
  Footer footer;
  check(bytes.size() >= sizeof(footer), "it is truncated");
  std::memcpy(&footer, &bytes[bytes.size() - sizeof(footer)], sizeof(footer));
  check(footer.checksum == compute_checksum(bytes), "its checksum does not match");
  if (footer.format_version != kArchiveFormatVersion) {
    throw_error("the archive's object {:?} has format version {}, but this program reads version {}", name,
                footer.format_version, kArchiveFormatVersion);
  }

  check(footer.label_size <= bytes.size() - sizeof(footer), "its trailer is malformed");
  const size_t payload_size = bytes.size() - sizeof(footer) - footer.label_size;
  std::string label_bytes = bytes.substr(payload_size, footer.label_size);
  Label label;
  check(decode(label_bytes, label) && label.nonce.size() == (label.key_id.empty() ? 0 : kNonceBytes),
        "its trailer is malformed");
  check(label.name == name, fmt::format("it was written as {:?}", label.name));
  check_key(label, key);
  bytes.resize(payload_size);
  check(!key || crypto_aead_xchacha20poly1305_ietf_decrypt_detached(
                    get_bytes(bytes), nullptr, get_bytes(bytes), bytes.size(), footer.authenticator.data(),
                    get_bytes(label_bytes), label_bytes.size(), get_bytes(label.nonce), key->data()) == 0,
        "it was modified after its encryption");
  return {std::move(label.cluster_id), std::move(bytes)};
}

}  // namespace tideline::archive
