// Checksums, and the envelope that adds a format version and a checksum to small files and snapshot messages.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "base/cords.h"
#include "storage/io/file_system.h"

namespace tideline {

// The version of the formats in docs/internals/formats.md. storage/migration converts earlier ones.
constexpr uint32_t kStorageFormatVersion = 5;

uint32_t compute_crc32c(std::string_view bytes);
// CRC-64/XZ. `checksum` is that of the preceding bytes, or 0.
uint64_t extend_crc64(uint64_t checksum, std::string_view bytes);
// Returns a nonzero value that no other process or call is expected to return. It is the only source of
// randomness in src/storage, because the storage simulation can seed it.
uint64_t generate_unique_id();

std::string wrap_in_envelope(std::string_view payload, uint32_t version = kStorageFormatVersion);
// Returns the payload. Throws corruption on a checksum mismatch or an earlier version, and another error on a
// later version. `description` names the envelope in errors.
std::string_view unwrap_envelope(std::string_view envelope, std::string_view description);

// Replaces `path` with an envelope of `payload`, atomically and durably.
void write_envelope_file(FileSystem& file_system, const Path& path, const absl::Cord& payload,
                         uint32_t version = kStorageFormatVersion);
inline void write_envelope_file(FileSystem& file_system, const Path& path, std::string_view payload) {
  write_envelope_file(file_system, path, make_cord_reference(payload));
}
// Returns the payload on the disk, or none if `path` does not exist.
std::optional<std::string> read_envelope_file(FileSystem& file_system, const Path& path);
// Returns true if `path` is an intact envelope of an earlier version.
bool has_earlier_version(FileSystem& file_system, const Path& path);

}  // namespace tideline
