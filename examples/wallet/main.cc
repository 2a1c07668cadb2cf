// Runs each feature of the wallet against a cluster, and prints the outcomes and balances.
//
//   wallet-example HOST:PORT...
//
// The request ids are fixed, so a second run repeats the outcomes and moves no money.
#include <iostream>

#include "wallet.h"

namespace wallet {
namespace {

const std::string kAlice = "virginia/wallet/alice";
const std::string kShop = "oregon/wallet/shop";
const std::string kEmployer = "frankfurt/wallet/employer";
const std::string kFees = "virginia/wallet/fees";
constexpr int kEmployeeCount = 5000;

std::string get_employee_account(int index) { return "wallet/employee-" + std::to_string(index); }

void print_result(std::string_view step, const Result& result) {
  std::cout << step << ": " << result.to_string() << '\n';
  // A service would repeat the call with the same id later.
  if (!result.is_committed() && result.outcome != tideline::client::Outcome::kRejected) {
    throw std::runtime_error("the request is not settled");
  }
}

void run_payments(Wallet& wallet) {
  const Payment order{"order-1", kAlice, kShop, 3000};
  print_result("transfer 3000 with a fee of 30", wallet.transfer_money(order, 30));
  print_result("the same request again", wallet.transfer_money(order, 30));
  print_result("transfer beyond the balance", wallet.transfer_money({"order-2", kAlice, kShop, 50'000}, 0));
  print_result("transfer to an unknown account",
               wallet.transfer_money({"order-3", kAlice, "wallet/nobody", 1}, 0));

  const Payment fuel{"hold-1", kAlice, kShop, 2000};
  print_result("hold 2000", wallet.place_hold(fuel));
  print_result("capture 1500", wallet.capture_hold("capture-1", fuel, 1500));
  print_result("void the captured hold", wallet.void_hold("void-1", fuel));
  const Payment hotel{"hold-2", kAlice, kShop, 4000};
  print_result("hold 4000", wallet.place_hold(hotel));
  print_result("void it", wallet.void_hold("void-2", hotel));

  print_result("refund 2000 of 3000", wallet.refund_payment("refund-1", order, 2000));
  print_result("refund another 2000", wallet.refund_payment("refund-2", order, 2000));
}

void run_payout(Wallet& wallet) {
  std::vector<std::string> accounts;
  std::vector<Credit> credits;
  for (int index = 0; index < kEmployeeCount; ++index) {
    accounts.push_back(get_employee_account(index));
    credits.push_back({accounts.back(), 100});
  }
  print_result("open 5000 accounts", wallet.open_accounts("open-2", accounts));
  print_result("deposit 600000", wallet.deposit_money("deposit-2", {kEmployer, 600'000}));
  print_result("pay 100 to each", wallet.pay_out("payout-1", kEmployer, credits));
}

void print_statement(Wallet& wallet, const std::string& account) {
  StatementPage page;
  do {
    page = wallet.get_statement(account, 3, page.next_cursor);
    std::cout << "statement page of " << account << ":\n";
    for (const std::string& line : page.lines) std::cout << "  " << line << '\n';
  } while (!page.next_cursor.empty());
}

void run_example(std::vector<std::string> endpoints) {
  tideline::client::Client client({.endpoints = std::move(endpoints), .timeout = std::chrono::seconds(60)});
  Wallet wallet(client, kFees);
  print_result("open 4 accounts", wallet.open_accounts("open-1", {kAlice, kShop, kEmployer, kFees}));
  print_result("deposit 10000", wallet.deposit_money("deposit-1", {kAlice, 10'000}));
  run_payments(wallet);
  run_payout(wallet);
  print_statement(wallet, kAlice);
  for (const std::string& account :
       {kAlice, kShop, kFees, kEmployer, get_employee_account(kEmployeeCount - 1)}) {
    std::cout << "balance of " << account << ": " << wallet.get_balance(account) << '\n';
  }
}

}  // namespace
}  // namespace wallet

int main(int argc, char** argv) {
  try {
    if (argc < 2) throw std::invalid_argument("usage: wallet-example HOST:PORT...");
    wallet::run_example({argv + 1, argv + argc});
  } catch (const std::exception& error) {
    std::cerr << "wallet-example: " << error.what() << '\n';
    return 1;
  }
}
