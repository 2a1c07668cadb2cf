// Clients that resend their payments until long after a short retention, and the check of their answers. It
// does no I/O, is deterministic, and is not thread-safe.
//
// No payment may apply twice or in part, whatever the clock of its client, and nothing may expire early. The
// history checker cannot judge expired data, so its requests accompany these with kUnexpiringRequestTime.
#pragma once

#include <deque>
#include <optional>
#include <set>
#include <string>

#include "base/random.h"
#include "model/request_time.h"
#include "model/retention_settings.h"
#include "model/transaction.h"

namespace tideline::checker {

constexpr uint64_t kUnexpiringRequestTime = kEndOfRequestTimes - 1;

class RetentionWorkload {
 public:
  struct Options {
    uint64_t seed = 0;
    // Part of every partition and request id.
    std::string run_name = "r";
    // Of request ids and of the history.
    Duration retention = std::chrono::seconds(1);
    // Results then expire after half of it, those of other workloads too.
    bool expires_results = false;
  };
  struct Send {
    size_t index = 0;
    // Its bytes stay valid for the lifetime of the workload.
    Transaction transaction;
  };

  RetentionWorkload(const Topology& topology, Options options);

  // The driver sets it at any time, with a version.
  RetentionPolicy make_policy() const;
  // Returns a new payment, a resend or a scan of a history. `wall_clock` is the true time of day.
  Send make_send(uint64_t wall_clock);
  // Returns a read of payments whose effects have not been checked, or none if all have. The driver repeats
  // it until then, after the last make_send.
  std::optional<Send> make_final_read();
  // Takes a final answer. A send without one has an unknown outcome. `wall_clock` is as in make_send. It is
  // absent if no node's clock has been wrong, so that only stamps can justify an expiry.
  void record_answer(size_t send_index, const Answer& answer, std::optional<uint64_t> wall_clock);

  // Returns the first violation, or an empty string.
  const std::string& get_violation() const { return violation_; }
  uint64_t get_expired_count() const { return expired_count_; }

 private:
  struct Payment {
    std::string id;
    std::string counter_item;
    // Indexes into partitions_.
    size_t payer = 0;
    size_t payee = 0;
    uint64_t declared_time = 0;
    // The times of the sends that may have had an effect.
    std::multiset<uint64_t> effective_send_times;
    // The sends that have reported their own commit.
    int execution_count = 0;
    std::optional<Stamp> stamp;
    // How many sends had been made when the commit was first reported.
    size_t confirmation_position = SIZE_MAX;
  };
  struct SentRequest {
    enum class Kind : uint8_t { kPayment, kStrictScan, kLocalScan, kFinalRead } kind;
    // The index of the payment, the partition or the group.
    size_t subject = 0;
    // Only for a payment.
    uint64_t wall_clock = 0;
  };

  void add_payment(uint64_t wall_clock);
  Transaction make_payment(size_t payment_index) const;
  Send record_send(SentRequest request, Transaction transaction);
  void check_payment(const SentRequest& send, const Answer& answer);
  void check_history(size_t send_index, const Answer& answer);
  void check_group(size_t group, const Answer& answer);
  // True if data of `clock` may have expired for an answer.
  static bool is_older(uint64_t clock, uint64_t duration_us, const Answer& answer) {
    return clock + duration_us < answer.clock;
  }
  // The same for the rows that `payment` has stamped. Their age is also real time, since a shard's clock
  // almost stands still after a corrected jump.
  bool may_have_expired(const Payment& payment, uint64_t stamp_clock, uint64_t duration_us,
                        const Answer& answer) const;
  void require_condition(bool condition, const Payment& payment, std::string_view problem);

  const Options options_;
  const RetentionPolicy policy_;
  Random random_;
  std::vector<std::string> partition_prefixes_;
  // Payments form groups, each with partitions of its own, so that one transaction can read a group.
  std::deque<std::string> partitions_;
  std::deque<Payment> payments_;
  std::vector<SentRequest> sends_;
  // The true time of day of the answer that is being checked.
  std::optional<uint64_t> answer_time_;
  size_t checked_group_count_ = 0;
  uint64_t expired_count_ = 0;
  std::string violation_;
};

}  // namespace tideline::checker
