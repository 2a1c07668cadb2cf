#include <google/protobuf/text_format.h>
#include <sys/wait.h>

#include <set>

#include "client/test_support.h"

namespace tideline::client {
namespace {

TEST(TransactionTest, EncodesEveryOperation) {
  const std::vector<Row> rows = {{"a", Value::make_bytes("")}, {"b", Value::make_integer(0)}};
  Transaction transaction;
  transaction.get("p", "i").scan("p", {"a", "z", 5, true}).put("p", "i", "").put_integer("p", "i", INT64_MIN);
  transaction.put_stamped("p", "h/", "x")
      .put_stamped_integer("p", "h/", 2)
      .remove("p", "i")
      .append("p", "i", "y");
  transaction.add("p", "i", -3, {.min = 0, .max = 9, .must_exist = true}).add("p", "i", 4);
  transaction.check_equals("p", "i", Value::make_integer(7)).check_equals("p", "i", Value::make_bytes("v"));
  transaction.check_equals("p", "i", {}).check_exists("p", "i").check_range("p", {}, rows);

  v1::Transaction expected;
  ASSERT_TRUE(google::protobuf::TextFormat::ParseFromString(R"(operations: [
    {kind: GET partition: "p" item: "i"},
    {kind: SCAN partition: "p" item: "a" end_item: "z" limit: 5 reverse: true},
    {kind: PUT partition: "p" item: "i" bytes_value: ""},
    {kind: PUT partition: "p" item: "i" integer_value: -9223372036854775808},
    {kind: STAMPED_PUT partition: "p" item: "h/" bytes_value: "x"},
    {kind: STAMPED_PUT partition: "p" item: "h/" integer_value: 2},
    {kind: DELETE partition: "p" item: "i"},
    {kind: APPEND partition: "p" item: "i" bytes_value: "y"},
    {kind: ADD partition: "p" item: "i" amount: -3 min: 0 max: 9 must_exist: true},
    {kind: ADD partition: "p" item: "i" amount: 4},
    {kind: CHECK_EQUALS partition: "p" item: "i" integer_value: 7},
    {kind: CHECK_EQUALS partition: "p" item: "i" bytes_value: "v"},
    {kind: CHECK_ABSENT partition: "p" item: "i"},
    {kind: CHECK_EXISTS partition: "p" item: "i"},
    {kind: CHECK_RANGE partition: "p"
     expected_entries: [{item: "a" bytes_value: ""}, {item: "b" integer_value: 0}]}])",
                                                            &expected));
  v1::Transaction actual;
  ASSERT_TRUE(actual.ParseFromString(std::string(transaction.get_encoded_operations())));
  EXPECT_EQ(actual.DebugString(), expected.DebugString());
  EXPECT_EQ(transaction.get_operation_count(), 15);
}

TEST(TransactionTest, TracksIdPartitionAndWrites) {
  const std::string partition(300, 'p');
  Transaction transaction;
  EXPECT_EQ(transaction.get_id_partition(), "");
  transaction.extend(Transaction().check_absent(partition, "i"));
  EXPECT_FALSE(transaction.has_writes());
  transaction.extend(make_write());
  EXPECT_TRUE(transaction.has_writes());
  EXPECT_EQ(transaction.get_id_partition(), partition);
  transaction.clear();
  EXPECT_FALSE(transaction.get("q", "i").has_writes());
  EXPECT_EQ(transaction.get_id_partition(), "q");
}

TEST(TransactionTest, PrefixEndCarriesOverMaximumBytes) {
  EXPECT_EQ(get_prefix_end("h/"), "h0");
  EXPECT_EQ(get_prefix_end("a\xFF\xFF"), "b");
  EXPECT_EQ(get_prefix_end("\xFF"), "");
  EXPECT_EQ(get_prefix_end(""), "");
}

TEST(RequestIdTest, GeneratesDistinctVersion7Uuids) {
  std::set<std::string> ids;
  for (int count = 0; count < 1000; ++count) ids.insert(generate_request_id());
  EXPECT_EQ(ids.size(), 1000);
  EXPECT_THAT(format_uuid(*ids.begin()),
              testing::MatchesRegex("[0-9a-f]{8}-[0-9a-f]{4}-7[0-9a-f]{3}-[89ab][0-9a-f]{3}-[0-9a-f]{12}"));
}

TEST(RequestIdTest, ForkedChildDrawsOtherRandomBytes) {
  generate_request_id();
  std::array<int, 2> descriptors{};
  ASSERT_EQ(pipe(descriptors.data()), 0);
  const pid_t child = fork();
  const std::string random_part = generate_request_id().substr(6);
  if (child == 0) _exit(write(descriptors[1], random_part.data(), random_part.size()) < 0 ? 1 : 0);
  std::string child_part(random_part.size(), '\0');
  ASSERT_EQ(read(descriptors[0], child_part.data(), child_part.size()), std::ssize(child_part));
  waitpid(child, nullptr, 0);
  EXPECT_NE(child_part, random_part);
}

}  // namespace
}  // namespace tideline::client
