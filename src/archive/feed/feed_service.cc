#include "archive/feed/feed_service.h"

#include <absl/cleanup/cleanup.h>

#include <future>

#include "archive/archive_error.h"
#include "archive/feed/batch_builder.h"
#include "base/clock.h"
#include "server/frontend/feed_directory.h"

namespace tideline::archive {
namespace {

constexpr Duration kHeartbeatInterval = std::chrono::milliseconds(500);
constexpr Duration kWaitInterval = std::chrono::milliseconds(250);
// Below the 5 s after which a consumer gives up.
constexpr Duration kStartTimeout = std::chrono::seconds(3);
// A consumer that restarts within this time continues from memory.
constexpr Duration kIdleTimeout = std::chrono::seconds(30);
// The logs advance also without writes. If they do not, this archiver may be cut off while others work.
constexpr Duration kLiveStallTimeout = std::chrono::seconds(10);
// A stream that is behind loses its partial reads when it ends.
constexpr Duration kCatchUpStallTimeout = std::chrono::seconds(45);
// A batch restarts the consumer's timeout and gives it a cursor, so a search that fails early sends none.
constexpr Duration kFirstHeartbeatDelay = std::chrono::seconds(2);
// The cursor of the heartbeats before the oldest instant of the archive is known. It stands for that instant.
constexpr uint64_t kOldestClock = 0;
constexpr Duration kMaxRecentCursorAge = std::chrono::seconds(15);
constexpr uint32_t kMaxConsumerCount = 4096;

// Ends a stream with `code`.
struct StreamError : std::runtime_error {
  StreamError(grpc::StatusCode code, const std::string& message) : std::runtime_error(message), code(code) {}

  grpc::StatusCode code;
};

void check_status(const grpc::Status& status) {
  if (!status.ok()) throw StreamError(status.error_code(), status.error_message());
}

}  // namespace

class FeedService::Stream {
 public:
  Stream(FeedService& service, grpc::ServerContext& context, const v1::FeedRequest& request,
         grpc::ServerWriter<v1::FeedBatch>& writer)
      : service_(service),
        context_(context),
        request_(request),
        writer_(writer),
        incarnation_(service.sources_.client.get_incarnation()),
        token_codec_(service.sources_.client.get_cluster_id(), incarnation_),
        access_(check_access()),
        permissions_(access_.permissions) {}

  void send_batches() {
    check_request();
    const std::optional<uint64_t> start_clock = decode_cursor("cursor", request_.cursor());
    const std::optional<uint64_t> end_clock = decode_cursor("end_cursor", request_.end_cursor());
    live_feed_ = service_.acquire_live_feed();
    builder_.emplace(request_, permissions_.get(), token_codec_,
                     start_clock              ? *start_clock
                     : request_.from_oldest() ? kOldestClock
                                              : find_start_clock(),
                     end_clock                  ? *end_clock
                     : request_.until_present() ? read_present_clock()
                                                : UINT64_MAX,
                     [this](const v1::FeedBatch& batch) { send_batch(batch); });
    if (builder_->get_cursor_clock() == kOldestClock)
      builder_->add_step({.resolved_clock = find_oldest_clock()}, /*is_ordered=*/true);
    while (!builder_->has_reached_end()) {
      if (const std::optional<uint64_t> number = find_live_step(kWaitInterval)) {
        send_first_batch();
        follow_live_feed(*number);
      } else {
        catch_up();
      }
    }
    builder_->flush_batch();
  }

 private:
  CallerAccess check_access() const {
    return service_.authorizer_.check_reader(context_, CertificateRole::kClient, request_.partition_prefix());
  }

  // A reload that leaves the caller's reads as they are does not end its stream.
  void renew_access() {
    // The consumer repeats the call from its cursor, with its renewed certificate.
    if (access_.has_expired()) throw StreamError(grpc::UNAVAILABLE, "the caller's certificate has expired");
    if (service_.authorizer_.is_current(access_)) return;
    access_ = check_access();
    const Permissions* const permissions = access_.permissions.get();
    const bool has_same_reads = permissions != nullptr && permissions_ != nullptr
                                    ? permissions->has_same_reads(*permissions_)
                                    : permissions == permissions_.get();
    if (!access_.status.ok() || !has_same_reads)
      throw StreamError(grpc::UNAVAILABLE, "the archiver has reloaded its grants and certificates");
  }

  void check_request() const {
    check_status(access_.status);
    check_status(check_feed_cluster(request_, service_.sources_.client.get_cluster_id()));
    if (incarnation_ == kUnknownIncarnation)
      throw StreamError(grpc::UNAVAILABLE, "no node has told the archiver the cluster's incarnation yet");
    const uint32_t consumer_count = std::max(request_.consumer_count(), 1U);
    if (request_.consumer_index() >= consumer_count || consumer_count > kMaxConsumerCount) {
      throw StreamError(grpc::INVALID_ARGUMENT,
                        fmt::format("expected consumer_index < consumer_count <= {}, found {} and {}",
                                    kMaxConsumerCount, request_.consumer_index(), consumer_count));
    }
  }

