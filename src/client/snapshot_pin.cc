#include "client/snapshot_pin.h"

#include "model/limits.h"
#include "tideline/snapshot.h"

namespace tideline::client {
namespace {

// The pin survives two lost renewals and a failover.
constexpr auto kRenewalInterval = std::chrono::milliseconds(kPinLeaseMs / 4);

void schedule_renewal(const std::shared_ptr<const SnapshotPin>& pin) {
  pin->dispatcher.schedule_task(Clock::now() + kRenewalInterval, [weak_pin = std::weak_ptr(pin)] {
    const std::shared_ptr<const SnapshotPin> live_pin = weak_pin.lock();
    if (!live_pin) return;
    // If the pin is lost, the next page reports it.
    live_pin->submit_read({}, {});
    schedule_renewal(live_pin);
  });
}

}  // namespace

void throw_malformed_page() { throw SnapshotError({.message = "the node returned a malformed page"}); }

std::shared_ptr<const SnapshotPin> SnapshotPin::hold_pin(Dispatcher& dispatcher, const Result& result,
                                                         std::optional<std::chrono::milliseconds> timeout) {
  if (!result.is_snapshot()) throw SnapshotError(result);
  v1::Page page;
  if (!page.ParseFromString(result.encoded_page) || page.shard_count() == 0) throw_malformed_page();
  auto pin =
      std::make_shared<const SnapshotPin>(SnapshotPin{dispatcher, result.token, page.shard_count(), timeout});
  schedule_renewal(pin);
  return pin;
}

void SnapshotPin::submit_read(std::string_view page_query, Callbacks callbacks) const {
  const RequestKind kind = page_query.empty() ? RequestKind::kPinRenewal : RequestKind::kPinnedRead;
  Submission submission = dispatcher.make_submission(kind, {.timeout = timeout});
  submission.read_mode = v1::ReadOptions::PINNED;
  submission.token = token;
  submission.page_query = page_query;
  dispatcher.submit_request({}, submission, std::move(callbacks));
}

}  // namespace tideline::client
