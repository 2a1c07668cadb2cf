// Bounds the CPU time that a node spends on the TLS handshakes of clients that have not authenticated.
#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <mutex>

#include "base/clock.h"
#include "net/openssl_handles.h"

namespace tideline {

// A token bucket of CPU time, which may be overdrawn. All methods are thread-safe.
class HandshakeBudget {
 public:
  // The key exchange and the node's signature, which the client cannot make more expensive.
  static constexpr Duration kFixedCost = std::chrono::milliseconds(1);
  static constexpr Duration kMaxBalance = std::chrono::seconds(1);
  // The balance regains one unit of CPU time in this many units of real time.
  static constexpr int kRefillDivisor = 4;
  // Beyond this debt, even the connections that were admitted get no certificate decoded.
  static constexpr Duration kMaxDebt = std::chrono::milliseconds(500);

  explicit HandshakeBudget(std::function<Time()> read_clock = read_monotonic_clock)
      : read_clock_(std::move(read_clock)) {}

  Duration get_balance() const;
  // A negative `cost` is a refund.
  void add_cost(Duration cost);

 private:
  const std::function<Time()> read_clock_;
  mutable std::mutex mutex_;
  // When the balance reaches kMaxBalance.
  Time full_time_;
};

struct HandshakeResult {
  // Set once the client has proved that it owns a valid certificate.
  std::atomic<bool> is_authenticated = false;
  // From that certificate to the authority. Requires is_authenticated.
  net::OpenSslHandle<STACK_OF(X509)> chain;
};

// Calls `create_connection`, and charges the handshake of the TLS connection that it creates on this thread
// to `budget`. The charge is refunded once the client is authenticated. Returns null if the connection has no
// TLS.
std::shared_ptr<const HandshakeResult> meter_handshake(const std::shared_ptr<HandshakeBudget>& budget,
                                                       const std::function<void()>& create_connection);

}  // namespace tideline
