// Makes random payments until standard input ends, and then checks that each applied exactly once.
//
//   wallet-traffic PAYMENTS_PER_SECOND CONCURRENCY HOST:PORT...
#include <tideline/client.h>

#include <atomic>
#include <future>
#include <iostream>
#include <random>
#include <thread>

namespace {

using namespace tideline::client;

constexpr int kAccountCount = 1000;
constexpr int64_t kOpeningBalance = 1'000'000'000;

struct Payment {
  std::string id;
  size_t payer_index = 0;
  size_t payee_index = 0;
  int64_t amount = 0;
};

void require_commit(const Result& result) {
  if (!result.is_committed()) throw std::runtime_error(result.to_string());
}

class WalletTraffic {
 public:
  WalletTraffic(std::vector<std::string> endpoints, size_t concurrency)
      : client_({.endpoints = std::move(endpoints),
                 .timeout = std::chrono::minutes(1),
                 .max_pending_requests = concurrency}) {}

  void open_accounts() {
    Transaction transaction;
    for (int index = 0; index < kAccountCount; ++index) {
      accounts_.push_back("virginia/" + run_id_ + "-" + std::to_string(index));
      transaction.check_absent(accounts_.back(), "balance")
          .put_integer(accounts_.back(), "balance", kOpeningBalance);
    }
    require_commit(client_.execute(transaction));
  }

  // Prints the number of confirmed payments every 100 ms. Returns when all payments have ended.
  void make_payments(int rate) {
    const auto input_end =
        std::async(std::launch::async, [] { std::cin.ignore(std::numeric_limits<std::streamsize>::max()); });
    std::jthread sender([this, rate](const std::stop_token& stop_token) { send_payments(rate, stop_token); });
    while (input_end.wait_for(std::chrono::milliseconds(100)) == std::future_status::timeout)
      std::cout << "confirmed " << confirmed_count_ << std::endl;
  }

  void check_balances() {
    if (first_failure_) require_commit(*first_failure_);
    Transaction transaction;
    for (const std::string& account : accounts_) transaction.get(account, "balance");
    const Result result = client_.execute(transaction);
    require_commit(result);
    for (int index = 0; index < kAccountCount; ++index) {
      const int64_t balance = result.get_value(index).integer;
      if (balance == expected_balances_[index]) continue;
      throw std::runtime_error(accounts_[index] + " has the balance " + std::to_string(balance) +
                               ", expected " + std::to_string(expected_balances_[index]));
    }
  }

 private:
  void send_payments(int rate, const std::stop_token& stop_token) {
    std::minstd_rand generator(std::random_device{}());
    const auto start_time = std::chrono::steady_clock::now();
    for (int64_t number = 1; !stop_token.stop_requested(); ++number) {
      std::this_thread::sleep_until(start_time + std::chrono::milliseconds(1000 * number / rate));
      ++pending_count_;
      submit_payment({run_id_ + "-" + std::to_string(number), static_cast<size_t>(number % kAccountCount),
                      generator() % kAccountCount, 1 + number % 97});
    }
    while (pending_count_ > 0) std::this_thread::sleep_for(std::chrono::milliseconds(10));
  }

  // Blocks while `concurrency` payments are pending.
  void submit_payment(const Payment& payment) {
    const std::string& payer = accounts_[payment.payer_index];
    const std::string& payee = accounts_[payment.payee_index];
    Transaction transaction;
    transaction.add(payer, "balance", -payment.amount, {.min = 0})
        .add(payee, "balance", payment.amount, {.must_exist = true})
        .put_stamped(payer, "history/", std::to_string(payment.amount) + " to " + payee);
    client_.submit(transaction,
                   {.on_final = [this, payment](const Result& result) { record_result(payment, result); }},
                   {.request_id = payment.id});
  }

  // Runs on the client's thread.
  void record_result(const Payment& payment, const Result& result) {
    if (result.is_committed()) {
      expected_balances_[payment.payer_index] -= payment.amount;
      expected_balances_[payment.payee_index] += payment.amount;
      ++confirmed_count_;
    } else if (!first_failure_) {
      first_failure_ = result;
    }
    --pending_count_;
  }

  const std::string run_id_ = "cpp-" + std::to_string(std::chrono::system_clock::now().time_since_epoch() /
                                                      std::chrono::milliseconds(1));
  std::vector<std::string> accounts_;
  std::vector<int64_t> expected_balances_ = std::vector<int64_t>(kAccountCount, kOpeningBalance);
  std::optional<Result> first_failure_;
  std::atomic<int64_t> confirmed_count_ = 0;
  std::atomic<int64_t> pending_count_ = 0;
  // Its callbacks use the other members, so it is destroyed first.
  Client client_;
};

}  // namespace

int main(int argc, char** argv) {
  try {
    const int rate = argc > 3 ? std::stoi(argv[1]) : 0;
    const int concurrency = argc > 3 ? std::stoi(argv[2]) : 0;
    if (rate <= 0 || concurrency <= 0)
      throw std::invalid_argument("usage: wallet-traffic PAYMENTS_PER_SECOND CONCURRENCY HOST:PORT...");
    WalletTraffic traffic({argv + 3, argv + argc}, concurrency);
    traffic.open_accounts();
    traffic.make_payments(rate);
    traffic.check_balances();
    std::cout << "each payment applied once\n";
  } catch (const std::exception& error) {
    std::cerr << "wallet-traffic: " << error.what() << '\n';
    return 1;
  }
}
