// The recovery of the write-ahead log.
#include <unistd.h>

#include <fstream>

#include "fuzz/targets/fuzz_target.h"
#include "fuzz/targets/segment_input.h"
#include "storage/io/checksum.h"
#include "storage/io/storage_error.h"
#include "storage/log/log_recovery.h"

namespace tideline::fuzz {
namespace {

constexpr ShardId kShardCount = 3;

class FileSystemWithoutSync final : public FileSystem {
  int sync_file(const Path& /*path*/, int /*descriptor*/, bool /*is_directory*/) override { return 0; }
};

bool run_log_segment(std::string_view bytes) {
  SegmentInput input;
  if (!decode(bytes, input) || input.frame_bodies.size() > kMaxFrameCount) return false;
  const Path directory =
      std::filesystem::temp_directory_path() / fmt::format("tideline-fuzz-log-{}", getpid());
  std::filesystem::create_directory(directory);
  std::ofstream(get_segment_path(directory, 1), std::ios::binary) << build_segment(input);
  FileSystemWithoutSync file_system;
  LogIndex index;
  for (ShardId shard = 0; shard < kShardCount; ++shard) index.shards[shard].had_replica = true;
  SegmentWriter writer(file_system, directory, {});
  bool is_accepted = true;
  try {
    LocalWitness witness("");
    recover_log(file_system, directory, index, writer, witness);
  } catch (const StorageError& error) {
    // The latter refuses the segment of another node.
    if (!error.is_corruption() && !absl::IsFailedPrecondition(error.get_status())) throw;
    is_accepted = false;
  }
  std::filesystem::remove_all(directory);
  return is_accepted;
}

Corpus record_segments() {
  Corpus corpus;
  SegmentInput input{{encode(SegmentHeader{kStorageFormatVersion, 1, 0, {{0, {1, 0, 0}, 0}}})}};
  for (EpochIndex index = 1; index <= 4; ++index) {
    std::string& body = input.frame_bodies.emplace_back();
    for (ShardId shard = 0; shard < kShardCount; ++shard) {
      append_encoded(
          body,
          LogRecord{.kind = LogRecordKind::kVoteState, .shard = shard, .vote_state = {1, int{shard}, 0}},
          LogRecord{.shard = shard, .index = index, .term = 1, .payload = "payload"});
    }
    corpus.push_back(encode(input));
    corpus.push_back(
        encode(SegmentInput{input.frame_bodies, static_cast<uint16_t>(index * kPageBytes + 4), "torn"}));
  }
  return corpus;
}

}  // namespace

const FuzzTarget kLogSegmentTarget = {"log_segment", run_log_segment, record_segments};

}  // namespace tideline::fuzz