  std::optional<uint64_t> decode_cursor(std::string_view field_name, const std::string& cursor) const {
    if (cursor.empty()) return std::nullopt;
    const absl::StatusOr<uint64_t> clock = token_codec_.decode_token(cursor);
    if (clock.ok()) return *clock;
    throw StreamError(grpc::INVALID_ARGUMENT,
                      fmt::format("{}: {}", field_name, std::string(clock.status().message())));
  }

  uint64_t read_present_clock() const { return service_.clock_reader_.read_clock(); }

  uint64_t find_start_clock() const {
    const uint64_t present_clock = read_present_clock();
    return request_.start_time() == 0 ? present_clock : std::min(request_.start_time(), present_clock);
  }

  uint64_t find_oldest_clock() {
    ArchiveReader archive(service_.archive_);
    std::future<uint64_t> clock = std::async(std::launch::async, [&] {
      std::vector<uint64_t> clocks(service_.sources_.client.get_shard_count());
      run_in_parallel(clocks.size(), kMaxReaderThreadCount, [&](size_t shard) {
        clocks[shard] = ShardLog(service_.sources_, archive, static_cast<ShardId>(shard)).find_oldest_clock();
      });
      return std::ranges::max(clocks);
    });
    const absl::Cleanup cancel_requests = [&] { archive.cancel_requests(); };
    while (clock.wait_for(kWaitInterval) != std::future_status::ready) report_search(archive.get_progress());
    return clock.get();
  }

  // A search that is stuck is silent, so that the consumer moves to another archiver.
  void report_search(uint64_t progress) {
    check_cancellation();
    const bool has_progress = std::exchange(search_progress_, progress) != progress && progress > 0;
    if (has_progress && read_monotonic_clock() >= std::max(start_time_ + kFirstHeartbeatDelay,
                                                           last_send_time_ + kHeartbeatInterval))
      builder_->flush_batch();
  }

  void check_cancellation() const {
    if (context_.IsCancelled()) throw StreamError(grpc::UNAVAILABLE, "the stream has ended");
  }

  // It is empty, so that it also passes a slow link before the consumer's timeout.
  void send_first_batch() {
    if (last_send_time_ == Time::min()) builder_->flush_batch();
  }

  void send_batch(const v1::FeedBatch& batch) {
    renew_access();
    if (!writer_.Write(batch)) throw StreamError(grpc::UNAVAILABLE, "the stream has ended");
    last_send_time_ = read_monotonic_clock();
  }

  void add_step(const FeedStep& step, bool is_ordered, Duration stall_timeout) {
    check_cancellation();
    // An unordered stream is of use while any shard advances, also without writes.
    const uint64_t position = is_ordered ? step.resolved_clock : live_feed_->get_source().get_update_count();
    const bool has_progress = position > position_ || (!is_ordered && !step.whole.empty());
    position_ = std::max(position_, position);
    if (!has_progress && read_monotonic_clock() >= progress_time_ + stall_timeout)
      throw StreamError(grpc::ABORTED, "the log of a shard does not advance at this archiver");
    const Time send_start_time = read_monotonic_clock();
    builder_->add_step(step, is_ordered);
    if (read_monotonic_clock() >= last_send_time_ + kHeartbeatInterval) builder_->flush_batch();
    // A wait for the consumer is no stall.
    const Time now = read_monotonic_clock();
    progress_time_ = has_progress ? now : progress_time_ + (now - send_start_time);
  }

  void reset_progress() {
    position_ = 0;
    progress_time_ = read_monotonic_clock();
  }

  std::optional<uint64_t> find_live_step(Duration timeout) const {
    if (!live_feed_->wait_for_start(timeout)) return std::nullopt;
    return live_feed_->find_first_step(builder_->get_cursor_clock(), !request_.unordered());
  }

  // Returns at the end of the stream, or if the consumer has fallen behind.
  void follow_live_feed(uint64_t step_number) {
    reset_progress();
    while (!builder_->has_reached_end()) {
      const std::shared_ptr<const FeedStep> step = live_feed_->read_step(step_number, kWaitInterval);
      if (step == nullptr) return;
      add_step(*step, !request_.unordered(), kLiveStallTimeout);
    }
  }

  std::shared_ptr<SharedFeed> acquire_catch_up_feed() {
    auto feed = service_.catch_up_pool_.acquire_feed(builder_->get_cursor_clock(), needs_exact_start_);
    if (feed != nullptr) return feed;
    // The consumer then waits for its turn without a timeout.
    send_first_batch();
    throw StreamError(grpc::RESOURCE_EXHAUSTED,
                      fmt::format("the archiver has its limit of {} readers for streams that are behind",
                                  kMaxCatchUpFeedCount));
  }

