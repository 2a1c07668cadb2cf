// The readers and conversions of the released formats. The corpus comes from the files that the releases
// wrote, and each input gets valid checksums.
#include <fstream>
#include <set>

#include "config/files.h"
#include "fuzz/targets/fuzz_target.h"
#include "fuzz/targets/segment_input.h"
#include "storage/io/checksum.h"
#include "storage/io/storage_error.h"
#include "storage/migration/conversions.h"
#include "storage/migration/log_migration.h"
#include "support/temporary_directory.h"

namespace tideline::fuzz {
namespace {

constexpr size_t kMaxCorpusTableBytes = 6000;
constexpr size_t kCorpusFrameCount = 4;
constexpr ShardId kShardCount = 3;

// Returns the data directory of the same node in each release. It has the shards below kShardCount.
std::vector<Path> list_released_directories() {
  std::vector<Path> directories;
  for (const char* release : {"496d624", "2334fa5", "d5f339d"})
    directories.push_back(Path(TIDELINE_FIXTURES) / release / "data/virginia-1/data");
  return directories;
}

std::set<Path> list_files(const Path& directory, const Path& extension) {
  std::set<Path> paths;
  for (const auto& entry : std::filesystem::directory_iterator(directory)) {
    if (entry.path().extension() == extension) paths.insert(entry.path());
  }
  return paths;
}

std::set<Path> list_released_files(const Path& subdirectory, const Path& extension) {
  std::set<Path> paths;
  for (const Path& directory : list_released_directories())
    paths.merge(list_files(directory / subdirectory, extension));
  return paths;
}

// Only the files of the newest release name their owner.
const legacy::OwnerCheck& get_owner_check() {
  static const legacy::OwnerCheck owner = [] {
    FileSystem file_system;
    const auto envelope = legacy::read_envelope(file_system, list_released_directories().back() / "identity");
    return legacy::OwnerCheck{legacy::decode_identity(envelope.value().payload).value().convert_identity(),
                              true};
  }();
  return owner;
}

// Returns the result of `parse`, or false if it throws an error that refuses its input.
bool run_parser(absl::FunctionRef<bool()> parse) {
  try {
    return parse();
  } catch (const StorageError& error) {
    if (!error.is_corruption() && !absl::IsFailedPrecondition(error.get_status())) throw;
    return false;
  }
}

bool parse_temporary_file(std::string_view content, const Path& name,
                          absl::FunctionRef<bool(FileSystem&, const Path&)> parse_file) {
  const TemporaryDirectory directory;
  const Path path = directory.get_path() / name;
  std::ofstream(path, std::ios::binary) << content;
  FileSystem file_system;
  return run_parser([&] { return parse_file(file_system, path); });
}

Corpus check_corpus(Corpus corpus, bool (*run_input)(std::string_view)) {
  TIDELINE_CHECK(!corpus.empty() && std::ranges::all_of(corpus, run_input));
  return corpus;
}

bool run_legacy_table(std::string_view bytes) {
  return !bytes.empty() &&
         parse_temporary_file(bytes, "table.sst", [&](FileSystem& file_system, const Path& path) {
           const legacy::TableInfo table{.size = bytes.size(), .checksum = extend_crc64(0, bytes)};
           legacy::read_table_rows(
               file_system, path, table, [](std::string_view key, std::string_view value) {
                 // It refuses most rows of items.
                 std::ignore = convert_request_row(key, value, [](std::string_view, std::string_view) {});
               });
           return true;
         });
}

Corpus read_legacy_tables() {
  Corpus corpus;
  for (const Path& path : list_released_files("shard-0", ".sst")) {
    if (file_size(path) <= kMaxCorpusTableBytes) corpus.push_back(read_file(path));
  }
  return check_corpus(corpus, run_legacy_table);
}

std::optional<legacy::Manifest> read_manifest(FileSystem& file_system, const Path& path) {
  const auto file = legacy::read_owned_file(file_system, path, "the manifest of shard-0", get_owner_check());
  return file ? legacy::decode_manifest(file->payload) : std::nullopt;
}

// `bytes` is the file without its checksum.
bool run_legacy_manifest(std::string_view bytes) {
  const uint32_t checksum = compute_crc32c(bytes);
  const std::string content =
      std::string(reinterpret_cast<const char*>(&checksum), sizeof(checksum)).append(bytes);
  return parse_temporary_file(content, "manifest", [](FileSystem& file_system, const Path& path) {
    const auto manifest = read_manifest(file_system, path);
    const auto metadata = manifest ? legacy::decode_checkpoint_metadata(manifest->metadata) : std::nullopt;
    return metadata && convert_checkpoint(*metadata, {}, 0);
  });
}

Corpus read_legacy_manifests() {
  Corpus corpus;
  for (const Path& directory : list_released_directories())
    corpus.push_back(read_file(directory / "shard-0/manifest").substr(sizeof(uint32_t)));
  return check_corpus(corpus, run_legacy_manifest);
}

// The result has all epochs of the segments `numbers`.
legacy::Log read_legacy_log(FileSystem& file_system, const Path& directory, std::vector<uint64_t> numbers) {
  legacy::LogReadOptions options;
  for (ShardId shard = 0; shard < kShardCount; ++shard) options.checkpoint_indexes[shard] = 0;
  return legacy::LogReader(file_system, directory, std::move(numbers), get_owner_check()).read_log(options);
}

bool run_legacy_segment(std::string_view bytes) {
  SegmentInput input;
  legacy::SegmentHeader header;
  if (!decode(bytes, input) || input.frame_bodies.empty() || input.frame_bodies.size() > kMaxFrameCount ||
      !decode(input.frame_bodies.front(), header))
    return false;
  const Path name = get_segment_path("", header.number);
  return parse_temporary_file(build_segment(input), name, [&](FileSystem& file_system, const Path& path) {
    const legacy::Log log = read_legacy_log(file_system, path.parent_path(), {header.number});
    return log.shards.at(0).vote_state.recovered_start != legacy::VoteState::kDamaged;
  });
}

Corpus read_legacy_segments() {
  Corpus corpus;
  for (const Path& path : list_released_files("log", ".log")) {
    const std::string segment = read_file(path);
    const uint64_t salt = parse_frame(segment, 0, std::nullopt).value().header.salt;
    SegmentInput input;
    for (size_t offset = 0; offset < segment.size() && input.frame_bodies.size() < kCorpusFrameCount;
         offset += kPageBytes) {
      if (const std::optional<Frame> frame = parse_frame(segment, offset, salt))
        input.frame_bodies.emplace_back(frame->body);
    }
    corpus.push_back(encode(input));
  }
  return check_corpus(corpus, run_legacy_segment);
}

// A checkpoint at index 0, and the payloads of the epochs from index 1 on.
struct EpochsInput {
  std::string checkpoint_metadata;
  std::vector<std::string> payloads;

