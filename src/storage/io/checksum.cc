#include "storage/io/checksum.h"

#include <fcntl.h>
#include <isa-l/crc.h>
#include <isa-l/crc64.h>
#include <unistd.h>

#include <bit>
#include <climits>
#include <cstring>

#include "base/check.h"
#include "storage/io/direct_reader.h"
#include "storage/io/storage_error.h"

namespace tideline {
namespace {

static_assert(std::endian::native == std::endian::little, "the disk formats are little-endian");

struct EnvelopeHeader {
  // Covers everything after itself.
  uint32_t checksum = 0;
  uint32_t version = 0;
};

uint32_t extend_crc32c(uint32_t checksum, std::string_view bytes) {
  TIDELINE_CHECK(bytes.size() <= INT_MAX);
  auto* data = reinterpret_cast<unsigned char*>(const_cast<char*>(bytes.data()));
  return ~crc32_iscsi(data, static_cast<int>(bytes.size()), ~checksum);
}

std::string encode_envelope_header(uint32_t version, const absl::Cord& payload) {
  EnvelopeHeader header{compute_crc32c({reinterpret_cast<const char*>(&version), sizeof(version)}), version};
  for (const auto chunk : payload.Chunks())
    header.checksum = extend_crc32c(header.checksum, {chunk.data(), chunk.size()});
  return {reinterpret_cast<const char*>(&header), sizeof(header)};
}

}  // namespace

uint32_t compute_crc32c(std::string_view bytes) { return extend_crc32c(0, bytes); }

uint64_t extend_crc64(uint64_t checksum, std::string_view bytes) {
  return crc64_ecma_refl(checksum, reinterpret_cast<const unsigned char*>(bytes.data()), bytes.size());
}

uint64_t generate_unique_id() {
  uint64_t id = 0;
  TIDELINE_CHECK(getentropy(&id, sizeof(id)) == 0);
  return id | 1;
}

std::string wrap_in_envelope(std::string_view payload, uint32_t version) {
  std::string envelope = encode_envelope_header(version, make_cord_reference(payload));
  envelope += payload;
  return envelope;
}

std::string_view unwrap_envelope(std::string_view envelope, std::string_view description) {
  EnvelopeHeader header;
  if (envelope.size() < sizeof(header) || envelope.size() > INT_MAX) {
    throw_corruption(description, "{} has an invalid size of {} bytes", envelope.size());
  }
  std::memcpy(&header, envelope.data(), sizeof(header));
  if (header.checksum != compute_crc32c(envelope.substr(sizeof(header.checksum)))) {
    throw_corruption(description, "checksum mismatch in {}");
  }
  if (header.version < kStorageFormatVersion)
    throw_corruption(description, "{} has format version {}, not {}", header.version, kStorageFormatVersion);
  if (header.version > kStorageFormatVersion) {
    throw StorageError(absl::StatusCode::kFailedPrecondition,
                       fmt::format("{} has format version {}, but this program supports versions up to {}",
                                   description, header.version, kStorageFormatVersion));
  }
  return envelope.substr(sizeof(header));
}

void write_envelope_file(FileSystem& file_system, const Path& path, const absl::Cord& payload,
                         uint32_t version) {
  const Path temporary_path = path.string() + ".tmp";
  // In a copy made with hard links, a leftover file may be the original's current one.
  if (has_other_links(temporary_path)) remove_path(temporary_path);
  File file(file_system, temporary_path, O_WRONLY | O_CREAT | O_TRUNC);
  const std::string header = encode_envelope_header(version, payload);
  file.write_bytes(header, 0);
  size_t offset = header.size();
  for (const auto chunk : payload.Chunks()) {
    file.write_bytes({chunk.data(), chunk.size()}, offset);
    offset += chunk.size();
  }
  file.sync_data();
  rename_durably(file_system, temporary_path, path);
}

std::optional<std::string> read_envelope_file(FileSystem& file_system, const Path& path) {
  if (!path_exists(path)) return std::nullopt;
  DirectReader reader(file_system, path, 0);
  return std::string(unwrap_envelope(reader.read_bytes(0, reader.get_file_size()), path.string()));
}

bool has_earlier_version(FileSystem& file_system, const Path& path) {
  if (!path_exists(path) || get_file_size(path) < sizeof(EnvelopeHeader)) return false;
  DirectReader reader(file_system, path, 0);
  EnvelopeHeader header;
  reader.read_bytes(0, sizeof(header)).copy(reinterpret_cast<char*>(&header), sizeof(header));
  return header.version < kStorageFormatVersion && reader.get_file_size() <= INT_MAX &&
         header.checksum ==
             compute_crc32c(reader.read_bytes(sizeof(header.checksum), reader.get_file_size()));
}

}  // namespace tideline
