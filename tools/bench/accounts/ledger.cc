#include "bench/accounts/ledger.h"

#include "model/limits.h"

namespace tideline::bench {
namespace {

constexpr uint64_t kSampledTransactionCount = 20'000;
constexpr uint64_t kMaxTransactionCountWithHotAccounts = 2'000'000;
constexpr size_t kChunkBytes = size_t{1} << 20;
constexpr size_t kMaxLegBytes = 2 * kMaxVarintBytes;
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

void Ledger::visit_legs(absl::FunctionRef<void(const Leg&)> visit) const {
  for (const std::string& chunk : leg_chunks) {
    for (Decoder decoder(chunk); !decoder.is_empty();) {
      uint64_t key = 0;
      int64_t amount = 0;
      if (!decoder.read(key, amount)) throw std::runtime_error("a generator's ledger is malformed");
      visit({.account = static_cast<AccountId>(key / kBalanceItems.size()),
             .balance_index = static_cast<uint8_t>(key % kBalanceItems.size()),
             .amount = amount});
    }
  }
}

void LedgerBuilder::append_leg(AccountId account, uint8_t balance_index, int64_t amount) {
  std::vector<std::string>& chunks = ledger_.leg_chunks;
  if (chunks.empty() || chunks.back().size() + kMaxLegBytes > kChunkBytes)
    chunks.emplace_back().reserve(kChunkBytes);
  append_encoded(chunks.back(), account * kBalanceItems.size() + balance_index, amount);
}

void LedgerBuilder::record_payment(const Payment& payment, const client::Result& result) {
  const bool is_committed = result.is_committed();
  for (const Leg& leg : payment.legs) {
    append_leg(leg.account, leg.balance_index, is_committed ? leg.amount : 0);
    if (is_committed && leg.has_history_entry && sample_.contains_account(leg.account))
      record_sampled_commit(payment, leg, result.stamp);
  }
  if (workload_.debit_limit > 0 && payment.has_debit()) {
    const int64_t amount = -payment.legs[0].amount;
    if (is_committed) {
      append_leg(payment.account, kSpentIndex, amount);
    } else if (result.reject_reason == client::RejectReason::kAboveMax && amount <= workload_.debit_limit) {
      ledger_.limit_rejections.push_back({payment.account, amount});
    }
  }
  if (!sample_.contains_account(payment.account)) return;
  if (is_committed && payment.capture != nullptr) open_holds_[payment.request_id] = *payment.capture->hold;
  if (is_committed && payment.hold != nullptr) open_holds_.erase(payment.hold->request_id);
  ledger_.requests.push_back({payment.account,
                              result.request_id,
                              is_committed,
                              {payment.account},
                              static_cast<uint64_t>(payment.request_time.count())});
  if (payment.kind == PaymentKind::kInteractive)
    ledger_.requests.back().id_accounts.push_back(payment.legs[1].account);
}

void LedgerBuilder::record_sampled_commit(const Payment& payment, const Leg& leg, const std::string& stamp) {
  const HistoryEntry entry = make_history_entry(run_id_, payment, leg);
  ledger_.entries.push_back({leg.account, stamp, std::string(entry.data(), entry.size())});
  if (!workload_.has_running_balances && !workload_.has_snapshot_reads()) return;
  BalanceChange change{leg.account, stamp, 0,
                       has_running_balance(workload_, accounts_, payment, leg.account)};
  for (const Leg& other : payment.legs) {
    if (other.account == leg.account && other.balance_index == 0) change.amount += other.amount;
  }
  // A fee account that pays or is paid has two legs with history entries, but changes once.
  const bool is_repeated =
      std::any_of(payment.legs.data(), &leg, [&](const Leg& other) { return other.account == leg.account; });
  if (is_repeated) change.amount = 0;
  ledger_.changes.push_back(std::move(change));
}

void LedgerBuilder::record_snapshot_read(const Payment& read, const client::Result& result, uint64_t clock) {
  for (size_t index = 0; index < result.reads.size(); ++index) {
    const AccountId account = index == 0 ? read.account : read.other_read_accounts[index - 1];
    if (!sample_.contains_account(account)) continue;
    SnapshotRead record{account, clock, read.kind == PaymentKind::kStatement,
                        decode_balance(workload_, result.reads[index].value).value_or(0)};
    for (const client::Row& row : result.reads[index].rows) {
      if (is_entry_of_run(row.value.bytes, run_id_)) record.stamps.push_back(get_stamp(row.item));
    }
    ledger_.snapshot_reads.push_back(std::move(record));
  }
}

Ledger LedgerBuilder::take_ledger() {
  for (const auto& [request_id, hold] : open_holds_)
    ledger_.open_holds.push_back({hold.account, hold.amount, make_hold_item(run_id_, hold)});
  return std::move(ledger_);
}

std::string get_stamp(std::string_view item) {
  const size_t offset = item.size() - std::min(item.size(), kStampSuffixBytes);
  return std::string(item.substr(offset, kStampSuffixBytes - sizeof(uint16_t)));
}

uint64_t get_stamp_clock(std::string_view stamp) {
  uint64_t clock = 0;
  for (const char byte : stamp.substr(0, sizeof clock)) clock = clock << 8 | static_cast<uint8_t>(byte);
  return clock;
}

}  // namespace tideline::bench
