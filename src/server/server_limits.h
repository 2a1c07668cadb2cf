// The bounds and periods of a node. MemoryPlan lowers the bounds to fit its memory budget.
// tideline.proto states those that a client can observe.
// journal/decisions/threading.md and journal/decisions/admission.md have the measurements behind the
// defaults.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>

#include "base/clock.h"
#include "base/time.h"

namespace tideline {

constexpr size_t kMaxRequestMessageBytes = size_t{16} << 20;
constexpr size_t kMaxSmallRequestBytes = size_t{4} << 10;
constexpr size_t kMaxBatchTransactionCount = 65'536;

// A bound on the sends that await their final answer. Bytes are those of the requests and expected results.
struct InFlightLimit {
  size_t send_count = 0;
  size_t bytes = 0;
  // A further bound on the results alone, as the sizes of earlier results predict them.
  size_t result_bytes = SIZE_MAX;
};

struct ServerLimits {
  // A busy thread starts an iteration at most this often, instead of being woken for each input. See
  // TickClock.
  Duration min_tick_period = std::chrono::microseconds(600);
  // See FrameScheduler. At five sites, a busy node sends to a peer at another site at every tick among 5
  // nodes, and every 7.25 ms among 40.
  Duration frame_spacing = std::chrono::microseconds(250);
  // See delay_stop_while_needed. With drain_timeout, it fits the 30 s that Kubernetes allows by default.
  Duration max_stop_delay = std::chrono::seconds(20);
  // A planned stop waits this long for handovers and answers.
  Duration drain_timeout = std::chrono::seconds(8);
  // See PacketBacklog. The backlogs of all workers share their batches.
  size_t packet_backlog_bytes = size_t{512} << 20;

  // At this limit the node stops reading the stream.
  InFlightLimit stream_in_flight{65'536, size_t{64} << 20};
  // At these limits the node refuses sends as overloaded. The first covers all unary calls together.
  InFlightLimit unary_in_flight{32'768, size_t{256} << 20};
  InFlightLimit node_in_flight{524'288, size_t{512} << 20};
  // Requests of more than kMaxSmallRequestBytes count against this instead of node_in_flight.bytes.
  size_t large_request_bytes = size_t{512} << 20;
  // Two for each possible connection: a stream of transactions and a health watch.
  size_t max_stream_count = 131'072;

  // The node stops reading a stream that has this many bytes of unsent answers.
  size_t stream_pause_bytes = size_t{4} << 20;
  // Beyond these amounts of buffered messages, an answer with large results is replaced by one that asks for
  // a resend.
  size_t stream_buffer_bytes = size_t{128} << 20;
  size_t node_buffer_bytes = size_t{512} << 20;
  // A call is cancelled if its client takes this long to accept one message.
  Duration write_timeout = std::chrono::seconds(30);
  // The clock of write_timeout, and of the timeout after which a stream's reads count as stalled.
  std::function<Time()> read_timeout_clock = read_monotonic_clock;
  // A node starts its workers after this long even if some peers have not answered.
  Duration max_start_delay = std::chrono::seconds(1);
};

}  // namespace tideline
