#include "bench/workload/payment.h"

#include <fmt/format.h>

#include <cstring>

#include "bench/workload/random.h"

namespace tideline::bench {
namespace {

// The bytes depend only on the request id and the leg, so that a resend and the audit get the same ones.
void randomize_entry_end(const Payment& payment, const Leg& leg, HistoryEntry& entry) {
  std::array<uint64_t, 2> id_words{};
  std::memcpy(id_words.data(), payment.request_id.data(), sizeof(id_words));
  Random random(Random(id_words[0] + (&leg - payment.legs.data()))() ^ id_words[1]);
  for (size_t offset = entry.size() - payment.history_random_bytes; offset < entry.size();
       offset += sizeof(uint64_t)) {
    const uint64_t word = random();
    std::memcpy(&entry[offset], &word, std::min(sizeof(word), entry.size() - offset));
  }
}

}  // namespace

HistoryEntry make_history_entry(uint64_t run_id, const Payment& payment, const Leg& leg) {
  const bool is_first_leg = &leg == &payment.legs.front();
  const AccountId counterparty = payment.legs[is_first_leg && payment.legs.size() > 1 ? 1 : 0].account;
  HistoryEntry entry{};
  char* cursor = entry.data();
  const auto append_fields = [&](const auto&... fields) {
    ((std::memcpy(cursor, &fields, sizeof(fields)), cursor += sizeof(fields)), ...);
  };
  append_fields(run_id, payment.request_id, leg.amount, leg.account, counterparty, payment.class_index,
                payment.kind, leg.balance_index);
  if (payment.history_random_bytes > 0) randomize_entry_end(payment, leg, entry);
  return entry;
}

bool is_entry_of_run(std::string_view entry, uint64_t run_id) {
  return entry.size() >= sizeof(run_id) && std::memcmp(entry.data(), &run_id, sizeof(run_id)) == 0;
}

std::string make_hold_prefix(uint64_t run_id) { return fmt::format("hold/{:016x}/", run_id); }

std::string make_hold_item(uint64_t run_id, const Hold& hold) {
  return make_hold_prefix(run_id).append(hold.request_id.data(), hold.request_id.size());
}

bool has_running_balance(const Workload& workload, const AccountSpace& accounts, const Payment& payment,
                         AccountId account) {
  return workload.has_running_balances && accounts.is_ordinary(account) &&
         std::ranges::any_of(payment.legs,
                             [&](const Leg& leg) { return leg.account == account && leg.amount != 0; });
}

void PaymentEncoder::put_history_entry(const Payment& payment, const Leg& leg, std::string_view partition,
                                       auto& transaction) const {
  const HistoryEntry entry = make_history_entry(run_id_, payment, leg);
  transaction.put_stamped(partition, kHistoryPrefix, {entry.data(), entry.size()});
}

void PaymentEncoder::add_leg(const Payment& payment, const Leg& leg, client::Transaction& transaction) const {
  const PartitionName partition = accounts_.get_partition(leg.account);
  const std::string_view item = kBalanceItems[leg.balance_index];
  if (leg.amount < 0) {
    transaction.add(partition, item, leg.amount, client::AddOptions{.min = 0});
    if (workload_.debit_limit > 0) {
      const client::ReadHandle limit = transaction.read(partition, kBalanceItems[kLimitIndex]);
      transaction.add(partition, kBalanceItems[kSpentIndex], -leg.amount,
                      client::ComputedAddOptions{.max = limit});
    }
    if (payment.capture != nullptr)
      transaction.put_integer(partition, make_hold_item(run_id_, *payment.capture->hold), -leg.amount);
  } else if (leg.amount == 0) {
    const std::string hold_item = make_hold_item(run_id_, *payment.hold);
    transaction.get(partition, hold_item).check_exists(partition, hold_item).remove(partition, hold_item);
  } else if (payment.hold != nullptr && &leg == &payment.legs[1]) {
    // The payee gets the stored amount, less the fee. The request does not contain that amount.
    const int64_t fee = payment.hold->amount - leg.amount;
    transaction.add(partition, item, client::ReadHandle(0) - fee,
                    client::ComputedAddOptions{.must_exist = true});
  } else {
    transaction.add(partition, item, leg.amount, client::AddOptions{.must_exist = true});
  }
  if (leg.has_history_entry) put_history_entry(payment, leg, partition, transaction);
}

void PaymentEncoder::build_transaction(const Payment& payment, client::Transaction& transaction) const {
  transaction.clear();
  if (payment.kind == PaymentKind::kRead) {
    transaction.get(accounts_.get_partition(payment.account), kBalanceItems[0]);
    for (const AccountId account : payment.other_read_accounts)
      transaction.get(accounts_.get_partition(account), kBalanceItems[0]);
  } else if (payment.kind == PaymentKind::kStatement) {
    transaction.scan(
        accounts_.get_partition(payment.account),
        {.start = kHistoryPrefix, .end = kHistoryEnd, .limit = kStatementEntryCount, .is_reverse = true});
  }
  for (const Leg& leg : payment.legs) add_leg(payment, leg, transaction);
  for (const Leg& leg : payment.legs) {
    if (!leg.has_history_entry || !has_running_balance(workload_, accounts_, payment, leg.account)) continue;
    const PartitionName partition = accounts_.get_partition(leg.account);
    const client::ReadHandle balance = transaction.read(partition, kBalanceItems[0]);
    transaction.put_stamped_integer(partition, kRunningBalancePrefix, balance);
  }
  if (payment.reads_payee_balance) {
    transaction.get(accounts_.get_partition(payment.legs[1].account), kBalanceItems[0]);
  }
}

client::BodyTask PaymentEncoder::run_interactive_body(const Payment& payment,
                                                      client::InteractiveTransaction& transaction,
                                                      bool& has_funds) const {
  for (const Leg& leg : payment.legs) {
    transaction.prefetch(accounts_.get_partition(leg.account), kBalanceItems[0]);
  }
  for (const Leg& leg : payment.legs) {
    const PartitionName partition = accounts_.get_partition(leg.account);
    const client::Value value = co_await transaction.get_async(partition, kBalanceItems[0]);
    const int64_t balance = decode_balance(workload_, value).value() + leg.amount;
    has_funds = balance >= 0;
    if (!has_funds) co_return;
    transaction.put(partition, kBalanceItems[0], encode_byte_value(workload_, leg.account, balance));
    put_history_entry(payment, leg, partition, transaction);
  }
}

}  // namespace tideline::bench
