// The receiving half of a session: turns the peer's datagrams into frames and reports.
#pragma once

#include <array>
#include <memory>

#include "net/link/parity.h"
#include "net/link/protection.h"
#include "net/link/receive_history.h"
#include "net/link/receive_stream.h"
#include "net/link/xor_parity.h"

namespace tideline::net {

struct ReceivedDatagram {
  // The peer expects a report about it.
  bool needs_report = false;
  // Null if it had none. Valid until the next datagram.
  const Report* report = nullptr;
};

class SessionReceiver {
 public:
  SessionReceiver(NodeId peer, std::unique_ptr<Protection> protection, PeerStatistics& statistics);

  // Appends the frames that become complete to `frames`. Ignores a duplicate or damaged datagram.
  ReceivedDatagram receive_datagram(std::string_view datagram, Time now, std::vector<IncomingFrame>& frames);
  // Sets the fields that describe what this node has received.
  void fill_report(Report& report, Time now);
  bool has_malformed_stream() const;

 private:
  // Returns false if a record is malformed or cannot be stored.
  bool receive_records(std::string_view payload, ReceivedDatagram& result,
                       std::vector<IncomingFrame>& frames);

  std::unique_ptr<Protection> protection_;
  PeerStatistics& statistics_;
  std::array<ReceiveStream, kLaneCount> streams_;
  ReceiveHistory history_;
  ParityDecoder parity_;
  XorDecoder xor_parity_;
  Report last_report_;
};

}  // namespace tideline::net
