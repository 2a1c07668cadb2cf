// Releases the Poisson arrivals of one generator.
//
// It runs as a task on the client library's thread, so a request stays on one core from its arrival to its
// result. Latency runs from the scheduled arrival, so a late release counts against the store.
#pragma once

#include <future>

#include "bench/generator/payment_client.h"
#include "bench/workload/traffic_source.h"

namespace tideline::bench {

class ArrivalProcess {
 public:
  // Schedules the first arrival. All references must outlive this object.
  ArrivalProcess(const RunPlan& plan, SiteId site, TrafficSource& source, PaymentClient& client);
  // Waits until the last arrival has been released.
  ~ArrivalProcess() { end_future_.wait(); }

 private:
  Duration get_next_arrival() const { return Duration(static_cast<int64_t>(next_arrival_s_ * 1e6)); }
  void schedule_release();
  void release_due_arrivals();

  const RunPlan& plan_;
  TrafficSource& source_;
  PaymentClient& client_;
  const Time start_time_;
  const Interval fault_interval_;
  const Duration end_;
  const bool is_site_lost_;
  const double rate_;
  double next_arrival_s_;
  std::promise<void> end_promise_;
  std::future<void> end_future_ = end_promise_.get_future();
};

}  // namespace tideline::bench
