#include "server/frontend/handshake_budget.h"

#include <openssl/ssl.h>

#include <algorithm>
#include <optional>
#include <utility>

#include "base/check.h"
#include "base/cpu_time.h"

namespace tideline {
namespace {

// Belongs to one TLS connection. gRPC has no hooks for a handshake, so it uses those of OpenSSL.
class HandshakeMeter {
 public:
  explicit HandshakeMeter(std::shared_ptr<HandshakeBudget> budget) : budget_(std::move(budget)) {
    add_cost(HandshakeBudget::kFixedCost);
  }

  std::shared_ptr<const HandshakeResult> get_result() const { return result_; }

  static void observe_message(int is_outgoing, int /*version*/, int content_type, const void* bytes,
                              size_t size, SSL* connection, void* argument) {
    auto& meter = *static_cast<HandshakeMeter*>(argument);
    meter.finish_measurement();
    if (is_outgoing != 0) return;
    if (meter.budget_->get_balance() < -HandshakeBudget::kMaxDebt) SSL_set_max_cert_list(connection, 0);
    if (content_type != SSL3_RT_HANDSHAKE || size == 0) return;
    const uint8_t message_type = *static_cast<const uint8_t*>(bytes);
    if (message_type == SSL3_MT_CERTIFICATE) {
      meter.start_measurement(connection);
    } else if (message_type == SSL3_MT_FINISHED) {
      // OpenSSL reads this message only after it has verified the client's chain and signature.
      meter.add_cost(-meter.cost_);
      meter.result_->chain.reset(X509_chain_up_ref(SSL_get0_verified_chain(connection)));
      meter.result_->is_authenticated = true;
      SSL_set_msg_callback(connection, nullptr);
      BIO_set_callback_ex(SSL_get_rbio(connection), nullptr);
    }
  }

 private:
  // The client chooses the keys, whose decoding varies widely in cost. After that, OpenSSL sends an alert,
  // takes the next message or reads more input, on the same thread and before it returns to gRPC.
  void start_measurement(SSL* connection) {
    BIO* const input = SSL_get_rbio(connection);
    BIO_set_callback_arg(input, reinterpret_cast<char*>(this));
    BIO_set_callback_ex(
        input,
        [](BIO* source, int operation, const char* /*bytes*/, size_t /*size*/, int /*integer*/,
           long /*number*/, int result, size_t* /*count*/) -> long {
          if (operation == BIO_CB_READ)
            reinterpret_cast<HandshakeMeter*>(BIO_get_callback_arg(source))->finish_measurement();
          return result;
        });
    start_cpu_time_ = read_thread_cpu_time();
  }

  void finish_measurement() {
    if (const std::optional<Duration> start_time = std::exchange(start_cpu_time_, std::nullopt))
      add_cost(read_thread_cpu_time() - *start_time);
  }

  void add_cost(Duration cost) {
    cost_ += cost;
    budget_->add_cost(cost);
  }

  const std::shared_ptr<HandshakeBudget> budget_;
  const std::shared_ptr<HandshakeResult> result_ = std::make_shared<HandshakeResult>();
  Duration cost_{0};
  std::optional<Duration> start_cpu_time_;
};

struct MeterRequest {
  std::shared_ptr<HandshakeBudget> budget;
  std::shared_ptr<const HandshakeResult> result;
};

// Null outside meter_handshake.
thread_local MeterRequest* current_request = nullptr;

void register_meters() {
  const auto create_meter = [](void* parent, void* /*value*/, CRYPTO_EX_DATA* data, int index,
                               long /*number*/, void* /*pointer*/) {
    if (current_request == nullptr) return;
    auto* const meter = new HandshakeMeter(current_request->budget);
    current_request->result = meter->get_result();
    TIDELINE_CHECK(CRYPTO_set_ex_data(data, index, meter) == 1);
    SSL_set_msg_callback(static_cast<SSL*>(parent), HandshakeMeter::observe_message);
    SSL_set_msg_callback_arg(static_cast<SSL*>(parent), meter);
  };
  const auto delete_meter = [](void* /*parent*/, void* value, CRYPTO_EX_DATA* /*data*/, int /*index*/,
                               long /*number*/,
                               void* /*pointer*/) { delete static_cast<HandshakeMeter*>(value); };
  TIDELINE_CHECK(SSL_get_ex_new_index(0, nullptr, create_meter, nullptr, delete_meter) >= 0);
}

}  // namespace

Duration HandshakeBudget::get_balance() const {
  const std::lock_guard lock(mutex_);
  return kMaxBalance - std::max(full_time_ - read_clock_(), Duration(0)) / kRefillDivisor;
}

void HandshakeBudget::add_cost(Duration cost) {
  const std::lock_guard lock(mutex_);
  full_time_ = std::max(full_time_, read_clock_()) + kRefillDivisor * cost;
}

std::shared_ptr<const HandshakeResult> meter_handshake(const std::shared_ptr<HandshakeBudget>& budget,
                                                       const std::function<void()>& create_connection) {
  static std::once_flag registration_flag;
  std::call_once(registration_flag, register_meters);
  MeterRequest request{budget, nullptr};
  current_request = &request;
  create_connection();
  current_request = nullptr;
  return request.result;
}

}  // namespace tideline
