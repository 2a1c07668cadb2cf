// The three flights of a handshake that authenticate the two nodes and agree on keys.
#pragma once

#include <absl/status/statusor.h>

#include <functional>
#include <memory>
#include <string>

#include "net/link/protection.h"
#include "net/transport.h"

namespace tideline::net {

class KeyExchange {
 public:
  virtual ~KeyExchange() = default;

  // Takes the peer's flight, which is empty at the initiator's start, and returns this node's next flight.
  virtual absl::StatusOr<std::string> exchange_flight(std::string_view input) = 0;
  // Returns a proof that this node wrote the hello with `content`, which the peer passes to
  // check_hello_proof.
  virtual std::string make_hello_proof(std::string_view content) = 0;
  virtual absl::Status check_hello_proof(std::string_view content, std::string_view proof) = 0;
  // After the last flight: checks the peer's identity and returns the protection of one direction. Both nodes
  // must pass the same `context` for a direction, and another for the opposite direction.
  virtual absl::StatusOr<std::unique_ptr<Protection>> make_protection(std::string_view context) = 0;
  // After make_protection: returns when the first certificate of the peer's chain expires, or Time::max().
  virtual Time get_expiry_time(Time now) const = 0;
  // After make_protection: returns the peer's certificates as PEM, or an empty string without TLS.
  virtual std::string get_peer_chain() const = 0;
  // Verifies the result of another exchange's get_peer_chain against the authorities of this one.
  virtual absl::Status verify_peer_chain(std::string_view chain) const = 0;
};

using KeyExchangeFactory = std::function<std::unique_ptr<KeyExchange>(NodeId peer, bool is_initiator)>;

// With `tls`, the exchange is mutual TLS 1.3, and the keys come from its exporter. Otherwise the
// flights are empty, and datagrams have checksums. Fails if the TLS files are unusable for this node.
// `options` must outlive the result.
absl::StatusOr<KeyExchangeFactory> make_key_exchange_factory(const TransportOptions& options,
                                                             const std::optional<TlsFiles>& tls);

}  // namespace tideline::net
