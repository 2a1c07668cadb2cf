// The feed's access to the archive. All readers share one cache, and one limit on requests and their memory.
#pragma once

#include "archive/feed/log_cache.h"
#include "archive/feed/memory_limits.h"
#include "archive/feed/weighted_semaphore.h"
#include "archive/format/archive.h"

namespace tideline::archive {

struct SharedArchive {
  explicit SharedArchive(const Archive& archive) : archive(archive) {}

  const Archive& archive;
  LogCache cache{kMaxCachedLogBytes};
  WeightedSemaphore request_semaphore{kMaxLoadingLogBytes};
};

// The requests of one search or one ClusterReader. Thread-safe. Archive describes the methods.
class ArchiveReader {
 public:
  // Over all readers. A request to S3 needs three file descriptors.
  static constexpr size_t kMaxRequestCount = 128;

  explicit ArchiveReader(SharedArchive& shared) : shared_(shared) {}

  std::vector<LogName> list_logs(ShardId shard, EpochIndex min_last_index, size_t max_count);
  std::vector<BaseName> list_bases(ShardId shard);
  std::shared_ptr<const LogObject> read_log(const LogName& name);

  // Counts the requests that have succeeded.
  uint64_t get_progress() const { return progress_; }
  // Makes the requests that have not been sent throw UnavailableError.
  void cancel_requests() { stop_source_.request_stop(); }

 private:
  template <typename Request>
  std::invoke_result_t<Request> run_request(size_t response_bytes, const Request& request);

  SharedArchive& shared_;
  std::stop_source stop_source_;
  std::atomic<uint64_t> progress_ = 0;
};

}  // namespace tideline::archive
