#include "bench/operations/operation_cases.h"

#include <fmt/format.h>

#include "bench/workload/account_space.h"
#include "config/units.h"
#include "model/limits.h"

namespace tideline::bench {
namespace {

using client::Transaction;

constexpr size_t kSmallBytes = 100;
constexpr size_t kLargeBytes = size_t{64} << 10;
// An operation's keys and framing.
constexpr size_t kOperationBytes = 50;

std::string make_row_item(uint32_t index) { return fmt::format("row/{:05}", index); }
client::ScanRange make_row_range(uint32_t row_count) {
  return {.start = "row/", .end = "row0", .limit = row_count};
}

void add_value_cases(size_t size, std::vector<OperationCase>& cases) {
  const auto add_case = [&](std::string_view name, auto add_operations) {
    cases.push_back({fmt::format("{}, {}", name, format_byte_count(size)), size, 0, size, add_operations});
  };
  add_case("get",
           [](const Lane& lane, Transaction& transaction) { transaction.get(lane.partition, kValueItem); });
  add_case("put", [size](const Lane& lane, Transaction& transaction) {
    transaction.put(lane.partition, kValueItem, get_filler(size, lane.request_count));
  });
  if (size == kMaxValueBytes) return;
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
  add_case("check equals", [value = client::Value::make_bytes(get_filler(size, 0))](
                               const Lane& lane, Transaction& transaction) {
    transaction.check_equals(lane.partition, kValueItem, value);
  });
  add_case("interactive", nullptr);
  cases.back().call = OperationCase::Call::kInteractive;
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
  add_case("check range", [rows](const Lane& lane, Transaction& transaction) {
    transaction.check_range(lane.partition, make_row_range(rows.size()), rows);
  });
  add_case("gets", [rows](const Lane& lane, Transaction& transaction) {
    for (const client::Row& row : rows) transaction.get(lane.partition, row.item);
  });
  add_case("puts", [rows](const Lane& lane, Transaction& transaction) {
    for (const client::Row& row : rows) transaction.put(lane.partition, row.item, row.value.bytes);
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
  for (const uint32_t row_count : {20, 1000}) add_row_cases(row_count, cases);
  cases.push_back(make_payout_case("transfer, one region", 1, false));
  cases.push_back(make_payout_case("transfer, two regions", 1, true));
  cases.push_back(make_payout_case("payout, 100 accounts", 100, false));
  cases.push_back(make_payout_case("payout, 5000 accounts", 5000, false));
  return cases;
}

}  // namespace tideline::bench
