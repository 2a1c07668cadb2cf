#include "wallet.h"

#include <stdexcept>

namespace wallet {
namespace {

using tideline::client::Transaction;
using tideline::client::Value;

constexpr std::string_view kBalance = "balance";
constexpr std::string_view kHistoryPrefix = "history/";

void require_positive(int64_t amount) {
  if (amount <= 0)
    throw std::invalid_argument("amount is " + std::to_string(amount) + "; it must be positive");
}

std::string get_hold_item(const Payment& hold) { return "hold/" + hold.payee + '\0' + hold.id; }
std::string get_refundable_item(const Payment& payment) {
  return "refundable/" + payment.payee + '\0' + payment.id;
}

// An add does not read the balance, so concurrent payments to one account do not wait for each other.
void credit_account(Transaction& transaction, const std::string& account, int64_t amount,
                    const std::string& memo) {
  require_positive(amount);
  transaction.add(account, kBalance, amount, {.must_exist = true});
  transaction.put_stamped(account, kHistoryPrefix, "+" + std::to_string(amount) + " " + memo);
}

void debit_account(Transaction& transaction, const std::string& account, int64_t amount,
                   const std::string& memo) {
  require_positive(amount);
  transaction.add(account, kBalance, -amount, {.min = 0, .must_exist = true});
  transaction.put_stamped(account, kHistoryPrefix, "-" + std::to_string(amount) + " " + memo);
}

// Returns a transaction that removes `hold`, and is rejected if it has been captured or voided.
Transaction make_hold_removal(const Payment& hold) {
  const std::string item = get_hold_item(hold);
  return Transaction()
      .check_equals(hold.payer, item, Value::make_integer(hold.amount))
      .remove(hold.payer, item);
}

}  // namespace

Result Wallet::open_accounts(const std::string& id, const std::vector<std::string>& accounts) {
  Transaction transaction;
  for (const std::string& account : accounts)
    transaction.check_absent(account, kBalance).put_integer(account, kBalance, 0);
  return execute_write(id, transaction);
}

Result Wallet::deposit_money(const std::string& id, const Credit& credit) {
  Transaction transaction;
  credit_account(transaction, credit.account, credit.amount, "deposit");
  return execute_write(id, transaction);
}

Result Wallet::transfer_money(const Payment& payment, int64_t fee) {
  Transaction transaction;
  debit_account(transaction, payment.payer, payment.amount, "to " + payment.payee);
  credit_account(transaction, payment.payee, payment.amount, "from " + payment.payer);
  if (fee != 0) {
    debit_account(transaction, payment.payer, fee, "fee");
    credit_account(transaction, fee_account_, fee, "from " + payment.payer);
  }
  transaction.put_integer(payment.payer, get_refundable_item(payment), payment.amount);
  return execute_write(payment.id, transaction);
}

Result Wallet::refund_payment(const std::string& id, const Payment& payment, int64_t amount) {
  Transaction transaction;
  debit_account(transaction, payment.payee, amount, "refund to " + payment.payer);
  transaction.add(payment.payer, get_refundable_item(payment), -amount, {.min = 0, .must_exist = true});
  credit_account(transaction, payment.payer, amount, "refund from " + payment.payee);
  return execute_write(id, transaction);
}

Result Wallet::place_hold(const Payment& hold) {
  Transaction transaction;
  debit_account(transaction, hold.payer, hold.amount, "hold for " + hold.payee);
  transaction.put_integer(hold.payer, get_hold_item(hold), hold.amount);
  return execute_write(hold.id, transaction);
}

Result Wallet::capture_hold(const std::string& id, const Payment& hold, int64_t amount) {
  if (amount > hold.amount) throw std::invalid_argument("amount is greater than that of the hold");
  Transaction transaction = make_hold_removal(hold);
  credit_account(transaction, hold.payee, amount, "from " + hold.payer);
  if (amount < hold.amount) credit_account(transaction, hold.payer, hold.amount - amount, "hold released");
  transaction.put_integer(hold.payer, get_refundable_item(hold), amount);
  return execute_write(id, transaction);
}

Result Wallet::void_hold(const std::string& id, const Payment& hold) {
  Transaction transaction = make_hold_removal(hold);
  credit_account(transaction, hold.payer, hold.amount, "hold released");
  return execute_write(id, transaction);
}

Result Wallet::pay_out(const std::string& id, const std::string& payer, const std::vector<Credit>& credits) {
  int64_t total = 0;
  for (const Credit& credit : credits) {
    if (__builtin_add_overflow(total, credit.amount, &total))
      throw std::invalid_argument("the total overflows");
  }
  Transaction transaction;
  debit_account(transaction, payer, total, "payout");
  for (const Credit& credit : credits)
    credit_account(transaction, credit.account, credit.amount, "payout from " + payer);
  return execute_write(id, transaction);
}

int64_t Wallet::get_balance(const std::string& account) {
  return execute_read(Transaction().get(account, kBalance).check_exists(account, kBalance))
      .get_value(0)
      .integer;
}

StatementPage Wallet::get_statement(const std::string& account, uint32_t page_size,
                                    const std::string& cursor) {
  if (page_size == 0) throw std::invalid_argument("page_size is 0; it must be positive");
  // The cursor is the stamp of the last line. New lines sort above it, so they never shift later pages.
  const std::string end = cursor.empty() ? tideline::client::get_prefix_end(kHistoryPrefix)
                                         : std::string(kHistoryPrefix) + cursor;
  const Result result =
      execute_read(Transaction().scan(account, {kHistoryPrefix, end, page_size, /*is_reverse=*/true}));
  StatementPage page;
  for (const tideline::client::Row& row : result.get_rows(0)) {
    page.lines.push_back(row.value.bytes);
    page.next_cursor = row.item.substr(kHistoryPrefix.size());
  }
  if (page.lines.size() < page_size) page.next_cursor.clear();
  return page;
}

Result Wallet::execute_write(const std::string& id, const Transaction& transaction) {
  if (id.empty()) throw std::invalid_argument("id is empty");
  // Each method starts with the account within which its ids are unique.
  return client_.execute(transaction, {.request_id = id,
                                       .id_partition = transaction.get_id_partition(),
                                       .id_scope = tideline::client::IdScope::kPartition});
}

Result Wallet::execute_read(const Transaction& transaction) {
  Result result = client_.execute(transaction);
  if (!result.is_committed()) throw std::runtime_error(result.to_string());
  return result;
}

}  // namespace wallet
