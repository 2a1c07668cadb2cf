#include "bench/generator/arrival_process.h"

namespace tideline::bench {
namespace {

// A generator that has fallen behind still reads its answers.
constexpr int kMaxReleaseCount = 2048;

}  // namespace

ArrivalProcess::ArrivalProcess(const RunPlan& plan, SiteId site, TrafficSource& source, PaymentClient& client)
    : plan_(plan),
      source_(source),
      client_(client),
      start_time_(plan.get_start_time()),
      fault_interval_(plan.get_fault_interval()),
      end_(plan.get_measured_interval().end),
      is_site_lost_(
          (plan.fault.kind == FaultKind::kSiteLoss || plan.fault.kind == FaultKind::kRebootBesideOutage) &&
          plan.fault.site == site),
      rate_(source.get_site_rate() / plan.generators_per_site),
      next_arrival_s_(source.draw_interval(rate_)) {
  schedule_release();
}

void ArrivalProcess::schedule_release() {
  // The rate may be 0, and then the next arrival is infinitely late. The promise is moved out of this object
  // first, because setting it ends the wait of the destructor.
  if (!(next_arrival_s_ < to_seconds(end_))) return std::promise(std::move(end_promise_)).set_value();
  client_.get_client().schedule_task(start_time_ + get_next_arrival(), [this] { release_due_arrivals(); });
}

void ArrivalProcess::release_due_arrivals() {
  const Duration now = std::min(read_monotonic_clock() - start_time_, end_ - Duration(1));
  for (int count = 0; count < kMaxReleaseCount && get_next_arrival() <= now; ++count) {
    const Duration arrival_time = get_next_arrival();
    const bool is_in_fault = fault_interval_.contains_time(arrival_time);
    const bool is_overloaded = is_in_fault && plan_.fault.kind == FaultKind::kOverload;
    next_arrival_s_ += source_.draw_interval(is_overloaded ? kOverloadFactor * rate_ : rate_);
    if (is_in_fault && is_site_lost_) continue;
    PaymentClient::Request& request = client_.create_request(arrival_time);
    source_.draw_payment(std::chrono::milliseconds(plan_.start_unix_ms) + arrival_time, request.payment);
    client_.send_request(request);
  }
  schedule_release();
}

}  // namespace tideline::bench
