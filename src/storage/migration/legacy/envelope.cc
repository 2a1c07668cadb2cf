#include "storage/migration/legacy/envelope.h"

#include <fmt/format.h>

#include "storage/io/checksum.h"
#include "storage/io/direct_reader.h"

namespace tideline::legacy {
namespace {

constexpr size_t kFieldBytes = sizeof(uint32_t);

uint32_t load_field(std::string_view bytes, size_t offset) {
  uint32_t field = 0;
  bytes.copy(reinterpret_cast<char*>(&field), kFieldBytes, offset);
  return field;
}

}  // namespace

std::optional<Envelope> read_envelope(FileSystem& file_system, const Path& path) {
  if (!path_exists(path)) return std::nullopt;
  DirectReader reader(file_system, path, 0);
  if (reader.get_file_size() > INT32_MAX) return std::nullopt;
  const std::string_view bytes = reader.read_bytes(0, reader.get_file_size());
  if (bytes.size() < 2 * kFieldBytes || load_field(bytes, 0) != compute_crc32c(bytes.substr(kFieldBytes)))
    return std::nullopt;
  return Envelope{load_field(bytes, kFieldBytes), std::string(bytes.substr(2 * kFieldBytes))};
}

std::optional<Identity> decode_identity(std::string_view payload) {
  Identity identity;
  if (decode(payload, identity.cluster_id, identity.node_name, identity.topology_fingerprint) ||
      decode(payload, identity))
    return identity;
  return std::nullopt;
}

bool OwnerCheck::is_own_file(const std::optional<Identity>& stored, const Path& path) const {
  if (!stored) return accepts_unowned_files;
  const std::string difference = stored->convert_identity().node.describe_difference(identity.node);
  if (!difference.empty()) throw_misplaced_file(path, difference);
  return stored->incarnation == identity.incarnation;
}

std::optional<OwnedFile> read_owned_file(FileSystem& file_system, const Path& path, std::string_view role,
                                         const OwnerCheck& owner) {
  std::optional<Envelope> envelope = read_envelope(file_system, path);
  if (!envelope || envelope->version > kNewestVersion) return std::nullopt;
  OwnedFile file{.payload = std::move(envelope->payload)};
  std::optional<Identity> stored_owner;
  if (envelope->version >= kOwnerVersion) {
    if (file.payload.size() < kFieldBytes) return std::nullopt;
    const size_t trailer_end = file.payload.size() - kFieldBytes;
    const size_t trailer_size = std::min<size_t>(load_field(file.payload, trailer_end), trailer_end);
    std::string stored_role;
    if (!decode(std::string_view(file.payload).substr(trailer_end - trailer_size, trailer_size),
                stored_owner.emplace(), stored_role, file.start_ids))
      return std::nullopt;
    if (stored_role != role) throw_misplaced_file(path, fmt::format("is {:?}, not {:?}", stored_role, role));
    file.payload.resize(trailer_end - trailer_size);
  }
  if (!owner.is_own_file(stored_owner, path)) return std::nullopt;
  return file;
}

}  // namespace tideline::legacy
