// The ticks at which the busy threads of one node iterate.
//
// A transaction crosses threads about ten times. With a timer of its own, each thread would add half a period
// at each crossing. On a common clock, the front end reads its sockets shortly before a tick. At the tick,
// the first worker thread reads the peers' socket, the workers run, and the last thread flushes the frames
// and the log of all. No thread has to wake another, except the log's. journal/decisions/threading.md and
// hand-overs.md have the measurements.
#pragma once

#include <mutex>
#include <optional>

#include "base/time.h"
#include "server/runtime/iteration_pacer.h"

namespace tideline {

// All methods are thread-safe. None reads a clock.
class TickClock {
 public:
  // The period is `min_period` up to about 40% utilization of the workers, and this many times as long from
  // about 80%. An iteration has a fixed cost, which matters more than its delay when CPU time is scarce.
  static constexpr int kMaxPeriodFactor = 4;
  // The fixed cost of a tick matters most to a node with few cores. While its worker threads hardly sleep,
  // the period grows further, until all cores together have this many periods per tick.
  static constexpr int kSaturatedCoreCount = 4;
  // The utilization is measured over at least this long.
  static constexpr Duration kUtilizationWindow = std::chrono::milliseconds(20);

  struct Tick {
    Time time;
    // Later than `time` for all threads but the first, which reads the peers' socket meanwhile.
    Time wakeup_time;
  };

  // What a worker thread has to do after an iteration.
  struct Flush {
    // The thread starts the log's sync and sends the frames, for all workers.
    bool is_due = false;
    // Another flush is expected by this time, so later log batches should wait for it. It is in the past if
    // the node is lightly loaded.
    Time next_deadline;
  };

  // The workers' utilization is relative to `core_count`.
  TickClock(Duration min_period, size_t core_count);

  // Each tick sends a datagram to most peers that share a shard with this node. So beyond five nodes, the
  // shortest period grows with the square root of `node_count`. The longest stays the same.
  void set_node_count(size_t node_count);
  Duration get_period() const;
  // Returns the next time after `now` at which a thread should read its sockets for the workers.
  Time get_next_input_time(Time now);
  // Returns the next tick after `now`. The calling worker thread must iterate at its wakeup_time, and pass
  // its time to finish_iteration.
  Tick join_next_tick(Time now);
  // If the calling worker thread should read the peers' socket before its iteration, returns the time until
  // which the transport's thread may leave that to the workers.
  std::optional<Time> try_start_poll(bool is_in_tick, Time now);
  // Reports a worker thread's iteration from `start` to `end`. `tick` is absent unless it started at a joined
  // tick. `overhead` is the time since the thread's last iteration in which it used a socket or waited for a
  // core.
  Flush finish_iteration(std::optional<Time> tick, Time start, Time end, Duration overhead = {});

 private:
  void advance_to(Time now);
  void update_period(Time now);

  const Duration min_period_;
  const size_t core_count_;

  mutable std::mutex mutex_;
  double min_period_factor_ = 1;
  double saturation_factor_ = 1;
  Duration period_;
  Time current_tick_;
  Time next_tick_;
  // The threads that have joined current_tick_ and not finished, and those that have joined next_tick_.
  size_t running_count_ = 0;
  size_t waiting_count_ = 0;
  // Limits the flushes of iterations outside the ticks.
  IterationPacer flush_pacer_;
  Time last_poll_time_;
  Time window_start_;
  Duration window_busy_time_{0};
  Duration window_overhead_{0};
};

}  // namespace tideline
