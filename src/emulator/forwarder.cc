#include "emulator/forwarder.h"

#include <pthread.h>
#include <sys/prctl.h>

#include <algorithm>

#include "base/prefetch.h"

namespace tideline::emulator {
namespace {

// Under load, the loop runs once in this period instead of waking for each arrival and delivery. The kernel's
// arrival timestamps keep that out of the delay, so only a delivery can be late, by half a period on average.
constexpr Duration kBatchPeriod{200};
// The longest that arrivals wait in a socket while the loop sleeps until a delivery.
constexpr Duration kMaxUnpolledDuration{1500};
// Bounds the effect of a step of the system clock on arrival timestamps.
constexpr Duration kMaxQueueTime = std::chrono::milliseconds(20);

}  // namespace

void Destination::create_links(const EmulatorOptions& options) {
  const size_t node_count = options.nodes.size();
  for (size_t sender = links.size(); sender < node_count; ++sender)
    links.emplace_back((options.random_seed * node_count + node_index) * node_count + sender);
}

Forwarder::Forwarder(const EmulatorOptions& options, std::vector<net::SocketAddress> listen_addresses,
                     std::vector<Destination> destinations)
    : options_(options),
      poller_(kBatchPeriod),
      listen_addresses_(std::move(listen_addresses)),
      destinations_(std::move(destinations)) {
  apply_rules(options.base_rules);
  thread_ = std::jthread([this](const std::stop_token& stop) { run_loop(stop); });
  pthread_setname_np(thread_.native_handle(), "emulator");
}

Forwarder::~Forwarder() {
  thread_.request_stop();
  poller_.wake_thread();
}

void Forwarder::add_node(const net::SocketAddress& listen_address, std::optional<Destination> destination) {
  const std::lock_guard lock(mutex_);
  listen_addresses_.push_back(listen_address);
  if (destination) destinations_.push_back(*std::move(destination));
  for (Destination& entry : destinations_) entry.create_links(options_);
  poller_.wake_thread();
}

void Forwarder::apply_rules(std::span<const LinkRule> rules) {
  const std::lock_guard lock(mutex_);
  unpolled_duration_ = kMaxUnpolledDuration;
  for (Destination& destination : destinations_) {
    // Datagrams that were sent before the change get the old conditions.
    receive_batches(destination);
    for (size_t sender = 0; sender < destination.links.size(); ++sender) {
      if (sender == destination.node_index) continue;
      const LinkConditions conditions =
          combine_rules(rules, options_.nodes[sender], options_.nodes[destination.node_index]);
      destination.links[sender].set_conditions(conditions);
      unpolled_duration_ = std::min(unpolled_duration_, conditions.delay);
    }
  }
  poller_.wake_thread();
}

void Forwarder::run_loop(const std::stop_token& stop) {
  prctl(PR_SET_TIMERSLACK, 1);
  size_t polled_count = 0;
  for (Time receive_time; !stop.stop_requested();) {
    const Time period_end_time = read_monotonic_clock() + kBatchPeriod;
    std::unique_lock lock(mutex_);
    // Only this thread may change the poller, which it uses without the lock.
    for (; polled_count < destinations_.size(); ++polled_count)
      poller_.add_descriptor(destinations_[polled_count].proxy_socket.get_descriptor());
    Time next_delivery_time = deliver_batches();
    // Arrivals wait in their sockets while none of them can be due before the thread next runs.
    const auto can_ignore_arrivals = [&] {
      return std::max(next_delivery_time, period_end_time) < receive_time + unpolled_duration_;
    };
    bool has_arrivals = false;
    if (!can_ignore_arrivals()) {
      receive_time = read_monotonic_clock();
      for (Destination& destination : destinations_) has_arrivals |= receive_batches(destination);
      next_delivery_time = deliver_batches();
    }
    const bool needs_polling = !can_ignore_arrivals();
    lock.unlock();
    if (!needs_polling) {
      std::this_thread::sleep_until(std::max(next_delivery_time, period_end_time));
    } else if (has_arrivals && poller_.is_busy()) {
      std::this_thread::sleep_until(period_end_time);
    } else {
      poller_.wait_until(next_delivery_time);
    }
  }
}

Time Forwarder::deliver_batches() {
  Time next_delivery_time = Time::max();
  for (Destination& destination : destinations_) {
    if (const Time now = read_monotonic_clock(); destination.next_delivery_time <= now)
      deliver_batches(destination, now);
    next_delivery_time = std::min(next_delivery_time, destination.next_delivery_time);
  }
  return next_delivery_time;
}

bool Forwarder::receive_batches(Destination& destination) {
  return 0 < destination.proxy_socket.receive_batches([&](const net::DatagramBatch& batch,
                                                          Duration queue_time) {
    const auto sender = std::ranges::find(listen_addresses_, batch.address);
    if (sender == listen_addresses_.end()) return;
    const Time arrival_time =
        read_monotonic_clock() - std::clamp(queue_time, Duration::zero(), kMaxQueueTime);
    EmulatedLink& link = destination.links[sender - listen_addresses_.begin()];
    link.add_batch(batch, arrival_time);
    destination.next_delivery_time = std::min(destination.next_delivery_time, link.get_next_delivery_time());
  });
}

void Forwarder::deliver_batches(Destination& destination, Time now) {
  destination.next_delivery_time = Time::max();
  for (EmulatedLink& link : destination.links) {
    while (link.get_next_delivery_time() <= now) due_batches_.push_back(link.take_batch());
    destination.next_delivery_time = std::min(destination.next_delivery_time, link.get_next_delivery_time());
  }
  for (const DelayedBatch& batch : due_batches_) {
    prefetch_bytes(batch.bytes.data(), batch.bytes.size());
    outgoing_batches_.push_back(
        {listen_addresses_[destination.node_index], batch.bytes, batch.datagram_size});
  }
  destination.proxy_socket.send_batches(outgoing_batches_);
  outgoing_batches_.clear();
  due_batches_.clear();
}

}  // namespace tideline::emulator
