// Every object ends in a trailer with its format version, its cluster, its name and a checksum, and may be
// encrypted. docs/internals/archive.md describes the bytes.
#pragma once

#include <array>
#include <filesystem>
#include <optional>
#include <string>

namespace tideline::archive {

constexpr uint32_t kArchiveFormatVersion = 1;
// The spare capacity with which a payload is sealed without a copy.
constexpr size_t kMaxTrailerBytes = 512;

using EncryptionKey = std::array<uint8_t, 32>;

// The file has 64 hexadecimal digits.
EncryptionKey read_key_file(const std::filesystem::path& file);

struct OpenedObject {
  std::string cluster_id;
  std::string payload;
};

std::string seal_object(const std::string& name, OpenedObject object,
                        const std::optional<EncryptionKey>& key);
// Throws DamagedObjectError unless `bytes` was sealed with this name and key.
OpenedObject open_object(const std::string& name, std::string bytes, const std::optional<EncryptionKey>& key);

}  // namespace tideline::archive
