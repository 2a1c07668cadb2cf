// Protects the datagrams of one direction of a session with a checksum or with authenticated encryption.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <string_view>

namespace tideline::net {

class Protection {
 public:
  virtual ~Protection() = default;

  virtual size_t get_trailer_size() const = 0;
  // Protects in place the `size` bytes of a DatagramHeader and its payload, and writes the trailer after
  // them.
  virtual void seal_datagram(char* datagram, size_t size) = 0;
  // Returns the payload, which is valid until the next call, or none if `datagram` is not intact.
  virtual std::optional<std::string_view> open_datagram(std::string_view datagram) = 0;
};

// CRC32C.
std::unique_ptr<Protection> make_checksum_protection();
// AES-128-GCM, with the datagram number as the nonce and keys that are derived from `secret`.
std::unique_ptr<Protection> make_cipher_protection(std::string secret);

}  // namespace tideline::net
