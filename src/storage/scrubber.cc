#include "storage/scrubber.h"

#include <pthread.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/codec.h"
#include "storage/io/checksum.h"
#include "storage/io/thread_pool.h"

namespace tideline {
namespace {

constexpr std::chrono::seconds kMaxPassDuration = std::chrono::hours(24);
// Each sleep costs a wakeup, so small reads share one.
constexpr size_t kMinBytesPerSleep = size_t{256} << 10;

}  // namespace

Scrubber::Scrubber(Config config, FileSystem& file_system, StopSignal& stop_signal)
    : config_(std::move(config)), file_system_(file_system), stop_signal_(stop_signal) {
  thread_ = std::jthread([this](const std::stop_token& stop_token) {
    pthread_setname_np(pthread_self(), "store-scrub");
    stop_signal_.run_task([&] {
      while (sleep_unless_stopped(stop_token, config_.interval)) run_pass(stop_token);
    });
  });
}

void Scrubber::run_pass(const std::stop_token& stop_token) {
  stop_signal_.throw_if_stopped();
  const std::map<ShardId, uint64_t> store_sizes = config_.get_store_sizes();
  uint64_t total_bytes = 1;
  for (const auto& [shard, size] : store_sizes) total_bytes += size;
  const uint64_t bytes_per_second =
      std::max<uint64_t>(config_.min_bytes_per_second, total_bytes / kMaxPassDuration.count());
  size_t unpaced_bytes = 0;
  const auto pace_read = [&](size_t size) {
    verified_bytes_ += size;
    unpaced_bytes += size;
    if (unpaced_bytes < kMinBytesPerSleep) return;
    sleep_unless_stopped(stop_token, std::chrono::microseconds(std::exchange(unpaced_bytes, 0) *
                                                               std::micro::den / bytes_per_second));
    stop_signal_.throw_if_stopped();
  };
  config_.verify_node_files(pace_read);

  const ShardId first_shard = read_position();
  uint64_t passed_bytes = 0;
  uint64_t unsaved_bytes = 0;
  for (const auto& [shard, size] : store_sizes) {
    const uint64_t end_bytes = passed_bytes + size;
    if (shard >= first_shard) {
      if (unsaved_bytes >= config_.bytes_per_save) {
        save_position(shard);
        unsaved_bytes = 0;
      }
      config_.verify_store(shard, [&](size_t byte_count) {
        passed_bytes = std::min(passed_bytes + byte_count, end_bytes);
        unsaved_bytes += byte_count;
        progress_ = static_cast<double>(passed_bytes) / static_cast<double>(total_bytes);
        pace_read(byte_count);
      });
      // A store ends its own task quietly when the node stops.
      stop_signal_.throw_if_stopped();
    }
    passed_bytes = end_bytes;
  }
  if (path_exists(config_.position_path)) remove_path(config_.position_path);
  progress_ = 0;
  ++pass_count_;
}

ShardId Scrubber::read_position() const {
  try {
    ShardId shard = 0;
    const std::optional<std::string> bytes = read_envelope_file(file_system_, config_.position_path);
    return bytes && decode(*bytes, shard) ? shard : ShardId(0);
  } catch (const StorageError&) {
    return 0;
  }
}

void Scrubber::save_position(ShardId next_shard) const {
  try {
    write_envelope_file(file_system_, config_.position_path, encode(next_shard));
  } catch (const StorageError& error) {
    spdlog::warn("cannot save the position of the scrub: {}", error.what());
  }
}

}  // namespace tideline
