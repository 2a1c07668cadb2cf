#include "storage/migration/migration_state.h"

#include "storage/io/checksum.h"

namespace tideline {
namespace {

constexpr uint32_t kUnfinishedVersion = 1000 + kStorageFormatVersion;

// Refuses a version that this program can neither open nor migrate.
std::optional<legacy::Envelope> read_identity_file(FileSystem& file_system, const Path& directory) {
  const Path path = directory / kIdentityName;
  std::optional<legacy::Envelope> envelope = legacy::read_envelope(file_system, path);
  if (!envelope || envelope->version == kUnfinishedVersion ||
      (envelope->version >= legacy::kOldestVersion && envelope->version <= kStorageFormatVersion))
    return envelope;
  throw StorageError(
      absl::StatusCode::kFailedPrecondition,
      fmt::format("{} has format version {}, but this program supports versions {} to {}", path.string(),
                  envelope->version, legacy::kOldestVersion, kStorageFormatVersion));
}

std::optional<MigrationState> decode_state(const legacy::Envelope& envelope) {
  MigrationState state{.source_version = envelope.version};
  if (envelope.version == kUnfinishedVersion)
    return decode(envelope.payload, state) ? std::optional(state) : std::nullopt;
  if (envelope.version > legacy::kNewestVersion) return std::nullopt;
  const std::optional<legacy::Identity> identity = legacy::decode_identity(envelope.payload);
  if (!identity) return std::nullopt;
  state.owner = {identity->convert_identity(), /*accepts_unowned_files=*/true};
  return state;
}

// The outer copy is written first: version 2 reads no other, and the copy in data/ commits each step.
void write_identity_files(FileSystem& file_system, const DataDirectory& directory, std::string_view payload,
                          uint32_t version) {
  const auto [data_directory, outer_directory] = directory.get_copy_directories();
  for (const Path& path : {outer_directory, data_directory}) {
    create_directory(file_system, path);
    write_envelope_file(file_system, path / kIdentityName, make_cord_reference(payload), version);
  }
}

}  // namespace

std::optional<MigrationState> read_migration_state(FileSystem& file_system, const DataDirectory& directory) {
  const auto [data_directory, outer_directory] = directory.get_copy_directories();
  const auto data_copy = read_identity_file(file_system, data_directory);
  const auto outer_copy = read_identity_file(file_system, outer_directory);
  const std::optional<MigrationState> outer_state = outer_copy ? decode_state(*outer_copy) : std::nullopt;
  // The copy in data/ counts, because the other files are beside it.
  std::optional<MigrationState> state = data_copy ? decode_state(*data_copy) : outer_state;
  for (const std::optional<MigrationState>& copy : {state, outer_state}) {
    if (copy) directory.check_node_identity(copy->owner.identity.node);
  }
  if (!state || state->has_begun()) return state;
  // The upgrade to version 4 wrote the outer copy first, and the copy in data/ last.
  uint64_t& incarnation = state->owner.identity.incarnation;
  state->owner.accepts_unowned_files = !data_copy || incarnation == 0;
  if (incarnation == 0 && outer_state) incarnation = outer_state->owner.identity.incarnation;
  if (incarnation == 0) incarnation = generate_unique_id();
  return state;
}

void write_migration_state(FileSystem& file_system, const DataDirectory& directory,
                           const MigrationState& state) {
  write_identity_files(file_system, directory, encode(state), kUnfinishedVersion);
}

void commit_migration(FileSystem& file_system, const DataDirectory& directory, const MigrationState& state) {
  write_identity_files(file_system, directory, encode(state.owner.identity), kStorageFormatVersion);
}

}  // namespace tideline
