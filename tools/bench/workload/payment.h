// One transaction of a workload, and its translation into operations.
#pragma once

#include <absl/container/inlined_vector.h>

#include <array>
#include <memory>

#include "bench/workload/account_space.h"
#include "tideline/interactive.h"
#include "tideline/transaction.h"

namespace tideline::bench {

constexpr uint32_t kStatementEntryCount = 20;

// A change of one balance.
struct Leg {
  AccountId account = 0;
  // An index into kBalanceItems.
  uint8_t balance_index = 0;
  // False for the second leg on one account, because an account gets one history entry.
  bool has_history_entry = true;
  int64_t amount = 0;
};

using RequestId = std::array<char, 16>;

// An amount that one request debits and stores in a row of the payer, and that a later one pays out.
struct Hold {
  AccountId account = 0;
  // That of the request that stores it.
  RequestId request_id{};
  int64_t amount = 0;
};

struct Payment {
  PaymentKind kind = PaymentKind::kRead;
  bool reads_payee_balance = false;
  // The client sends the request again after its final answer.
  bool is_resent = false;
  // It touches an account of a group that some class reads several accounts of.
  bool touches_covered_account = false;
  bool touches_hot_account = false;
  uint8_t history_random_bytes = 0;
  uint32_t class_index = 0;
  // The account of the first operation.
  AccountId account = 0;
  // A read of several accounts: those after `account`.
  std::vector<AccountId> other_read_accounts;
  // The debit, then the payee's credit, then the fee. Empty for a read. A hold has only the debit, and in
  // its capture, that leg has the amount 0.
  absl::InlinedVector<Leg, 3> legs;
  // The shard of `account`, then that of each further leg or account that is read.
  absl::InlinedVector<ShardId, 3> shards;
  RequestId request_id{};
  // When the request was drawn, since the Unix epoch.
  Duration request_time{0};
  // Set if the payment is a hold.
  std::shared_ptr<const Payment> capture;
  // Set in a capture.
  std::shared_ptr<const Hold> hold;

  bool has_debit() const { return !legs.empty() && legs[0].amount < 0; }
  std::string_view get_request_id() const {
    return {request_id.data(), legs.empty() ? 0 : request_id.size()};
  }
};

using HistoryEntry = std::array<char, kHistoryEntryBytes>;

HistoryEntry make_history_entry(uint64_t run_id, const Payment& payment, const Leg& leg);
// Tells the entries of one run from those of other runs on the same cluster.
bool is_entry_of_run(std::string_view entry, uint64_t run_id);

// Returns the common prefix of the items of one run's holds, and the item of one.
std::string make_hold_prefix(uint64_t run_id);
std::string make_hold_item(uint64_t run_id, const Hold& hold);
// True if `payment` stores the resulting balance of `account`, which one of its legs names.
bool has_running_balance(const Workload& workload, const AccountSpace& accounts, const Payment& payment,
                         AccountId account);

// Under a debit limit, a debit is operation 0, the get of the limit is 1, and the add that tests it is this.
constexpr uint32_t kLimitOperationIndex = 2;

class PaymentEncoder {
 public:
  // `workload` and `accounts` must outlive this object.
  PaymentEncoder(const Workload& workload, const AccountSpace& accounts, uint64_t run_id)
      : workload_(workload), accounts_(accounts), run_id_(run_id) {}

  // Replaces the operations of `transaction`. `payment` is not interactive.
  void build_transaction(const Payment& payment, client::Transaction& transaction) const;
  // The body of an interactive payment. Without sufficient funds it writes nothing and clears `has_funds`.
  client::BodyTask run_interactive_body(const Payment& payment, client::InteractiveTransaction& transaction,
                                        bool& has_funds) const;

 private:
  void add_leg(const Payment& payment, const Leg& leg, client::Transaction& transaction) const;
  void put_history_entry(const Payment& payment, const Leg& leg, std::string_view partition,
                         auto& transaction) const;

  const Workload& workload_;
  const AccountSpace& accounts_;
  uint64_t run_id_;
};

}  // namespace tideline::bench
