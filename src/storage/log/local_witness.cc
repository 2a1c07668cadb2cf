#include "storage/log/local_witness.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <optional>
#include <system_error>
#include <tuple>

#include "base/file_descriptor.h"
#include "base/hash.h"
#include "storage/io/checksum.h"
#include "storage/io/storage_error.h"

namespace tideline {
namespace {

MachineId read_machine_id() {
  std::string text;
  std::ifstream("/etc/machine-id") >> text;
  return text.empty() ? kUnknownMachine : hash_bytes(text);
}

std::string get_token_name(uint64_t id) { return fmt::format("/tideline-waiver-{:016x}", id); }

// A node with a new peer address has left a witness under its earlier name, which would vouch for a backup.
void remove_witnesses_of_segments(std::span<const uint64_t> segment_salts) {
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator("/dev/shm", error)) {
    const std::string name = "/" + entry.path().filename().string();
    if (!name.starts_with("/tideline-") || !entry.is_regular_file(error)) continue;
    if (std::ranges::count(segment_salts, LocalWitness::read_segment_salt(name)) > 0)
      shm_unlink(name.c_str());
  }
}

}  // namespace

// Every user may create shared memory, so only an object of this one counts.
std::optional<LocalWitness::SyncPosition> LocalWitness::read_position(int descriptor) {
  struct stat status {};
  SyncPosition position;
  if (fstat(descriptor, &status) != 0 || status.st_uid != geteuid() ||
      pread(descriptor, &position, sizeof(position), 0) != sizeof(position)) {
    return std::nullopt;
  }
  return position;
}

LocalWitness::LocalWitness(const std::string& name)
    : name_(name), descriptor_(name.empty() ? -1 : shm_open(name.c_str(), O_RDWR, 0)) {
  if (descriptor_ < 0) return;
  is_previous_locked_ = flock(descriptor_, LOCK_EX | LOCK_NB) != 0;
  previous_position_ = read_position(descriptor_);
}

LocalWitness::~LocalWitness() { close_object(); }

StartEvidence LocalWitness::collect_evidence(std::span<const uint64_t> segment_salts,
                                             LogSequence sequence) const {
  StartEvidence evidence{.log_sequence = sequence, .machine_id = read_machine_id()};
  if (previous_position_) {
    evidence.witness = {
        .incarnation = previous_position_->incarnation,
        .log_sequence = previous_position_->sequence,
        .is_segment_in_log = std::ranges::count(segment_salts, previous_position_->segment_salt) > 0,
        .is_locked = is_previous_locked_};
  }
  return evidence;
}

void LocalWitness::begin_recording(Incarnation incarnation, std::span<const uint64_t> segment_salts) {
  incarnation_ = incarnation;
  if (name_.empty() || (previous_position_ && previous_position_->incarnation == incarnation)) return;
  // A new object is out of reach of a process that still runs on another copy of the data.
  shm_unlink(name_.c_str());
  remove_witnesses_of_segments(segment_salts);
  create_object();
}

void LocalWitness::close_object() {
  if (descriptor_ >= 0) close(std::exchange(descriptor_, -1));
}

void LocalWitness::create_object() {
  close_object();
  descriptor_ = shm_open(name_.c_str(), O_RDWR | O_CREAT | O_EXCL, S_IRUSR | S_IWUSR);
  if (descriptor_ >= 0 && flock(descriptor_, LOCK_EX | LOCK_NB) == 0 &&
      posix_fallocate(descriptor_, 0, sizeof(SyncPosition)) == 0)
    return;
  spdlog::warn("cannot create the shared memory {}, so a restart of this process counts as a reboot", name_);
  close_object();
}

void LocalWitness::remove_witness(const std::string& name) { shm_unlink(name.c_str()); }

std::optional<uint64_t> LocalWitness::read_segment_salt(const std::string& name) {
  const int descriptor = name.empty() ? -1 : shm_open(name.c_str(), O_RDONLY, 0);
  if (descriptor < 0) return std::nullopt;
  const std::optional<SyncPosition> position = read_position(descriptor);
  close(descriptor);
  return position ? std::optional(position->segment_salt) : std::nullopt;
}

std::optional<std::array<int64_t, 2>> LocalWitness::read_clock_offset(const std::string& name) {
  const FileDescriptor descriptor(shm_open(name.c_str(), O_RDONLY, 0));
  std::array<int64_t, 2> bounds{};
  if (!read_position(descriptor.get_descriptor()) ||
      pread(descriptor.get_descriptor(), &bounds, sizeof(bounds), sizeof(SyncPosition)) != sizeof(bounds)) {
    return std::nullopt;
  }
  return bounds;
}

void LocalWitness::save_clock_offset(const std::string& name, const std::array<int64_t, 2>& bounds) {
  const FileDescriptor descriptor(shm_open(name.c_str(), O_RDWR, 0));
  // After a failure, the next process has an earlier offset or none. It checks either against the clocks.
  if (read_position(descriptor.get_descriptor()))
    std::ignore = pwrite(descriptor.get_descriptor(), &bounds, sizeof(bounds), sizeof(SyncPosition));
}

WaiverToken WaiverToken::create_token(const std::string& witness_name) {
  const WaiverToken token{generate_unique_id(), LocalWitness::read_segment_salt(witness_name).value_or(0)};
  const std::string name = get_token_name(token.id);
  const int descriptor = shm_open(name.c_str(), O_RDWR | O_CREAT | O_EXCL, S_IRUSR | S_IWUSR);
  if (descriptor < 0) {
    throw StorageError(
        absl::StatusCode::kInternal,
        fmt::format("cannot create the shared memory {}: {}", name, std::generic_category().message(errno)));
  }
  close(descriptor);
  return token;
}

bool WaiverToken::redeem_token(const std::string& witness_name) const {
  return shm_unlink(get_token_name(id).c_str()) == 0 &&
         segment_salt == LocalWitness::read_segment_salt(witness_name).value_or(0);
}

void LocalWitness::record_sync(uint64_t segment_salt, LogSequence sequence) {
  if (struct stat status{}; descriptor_ >= 0 && fstat(descriptor_, &status) == 0 && status.st_nlink == 0) {
    spdlog::warn(
        "the local witness /dev/shm{} was deleted, so it is created again. Check RemoveIPC in logind.conf "
        "and in the node's systemd unit",
        name_);
    create_object();
  }
  const SyncPosition position{incarnation_, segment_salt, sequence};
  if (descriptor_ < 0 || pwrite(descriptor_, &position, sizeof(position), 0) == sizeof(position)) return;
  throw StorageError(absl::StatusCode::kInternal, fmt::format("cannot write the shared memory {}: {}", name_,
                                                              std::generic_category().message(errno)));
}

}  // namespace tideline
