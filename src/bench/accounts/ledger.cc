#include "bench/accounts/ledger.h"

namespace tideline::bench {
namespace {

constexpr uint64_t kSampledTransactionCount = 20'000;
constexpr uint64_t kMaxTransactionCountWithHotAccounts = 2'000'000;
constexpr size_t kChunkBytes = size_t{1} << 20;
constexpr size_t kMaxPaymentBytes = 64;
constexpr size_t kMaxMessageCount = 10;

}  // namespace

AuditSample::AuditSample(const RunPlan& plan, const AccountSpace& accounts)
    : accounts_(accounts), salt_(plan.get_run_id()) {
  const uint64_t transaction_count = uint64_t{plan.rate} * (plan.warm_up_ms + plan.duration_ms) / 1000;
  // With few accounts, the sample still has about ten of them.
  const uint64_t divisor =
      std::min<uint64_t>(transaction_count / kSampledTransactionCount, plan.account_count / 10);
  max_hash_ = UINT64_MAX / std::max<uint64_t>(divisor, 1);
  has_hot_accounts_ = transaction_count <= kMaxTransactionCountWithHotAccounts;
}

void ErrorList::add_message(std::string message) {
  ++count;
  if (messages.size() < kMaxMessageCount) messages.push_back(std::move(message));
}

void ErrorList::merge_from(const ErrorList& other) {
  for (const std::string& message : other.messages) add_message(message);
  count += other.count - other.messages.size();
}

void Ledger::record_payment(const Payment& payment, const client::Result& result, const AuditSample& sample,
                            uint64_t run_id) {
  if (leg_chunks.empty() || leg_chunks.back().size() + kMaxPaymentBytes > kChunkBytes) {
    leg_chunks.emplace_back().reserve(kChunkBytes);
  }
  const bool is_committed = result.is_committed();
  for (const Leg& leg : payment.legs) {
    append_encoded(leg_chunks.back(), uint64_t{leg.account} * 2 + leg.balance_index,
                   is_committed ? leg.amount : 0);
    if (is_committed && leg.has_history_entry && sample.contains_account(leg.account)) {
      const HistoryEntry entry = make_history_entry(run_id, payment, leg);
      entries.push_back({leg.account, result.stamp, std::string(entry.data(), entry.size())});
    }
  }
  if (!sample.contains_account(payment.account)) return;
  requests.push_back({payment.account, result.request_id, is_committed, {payment.account}});
  if (payment.kind == PaymentKind::kInteractive)
    requests.back().id_accounts.push_back(payment.legs[1].account);
}

void Ledger::visit_legs(absl::FunctionRef<void(const Leg&)> visit) const {
  for (const std::string& chunk : leg_chunks) {
    for (Decoder decoder(chunk); !decoder.is_empty();) {
      uint64_t key = 0;
      int64_t amount = 0;
      if (!decoder.read(key, amount)) throw std::runtime_error("a generator's ledger is malformed");
      visit({.account = static_cast<AccountId>(key / 2),
             .balance_index = static_cast<uint8_t>(key % 2),
             .amount = amount});
    }
  }
}

}  // namespace tideline::bench
