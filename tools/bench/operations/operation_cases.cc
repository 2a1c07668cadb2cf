#include "bench/operations/operation_cases.h"

#include <fmt/format.h>

#include "bench/workload/account_space.h"
#include "config/units.h"
#include "model/limits.h"

namespace tideline::bench {
namespace {

using client::Transaction;

constexpr std::string_view kValueItem = "value";
constexpr size_t kSmallBytes = 100;
constexpr size_t kLargeBytes = size_t{64} << 10;
// An operation's keys and framing.
constexpr size_t kOperationBytes = 50;

std::string make_row_item(uint32_t index) { return fmt::format("row/{:05}", index); }
client::ScanRange make_row_range(uint32_t row_count, bool is_reverse = false) {
  return {.start = "row/", .end = "row0", .limit = row_count, .is_reverse = is_reverse};
}

client::BodyTask rewrite_value(const Lane& lane, client::InteractiveTransaction& transaction) {
  client::Value value = co_await transaction.get_async(lane.partition, kValueItem);
  ++value.bytes.at(0);
  transaction.put(lane.partition, kValueItem, value.bytes);
}

client::BodyTask rewrite_rows(const Lane& lane, client::InteractiveTransaction& transaction,
                              uint32_t row_count) {
  std::vector<client::Row> rows = co_await transaction.scan_async(lane.partition, make_row_range(row_count));
  for (client::Row& row : rows) {
    ++row.value.bytes.at(0);
    transaction.put(lane.partition, row.item, row.value.bytes);
  }
}

void add_value_cases(size_t size, std::vector<OperationCase>& cases) {
  const auto add_case = [&](std::string_view name, auto add_operations) {
    cases.push_back({fmt::format("{}, {}", name, format_byte_count(size)), size, 0, size, add_operations});
  };
  const auto get_value = [](const Lane& lane, Transaction& transaction) {
    transaction.get(lane.partition, kValueItem);
  };
  const auto put_value = [size](const Lane& lane, Transaction& transaction) {
    transaction.put(lane.partition, kValueItem, get_filler(size, lane.request_count));
  };
  add_case("get", get_value);
  add_case("put", put_value);
  add_case("check equals", [value = client::Value::make_bytes(get_filler(size, 0))](
                               const Lane& lane, Transaction& transaction) {
    transaction.check_equals(lane.partition, kValueItem, value);
  });
  add_case("interactive", nullptr);
  cases.back().call = OperationCase::Call::kInteractive;
  cases.back().run_body = rewrite_value;
  if (size == kMaxValueBytes) {
    add_case("remote get", get_value);
    cases.back().is_remote = true;
    add_case("remote put", put_value);
    cases.back().is_remote = true;
    return;
  }
  add_case("stamped put", [size](const Lane& lane, Transaction& transaction) {
    transaction.put_stamped(lane.partition, kHistoryPrefix, get_filler(size, lane.request_count));
  });
  add_case("append 16 bytes", [](const Lane& lane, Transaction& transaction) {
    transaction.append(lane.partition, kValueItem, get_filler(16, lane.request_count));
  });
  add_case("delete and put in turn", [size](const Lane& lane, Transaction& transaction) {
    lane.request_count % 2 == 0 ? transaction.remove(lane.partition, kValueItem)
                                : transaction.put(lane.partition, kValueItem, get_filler(size, 0));
  });
}

void add_row_cases(uint32_t row_count, std::vector<OperationCase>& cases) {
  const auto add_case = [&](std::string_view name, auto add_operations) {
    cases.push_back({fmt::format("{}, {} rows", name, row_count), 0, row_count,
                     row_count * (kSmallBytes + kOperationBytes), add_operations});
  };
  std::vector<client::Row> rows;
  for (uint32_t index = 0; index < row_count; ++index) {
    rows.push_back({make_row_item(index), client::Value::make_bytes(get_filler(kSmallBytes, index))});
  }
  add_case("scan", [row_count](const Lane& lane, Transaction& transaction) {
    transaction.scan(lane.partition, make_row_range(row_count));
  });
  add_case("reverse scan", [row_count](const Lane& lane, Transaction& transaction) {
    transaction.scan(lane.partition, make_row_range(row_count, true));
  });
  add_case("check range", [rows](const Lane& lane, Transaction& transaction) {
    transaction.check_range(lane.partition, make_row_range(rows.size()), rows);
  });
  add_case("gets", [rows](const Lane& lane, Transaction& transaction) {
    for (const client::Row& row : rows) transaction.get(lane.partition, row.item);
  });
  add_case("puts", [rows](const Lane& lane, Transaction& transaction) {
    for (const client::Row& row : rows) transaction.put(lane.partition, row.item, row.value.bytes);
  });
  add_case("stamped puts", [rows](const Lane& lane, Transaction& transaction) {
    for (const client::Row& row : rows)
      transaction.put_stamped(lane.partition, kHistoryPrefix, row.value.bytes);
  });
  add_case("interactive", nullptr);
  cases.back().call = OperationCase::Call::kInteractive;
  cases.back().run_body = [row_count](const Lane& lane, client::InteractiveTransaction& transaction) {
    return rewrite_rows(lane, transaction, row_count);
  };
}

// Transactions near the limits of the API, and ones whose operations depend on each other.
// `bytes_each` is about how many bytes an operation carries or makes the store visit.
void add_limit_cases(std::vector<OperationCase>& cases) {
  const auto add_case = [&](std::string name, uint32_t row_count, size_t operation_count, size_t bytes_each,
                            auto add_operation) {
    cases.push_back({std::move(name), 0, row_count, operation_count * (bytes_each + kOperationBytes),
                     [=](const Lane& lane, Transaction& transaction) {
                       for (uint32_t index = 0; index < operation_count; ++index)
                         add_operation(lane, transaction, index);
                     }});
  };
  add_case("7 puts of 1MiB", 0, 7, kMaxValueBytes,
           [](const Lane& lane, Transaction& transaction, uint32_t index) {
             transaction.put(lane.partition, make_row_item(index),
                             get_filler(kMaxValueBytes, index * kMaxValueBytes));
           });
  add_case("100 puts of 1KiB keys", 0, 100, 1024,
           [](const Lane& lane, Transaction& transaction, uint32_t index) {
             transaction.put_integer(lane.partition, fmt::format("{:1024}", index), 1);
           });
  add_case("10000 adds to one key", 0, 10'000, 0, [](const Lane& lane, Transaction& transaction, uint32_t) {
    transaction.add(lane.partition, "balance", 1, {.min = 0});
  });
  add_case("1000 appends to one key", 0, 1000, 16,
           [](const Lane& lane, Transaction& transaction, uint32_t index) {
             if (index == 0) transaction.remove(lane.partition, kValueItem);
             transaction.append(lane.partition, kValueItem, get_filler(16, index));
           });
  add_case("last 20 of 10000 rows", 10'000, 1, 10'000 * kSmallBytes,
           [](const Lane& lane, Transaction& transaction, uint32_t) {
             transaction.scan(lane.partition, make_row_range(20, true));
           });
  add_case("1000 puts and scans in turn", 1000, 1000, 20 * kSmallBytes,
           [](const Lane& lane, Transaction& transaction, uint32_t index) {
             const std::string item = make_row_item(index);
             transaction.put(lane.partition, item, get_filler(kSmallBytes, index));
             transaction.scan(lane.partition, {.start = item, .limit = 1});
           });
}

OperationCase make_payout_case(std::string name, uint32_t payee_count, bool is_cross_region) {
  const auto add_operations = [=](const Lane& lane, Transaction& transaction) {
    transaction.add(lane.partition, "balance", -int64_t{payee_count});
    for (uint32_t index = 0; index < payee_count; ++index) {
      transaction.add(fmt::format("{}-{}", is_cross_region ? lane.remote_partition : lane.partition, index),
                      "balance", 1);
    }
  };
  return {std::move(name), 0, 0, (payee_count + 1) * kOperationBytes, add_operations};
}

}  // namespace

