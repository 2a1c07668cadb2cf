// A wallet service on Tideline. Each account is one partition, with these items:
//
//   balance                   the money that the account can spend, in cents
//   history/STAMP             one line of its statement
//   hold/MERCHANT\0ID         money set aside for a merchant
//   refundable/PAYEE\0ID      the part of a payment that has not been refunded
//
// Each method is one transaction under a request id that the caller chooses, unique within the account that
// pays (for a deposit, the one that is credited). After an unknown outcome or a crash, repeating the call
// with the same id and account is safe. An amount that is not positive throws std::invalid_argument.
#pragma once

#include <tideline/client.h>

#include <string>
#include <vector>

namespace wallet {

using tideline::client::Result;

struct Payment {
  std::string id;
  std::string payer;
  std::string payee;
  int64_t amount = 0;
};

struct Credit {
  std::string account;
  int64_t amount = 0;
};

struct StatementPage {
  // Newest first.
  std::vector<std::string> lines;
  // Continues the statement. It is empty after the last page.
  std::string next_cursor;
};

class Wallet {
 public:
  Wallet(tideline::client::Client& client, std::string fee_account)
      : client_(client), fee_account_(std::move(fee_account)) {}

  // Rejected if one of the accounts exists.
  Result open_accounts(const std::string& id, const std::vector<std::string>& accounts);
  Result deposit_money(const std::string& id, const Credit& credit);
  // The payer also pays `fee`, which may be 0. Rejected if it lacks funds or the payee does not exist.
  Result transfer_money(const Payment& payment, int64_t fee);
  // Rejected if the refunds of `payment` would exceed what was paid, or if the payee lacks funds.
  Result refund_payment(const std::string& id, const Payment& payment, int64_t amount);

  // Sets the amount aside. Exactly one capture or void of the hold can commit.
  Result place_hold(const Payment& hold);
  // Pays `amount`, at most that of the hold, and releases the remainder. refund_payment accepts the hold.
  Result capture_hold(const std::string& id, const Payment& hold, int64_t amount);
  Result void_hold(const std::string& id, const Payment& hold);

  // Credits all accounts or none.
  Result pay_out(const std::string& id, const std::string& payer, const std::vector<Credit>& credits);

  // These throw std::runtime_error unless the read commits.
  int64_t get_balance(const std::string& account);
  StatementPage get_statement(const std::string& account, uint32_t page_size, const std::string& cursor = "");

 private:
  Result execute_write(const std::string& id, const tideline::client::Transaction& transaction);
  Result execute_read(const tideline::client::Transaction& transaction);

  tideline::client::Client& client_;
  const std::string fee_account_;
};

}  // namespace wallet