  // Returns at the end of the stream, once the live feed has all further transactions, or if the stream needs
  // another feed. It sends in order, so that the live feed repeats none.
  void catch_up() {
    const uint64_t clock = builder_->get_cursor_clock();
    std::shared_ptr<SharedFeed> feed = acquire_catch_up_feed();
    try {
      for (; !feed->wait_for_start(kWaitInterval); feed = acquire_catch_up_feed())
        report_search(feed->get_source().get_search_progress());
      send_first_batch();
      reset_progress();
      std::optional<uint64_t> step_number = feed->find_first_step(clock, /*is_ordered=*/true);
      while (step_number && !builder_->has_reached_end() && !find_live_step(Duration(0))) {
        const std::shared_ptr<const FeedStep> step = feed->read_step(*step_number, kWaitInterval);
        if (step == nullptr) break;
        add_step(*step, /*is_ordered=*/true, kCatchUpStallTimeout);
      }
      needs_exact_start_ = false;
    } catch (const StreamError&) {
      throw;
    } catch (const std::runtime_error&) {
      if (!feed->has_failed() || feed->get_after_clock() == clock) throw;
      // The cause, such as a gap, may be before the cursor.
      needs_exact_start_ = true;
    }
  }

  FeedService& service_;
  grpc::ServerContext& context_;
  const v1::FeedRequest& request_;
  grpc::ServerWriter<v1::FeedBatch>& writer_;
  const ClusterIncarnation incarnation_;
  const TokenCodec token_codec_;
  CallerAccess access_;
  // Those at the start of the stream, which builder_ uses.
  const std::shared_ptr<const Permissions> permissions_;
  std::shared_ptr<SharedFeed> live_feed_;
  std::optional<BatchBuilder> builder_;
  const Time start_time_ = read_monotonic_clock();
  // Time::min() before the first batch.
  Time last_send_time_ = Time::min();
  // The current reader's resolved clock or update count, and when it last brought anything new.
  uint64_t position_ = 0;
  Time progress_time_;
  uint64_t search_progress_ = 0;
  bool needs_exact_start_ = false;
};

FeedService::FeedService(ReplicaClient& client, const Archive& archive, SiteId site, Authorizer& authorizer)
    : archive_(archive), sources_{client, archive_, site}, authorizer_(authorizer), clock_reader_([&client] {
        return client.read_fresh_clock(kStartTimeout);
      }) {}

grpc::Status FeedService::ReadFeed(grpc::ServerContext* context, const v1::FeedRequest* request,
                                   grpc::ServerWriter<v1::FeedBatch>* writer) {
  try {
    Stream(*this, *context, *request, *writer).send_batches();
    return grpc::Status::OK;
  } catch (const StreamError& error) {
    return {error.code, error.what()};
  } catch (const LogGapError& error) {
    return {grpc::OUT_OF_RANGE, error.what()};
  } catch (const DamagedObjectError& error) {
    return {grpc::OUT_OF_RANGE, error.what()};
  } catch (const std::runtime_error& error) {
    return {grpc::UNAVAILABLE, error.what()};
  }
}

std::unique_ptr<StepSource> FeedService::make_catch_up_reader(uint64_t after_clock) {
  // A short backlog takes little memory, but several round trips to the replicas of each shard.
  const bool is_recent = Duration(after_clock) > read_wall_clock() - kMaxRecentCursorAge;
  const size_t thread_count = std::max(ArchiveReader::kMaxRequestCount / catch_up_pool_.get_feed_count(),
                                       is_recent ? kMaxReaderThreadCount : kMinReaderThreadCount);
  const auto get_max_epoch_bytes = [this] { return kMaxLaggingEpochBytes / catch_up_pool_.get_feed_count(); };
  return std::make_unique<ClusterReader>(
      sources_, after_clock,
      ReaderLimits{thread_count, std::min(thread_count, kMaxReaderThreadCount), kMaxLaggingTransactionBytes,
                   get_max_epoch_bytes});
}

std::shared_ptr<SharedFeed> FeedService::acquire_live_feed() {
  // Its destructor waits for calls to nodes, so it runs after the lock is released.
  std::shared_ptr<SharedFeed> failed_feed;
  const std::lock_guard lock(mutex_);
  if (live_feed_ == nullptr || live_feed_->has_failed()) {
    const ReaderLimits limits{kMaxReaderThreadCount, kMaxReaderThreadCount, kMaxLiveUnresolvedBytes,
                              [] { return kMaxLiveEpochBytes; }};
    failed_feed = std::exchange(
        live_feed_,
        std::make_shared<SharedFeed>(std::make_unique<ClusterReader>(sources_, std::nullopt, limits),
                                     std::nullopt, [] { return kMaxLiveStepBytes; }));
  }
  last_use_time_ = read_monotonic_clock();
  return live_feed_;
}

void FeedService::release_idle_feed() {
  if (catch_up_pool_.get_feed_count() == 0) archive_.cache.clear_entries();
  std::shared_ptr<SharedFeed> idle_feed;
  const std::lock_guard lock(mutex_);
  if (live_feed_.use_count() > 1) last_use_time_ = read_monotonic_clock();
  if (read_monotonic_clock() > last_use_time_ + kIdleTimeout) idle_feed = std::exchange(live_feed_, nullptr);
}

}  // namespace tideline::archive