Transaction OperationCase::prepare_lane(const Lane& lane) const {
  Transaction transaction;
  transaction.put(lane.partition, kValueItem, get_filler(value_bytes, 0));
  for (uint32_t index = 0; index < row_count; ++index) {
    transaction.put(lane.partition, make_row_item(index), get_filler(kSmallBytes, index));
  }
  return transaction;
}

std::vector<OperationCase> make_operation_cases() {
  std::vector<OperationCase> cases = {
      make_payout_case("add", 0, false),
      {"check exists and absent", 0, 0, 2 * kOperationBytes,
       [](const Lane& lane, Transaction& transaction) {
         transaction.check_exists(lane.partition, kValueItem).check_absent(lane.partition, "absent");
       }},
      {"look-up", 0, 0, kOperationBytes, nullptr, OperationCase::Call::kLookUp},
  };
  for (const size_t size : {kSmallBytes, kLargeBytes, kMaxValueBytes}) add_value_cases(size, cases);
  for (const uint32_t row_count : {20, 1000, 10'000}) add_row_cases(row_count, cases);
  add_limit_cases(cases);
  cases.push_back(make_payout_case("transfer, one region", 1, false));
  cases.push_back(make_payout_case("transfer, two regions", 1, true));
  cases.push_back(make_payout_case("payout, 100 accounts", 100, false));
  cases.push_back(make_payout_case("payout, 5000 accounts", 5000, false));
  cases.push_back(make_payout_case("payout, 19999 remote accounts", 19'999, true));
  return cases;
}

}  // namespace tideline::bench
