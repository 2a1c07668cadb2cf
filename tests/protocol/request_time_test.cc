#include "model/request_time.h"

#include <absl/strings/escaping.h>
#include <gtest/gtest.h>

#include "model/transaction.h"

namespace tideline {
namespace {

constexpr uint64_t kTime = uint64_t{0x01A3185C5000} * 1000;

TEST(RequestTimeTest, ReadsEachFormOfAUuidOfVersion7) {
  EXPECT_EQ(parse_uuid_time("01a3185c-5000-7cc3-98c4-dc0c0c07398f"), kTime);
  EXPECT_EQ(parse_uuid_time("01A3185C-5000-7CC3-B8C4-DC0C0C07398F"), kTime);
  EXPECT_EQ(parse_uuid_time("01a3185c50007cc398c4dc0c0c07398f"), kTime);
  EXPECT_EQ(parse_uuid_time(absl::HexStringToBytes("01a3185c50007cc398c4dc0c0c07398f")), kTime);
}

TEST(RequestTimeTest, FindsNoTimeInOtherIds) {
  for (const std::string_view id :
       {"", "order-1", "01a3185c-5000-4cc3-98c4-dc0c0c07398f", "01a3185c-5000-7cc3-c8c4-dc0c0c07398f",
        "01a3185c-5000_7cc3-98c4-dc0c0c07398f", "01a3185g-5000-7cc3-98c4-dc0c0c07398f",
        "f1a3185c-5000-7cc3-98c4-dc0c0c07398f", "00000001-5000-7cc3-98c4-dc0c0c07398f"})
    EXPECT_EQ(parse_uuid_time(id), 0) << id;
}

TEST(RequestTimeTest, DeclaredTimeReplacesThatOfTheId) {
  EXPECT_EQ(get_request_time("01a3185c-5000-7cc3-98c4-dc0c0c07398f", kTime - 1), kTime - 1);
}

TEST(RequestTimeTest, TimeInAnotherUnitIsInvalid) {
  const auto is_valid = [](uint64_t time) {
    return validate_transaction({.request_id = "id",
                                 .operations = {{.kind = OperationKind::kDelete, .partition = "ann"}},
                                 .request_time = time})
        .ok();
  };
  EXPECT_TRUE(is_valid(kTime));
  EXPECT_FALSE(is_valid(kTime / 1000));
  EXPECT_FALSE(is_valid(kTime * 1000));
}

}  // namespace
}  // namespace tideline
