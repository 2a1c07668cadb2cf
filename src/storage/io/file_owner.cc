#include "storage/io/file_owner.h"

#include "storage/io/checksum.h"
#include "storage/io/storage_error.h"

namespace tideline {
namespace {

// The payload of an owned file is followed by its owner, role and start ids, and by the size of those three.
using TrailerSize = uint32_t;

// Removes the last `size` bytes of `bytes`, or all, and returns them.
std::string take_suffix(std::string& bytes, size_t size) {
  const size_t offset = bytes.size() - std::min(size, bytes.size());
  std::string suffix = bytes.substr(offset);
  bytes.resize(offset);
  return suffix;
}

}  // namespace

std::string NodeIdentity::describe_difference(const NodeIdentity& expected) const {
  if (cluster_id != expected.cluster_id)
    return fmt::format("belongs to cluster {:?}, not {:?}", cluster_id, expected.cluster_id);
  if (node_name != expected.node_name)
    return fmt::format("belongs to node {:?}, not {:?}", node_name, expected.node_name);
  if (topology_fingerprint != expected.topology_fingerprint)
    return "was created with different nodes, shards, placement or routes";
  return {};
}

void FileOwner::check_owner(const DirectoryIdentity& stored, const Path& path) const {
  if (const std::string difference = stored.node.describe_difference(identity.node); !difference.empty())
    throw_misplaced_file(path, difference);
  if (stored.incarnation != identity.incarnation)
    throw_corruption(path, "{} is from another data directory of this node");
}

void FileOwner::write_file(FileSystem& file_system, const Path& path, std::string_view role,
                           absl::Cord payload, const std::vector<uint64_t>& start_ids) const {
  const std::string trailer = encode(identity, role, start_ids);
  const auto trailer_size = static_cast<TrailerSize>(trailer.size());
  payload.Append(trailer + std::string(reinterpret_cast<const char*>(&trailer_size), sizeof(trailer_size)));
  write_envelope_file(file_system, path, payload);
}

std::optional<std::string> FileOwner::read_file(FileSystem& file_system, const Path& path,
                                                std::string_view role,
                                                std::vector<uint64_t>* start_ids) const {
  std::optional<std::string> bytes = read_envelope_file(file_system, path);
  if (!bytes) return std::nullopt;
  TrailerSize trailer_size = 0;
  take_suffix(*bytes, sizeof(trailer_size))
      .copy(reinterpret_cast<char*>(&trailer_size), sizeof(trailer_size));
  DirectoryIdentity stored_identity;
  std::string stored_role;
  std::vector<uint64_t> stored_start_ids;
  if (!decode(take_suffix(*bytes, trailer_size), stored_identity, stored_role, stored_start_ids))
    throw_corruption(path, "{} is malformed");
  if (stored_role != role) throw_misplaced_file(path, fmt::format("is {:?}, not {:?}", stored_role, role));
  check_owner(stored_identity, path);
  if (start_ids != nullptr) *start_ids = std::move(stored_start_ids);
  return bytes;
}

void throw_misplaced_file(const Path& path, std::string_view difference) {
  throw StorageError(absl::StatusCode::kFailedPrecondition,
                     fmt::format("{} {}. Check which volume is mounted there. If the right file is lost for "
                                 "good, move this one away, and the node rebuilds its data",
                                 path.string(), difference));
}

}  // namespace tideline
