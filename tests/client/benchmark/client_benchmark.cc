// Measures the CPU time of the C++ library alone, against a fake node in another process.
//
//   client_benchmark            runs the fake node until standard input ends, and prints its address
//   client_benchmark ADDRESS    runs every case against that node
#include <cstdio>
#include <iostream>
#include <thread>

#include "client/fake_node.h"
#include "tideline/client.h"

namespace tideline::client {
namespace {

using namespace std::chrono_literals;

struct Case {
  const char* name;
  int rate_per_second;
  std::function<void(Transaction&)> build_transaction;
};

// A get returns as many bytes as its item says, and a scan returns `limit` rows.
Answers answer_send(const v1::Transaction& send, size_t /*send_index*/) {
  v1::Answer answer = make_answer(v1::COMMITTED, true);
  const v1::Operation& operation = send.operations(0);
  if (operation.kind() == v1::Operation::GET) {
    answer.add_results()->mutable_bytes_value()->resize(std::stoul(operation.item()));
  } else if (operation.kind() == v1::Operation::SCAN) {
    v1::Result& result = *answer.add_results();
    while (result.entries_size() < static_cast<int>(operation.limit())) {
      v1::Entry& entry = *result.add_entries();
      entry.mutable_item()->resize(18);
      entry.mutable_bytes_value()->resize(50);
    }
  }
  Answers answers{answer, answer};
  answers[1].set_provisional(false);
  if (!send.request_id().empty()) answers[1].mutable_stamp()->resize(14);
  return answers;
}

void run_case(Client& client, const Case& benchmark_case) {
  const int request_count = 2 * benchmark_case.rate_per_second;
  std::atomic<int> end_count = 0;
  std::atomic<int> commit_count = 0;
  Transaction transaction;
  const std::clock_t start_cpu_time = std::clock();
  const auto start_time = std::chrono::steady_clock::now();
  const auto get_elapsed_seconds = [&] {
    return std::chrono::duration<double>(std::chrono::steady_clock::now() - start_time).count();
  };
  for (int index = 0; index < request_count; std::this_thread::sleep_for(500us)) {
    const double due_count =
        std::min<double>(request_count, get_elapsed_seconds() * benchmark_case.rate_per_second);
    for (; index < due_count; ++index) {
      transaction.clear();
      benchmark_case.build_transaction(transaction);
      client.submit(transaction, {.on_provisional = [](const Result&) {},
                                  .on_final =
                                      [&](const Result& result) {
                                        commit_count += result.is_committed();
                                        ++end_count;
                                      }});
    }
  }
  while (end_count < request_count) std::this_thread::sleep_for(1ms);
  const double cpu_us = 1e6 * static_cast<double>(std::clock() - start_cpu_time) / CLOCKS_PER_SEC;
  std::printf("%-24s %9.0f commits/s %10.2f us CPU each\n", benchmark_case.name,
              commit_count / get_elapsed_seconds(), cpu_us / request_count);
}

void run_cases(const std::string& address) {
  const std::string entry(50, 'x');
  const std::string large_value(1 << 20, 'x');
  const auto build_transfer = [&](Transaction& transaction) {
    transaction.add("virginia/1234567", "balance", -100, {.min = 0})
        .add("oregon/7654321", "balance", 99, {.must_exist = true});
    transaction.add("virginia/fees", "balance", 1)
        .put_stamped("virginia/1234567", "h/", entry)
        .put_stamped("oregon/7654321", "h/", entry);
  };
  const auto build_payout = [](Transaction& transaction) {
    for (int index = 0; index < 5000; ++index)
      transaction.add("oregon/7654321", "balance", index, {.must_exist = true});
  };
  const std::vector<Case> cases = {
      {"transfer", 200'000, build_transfer},
      {"transfer", 50'000, build_transfer},
      {"get 8 bytes", 200'000, [](Transaction& transaction) { transaction.get("virginia/1234567", "8"); }},
      {"scan 1000 rows", 500, [](Transaction& transaction) { transaction.scan("virginia/1234567"); }},
      {"payout 5000 adds", 500, build_payout},
      {"put 1 MiB", 200, [&](Transaction& transaction) { transaction.put("p", "i", large_value); }},
      {"get 1 MiB", 100, [](Transaction& transaction) { transaction.get("p", "1048576"); }}};
  Client client({.endpoints = {address}});
  for (const Case& benchmark_case : cases) run_case(client, benchmark_case);
}

}  // namespace
}  // namespace tideline::client

int main(int argc, char** argv) {
  if (argc > 1) {
    tideline::client::run_cases(argv[1]);
    return 0;
  }
  const tideline::client::FakeNode node(tideline::client::answer_send, false);
  std::cout << node.get_address() << std::endl;
  std::cin.ignore(std::numeric_limits<std::streamsize>::max());
}
