#include "client/request_id.h"

#include <pthread.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <chrono>
#include <cstring>
#include <system_error>

#include "tideline/client.h"

namespace tideline::client {
namespace {

constexpr size_t kTimestampBytes = 6;
constexpr size_t kRandomBytes = sizeof(Uuid) - kTimestampBytes;

// One call of getentropy, which returns at most 256 bytes, serves 25 ids.
thread_local std::array<char, 25 * kRandomBytes> entropy;
thread_local size_t unused_entropy_bytes = 0;

void copy_random_bytes(char* output) {
  if (unused_entropy_bytes == 0) {
    // A forked child must not repeat the ids of its parent.
    [[maybe_unused]] static const int kForkHandler =
        pthread_atfork(nullptr, nullptr, [] { unused_entropy_bytes = 0; });
    if (getentropy(entropy.data(), entropy.size()) != 0) {
      throw std::system_error(errno, std::generic_category(), "getentropy");
    }
    unused_entropy_bytes = entropy.size();
  }
  unused_entropy_bytes -= kRandomBytes;
  std::memcpy(output, entropy.data() + unused_entropy_bytes, kRandomBytes);
}

}  // namespace

Uuid generate_uuid() {
  const auto now = std::chrono::system_clock::now().time_since_epoch();
  const auto timestamp_ms = std::chrono::duration_cast<std::chrono::milliseconds>(now).count();
  Uuid uuid{};
  for (size_t index = 0; index < kTimestampBytes; ++index) {
    uuid[index] = static_cast<char>(timestamp_ms >> (8 * (kTimestampBytes - 1 - index)));
  }
  copy_random_bytes(uuid.data() + kTimestampBytes);
  // The version and variant fields.
  uuid[6] = static_cast<char>((uuid[6] & 0x0F) | 0x70);
  uuid[8] = static_cast<char>((uuid[8] & 0x3F) | 0x80);
  return uuid;
}

std::string generate_request_id() {
  const Uuid uuid = generate_uuid();
  return {uuid.data(), uuid.size()};
}

std::string format_uuid(std::string_view uuid) {
  constexpr std::string_view kDigits = "0123456789abcdef";
  std::string text;
  for (size_t index = 0; index < uuid.size(); ++index) {
    if (index == 4 || index == 6 || index == 8 || index == 10) text += '-';
    const auto byte = static_cast<uint8_t>(uuid[index]);
    text += {kDigits[byte >> 4], kDigits[byte & 0x0F]};
  }
  return text;
}

}  // namespace tideline::client