  TIDELINE_FIELDS(checkpoint_metadata, payloads)
};

bool run_legacy_epochs(std::string_view bytes) {
  EpochsInput input;
  if (!decode(bytes, input)) return false;
  std::deque<legacy::Epoch> epochs;
  for (std::string& payload : input.payloads) epochs.push_back({{1, epochs.size() + 1}, std::move(payload)});
  return run_parser(
      [&] { return !convert_epochs(epochs, {.metadata = input.checkpoint_metadata}, {}, 0).empty(); });
}

Corpus read_legacy_epochs() {
  Corpus corpus;
  FileSystem file_system;
  for (const Path& directory : list_released_directories()) {
    std::vector<uint64_t> numbers;
    for (const Path& path : list_files(directory / "log", ".log"))
      numbers.push_back(std::stoull(path.stem()));
    const legacy::Manifest manifest = read_manifest(file_system, directory / "shard-0/manifest").value();
    const legacy::Log log = read_legacy_log(file_system, directory / "log", numbers);
    EpochsInput input{manifest.metadata};
    for (const legacy::Epoch& epoch : log.shards.at(0).epochs) {
      if (epoch.position.index > manifest.index) input.payloads.push_back(epoch.payload);
    }
    corpus.push_back(encode(input));
  }
  return check_corpus(corpus, run_legacy_epochs);
}

}  // namespace

const FuzzTarget kLegacyTableTarget = {"legacy_table", run_legacy_table, read_legacy_tables};
const FuzzTarget kLegacyManifestTarget = {"legacy_manifest", run_legacy_manifest, read_legacy_manifests};
const FuzzTarget kLegacySegmentTarget = {"legacy_segment", run_legacy_segment, read_legacy_segments};
const FuzzTarget kLegacyEpochsTarget = {"legacy_epochs", run_legacy_epochs, read_legacy_epochs};

}  // namespace tideline::fuzz
