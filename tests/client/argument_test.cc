// Each argument is taken as the caller meant it, or refused.
#include <cmath>

#include "client/test_support.h"

namespace tideline::client {
namespace {

v1::Transaction decode_transaction(const Transaction& transaction) {
  v1::Transaction message;
  EXPECT_TRUE(message.ParseFromString(std::string(transaction.get_encoded_operations())));
  return message;
}

TEST(ArgumentTest, IdPartitionViewSurvivesFurtherOperations) {
  Transaction transaction;
  const std::string_view payer = transaction.get("virginia/alice", "balance").get_id_partition();
  for (int count = 0; count < 100; ++count) transaction.add(payer, "balance", -1);
  transaction.clear();
  transaction.put(payer, payer, payer);
  for (int count = 0; count < 1000; ++count) transaction.add(transaction.get_id_partition(), "balance", -1);
  const v1::Transaction message = decode_transaction(transaction);
  for (const v1::Operation& operation : message.operations())
    ASSERT_EQ(operation.partition(), "virginia/alice");
}

TEST(ArgumentTest, ValueMayPointIntoEncodedOperations) {
  Transaction transaction = make_write();
  for (int index = 1; index < 10; ++index) {
    const std::string expected(transaction.get_encoded_operations());
    transaction.put("alice", "audit", transaction.get_encoded_operations());
    ASSERT_EQ(decode_transaction(transaction).operations(index).bytes_value(), expected);
  }
}

template <typename T>
void expect_refusal(T number) {
  Transaction transaction;
  EXPECT_THROW(transaction.add("p", "i", number), std::invalid_argument);
  EXPECT_THROW(transaction.add("p", "i", 1, {.min = number}), std::invalid_argument);
  EXPECT_THROW(transaction.add("p", "i", 1, {.max = std::optional(number)}), std::invalid_argument);
  EXPECT_THROW(transaction.put_integer("p", "i", number), std::invalid_argument);
  EXPECT_THROW(transaction.put_stamped_integer("p", "i", number), std::invalid_argument);
  EXPECT_THROW(Value::make_integer(number), std::invalid_argument);
  EXPECT_EQ(transaction.get_operation_count(), 0);
  FakeNode node;
  Client client(make_options({node.get_address()}));
  EXPECT_THROW(static_cast<void>(client.transact([&](auto& body) { body.add("p", "i", number); })),
               std::invalid_argument);
  EXPECT_THROW(static_cast<void>(client.transact([&](auto& body) { body.put_integer("p", "i", number); })),
               std::invalid_argument);
}

TEST(ArgumentTest, NumberThatInt64LacksIsRefused) {
  for (const double number : {19.99, 0x1p63, std::nan("")}) expect_refusal(number);
  expect_refusal(uint64_t{1} << 63);
  expect_refusal(Int128{INT64_MIN} - 1);
  EXPECT_THROW(Expression{UINT64_MAX}, std::invalid_argument);
}

TEST(ArgumentTest, OtherNumericTypesKeepTheirValues) {
  EXPECT_EQ(
      Transaction()
          .add("p", "i", 1e6, {.min = Int128{INT64_MIN}, .max = uint64_t{INT64_MAX}})
          .get_encoded_operations(),
      Transaction().add("p", "i", 1'000'000, {.min = INT64_MIN, .max = INT64_MAX}).get_encoded_operations());
}

TEST(ArgumentTest, ScanLimitDoesNotWrap) {
  ScanRange range;
  range.limit = (uint64_t{1} << 32) + 5;
  EXPECT_EQ(decode_transaction(Transaction().scan("p", range)).operations(0).limit(), UINT32_MAX);
}

TEST(ArgumentTest, PortDoesNotWrap) {
  EXPECT_THROW(Client(make_options({"127.0.0.1:65536"})), std::invalid_argument);
}

template <typename Body>
constexpr bool kIsBlockingBody = requires(Client& client, Body body) {
  client.transact(body);
};
static_assert(kIsBlockingBody<TransactionBody> && !kIsBlockingBody<AsyncTransactionBody>);

TEST(OptionalIntegerTest, ComparesLikeAStandardOptional) {
  const auto compare_values = [](const auto& left, const auto& right) {
    return std::array{left == right, left != right};
  };
  const std::array<std::optional<int64_t>, 3> values{std::nullopt, -1, 1};
  for (const auto& left : values) {
    EXPECT_EQ(compare_values(OptionalInteger(left), 1), compare_values(left, 1));
    EXPECT_EQ(compare_values(OptionalInteger(left), std::nullopt), compare_values(left, std::nullopt));
    for (const auto& right : values) {
      const auto expected = compare_values(left, right);
      EXPECT_EQ(compare_values(OptionalInteger(left), OptionalInteger(right)), expected);
      EXPECT_EQ(compare_values(OptionalInteger(left), right), expected);
      EXPECT_EQ(compare_values(left, OptionalInteger(right)), expected);
    }
  }
}

}  // namespace
}  // namespace tideline::client
