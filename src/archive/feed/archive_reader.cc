#include "archive/feed/archive_reader.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "archive/archive_error.h"

namespace tideline::archive {

template <typename Request>
std::invoke_result_t<Request> ArchiveReader::run_request(size_t response_bytes, const Request& request) {
  const size_t weight =
      std::clamp(response_bytes, kMaxLoadingLogBytes / kMaxRequestCount, kMaxLoadingLogBytes);
  if (!shared_.request_semaphore.acquire_weight(weight, stop_source_.get_token()))
    throw UnavailableError("the stream has ended");
  const absl::Cleanup release_weight = [&] { shared_.request_semaphore.release_weight(weight); };
  auto response = request();
  ++progress_;
  return response;
}

std::vector<LogName> ArchiveReader::list_logs(ShardId shard, EpochIndex min_last_index, size_t max_count) {
  return run_request(0, [&] { return shared_.archive.list_logs(shard, min_last_index, max_count); });
}

std::vector<BaseName> ArchiveReader::list_bases(ShardId shard) {
  return run_request(0, [&] { return shared_.archive.list_bases(shard); });
}

std::shared_ptr<const LogObject> ArchiveReader::read_log(const LogName& name) {
  std::shared_ptr<const LogObject> log = shared_.cache.read_log(
      name, [&] { return run_request(name.size, [&] { return shared_.archive.read_log(name); }); });
  ++progress_;
  return log;
}

}  // namespace tideline::archive
