// Stored logs and checkpoints depend on these bytes. A change needs a new kRecordFormatVersion.
#include "protocol/records/epoch_format.h"

#include <absl/strings/escaping.h>
#include <fmt/format.h>
#include <gmock/gmock.h>

#include "protocol/replication/applier.h"

namespace tideline {
namespace {

using ::testing::ElementsAre;

// The first epoch is plain and prepares a debit, and the checkpoint follows it. The second is compressed,
// commits that debit and puts 400 bytes.
constexpr const char* kFirstEpoch =
    "05000000000000000000"
    "2e00030109040246010000000000021f0505616c6963650762616c616e63650901000a06000469642d31000000ac02"
    "0305e307";
constexpr const char* kCheckpoint =
    "050101010100000000"
    "3602e30700012e00030109040246010000000000021f0505616c6963650762616c616e63650901000a06000469"
    "642d31000000ac020000";
constexpr const char* kSecondEpoch =
    "050100c30300"
    "ff200e01010104023c00e807040200000005030201be01a8030700e907030100019d030303626f62046e6f"
    "7465019003780100ff7d50000305e907";

class EpochFormat : public ::testing::Test {
 protected:
  bool apply_payload(const std::string& payload) {
    return state_.apply_epoch(
        {.payload = std::make_shared<const std::string>(payload)},
        [&](const RowKey& key, const Value& value, const RowVersion& /*version*/) {
          rows_.push_back(
              fmt::format("{}/{}: {}, {} bytes", key.partition, key.item, value.integer, value.bytes.size()));
        },
        [] {});
  }
  void apply_second_epoch() {
    ASSERT_TRUE(apply_payload(absl::HexStringToBytes(kSecondEpoch)));
    EXPECT_THAT(rows_, ElementsAre("alice/balance: 95, 0 bytes", "alice/id-1: 0, 11 bytes",
                                   "bob/note: 0, 400 bytes"));
    EXPECT_EQ(state_.get_clock(), 1001U);
    EXPECT_EQ(state_.get_open_record_count(), 0U);
  }

  LogState state_;
  std::vector<std::string> rows_;
};

TEST_F(EpochFormat, ReadsEpochs) {
  ASSERT_TRUE(apply_payload(absl::HexStringToBytes(kFirstEpoch)));
  apply_second_epoch();
}

TEST_F(EpochFormat, ReadsACheckpoint) {
  ASSERT_TRUE(decode_checkpoint({1, absl::HexStringToBytes(kCheckpoint)}, state_));
  apply_second_epoch();
}

TEST_F(EpochFormat, RefusesOtherVersions) {
  for (const uint32_t version : {kRecordFormatVersion - 1, kRecordFormatVersion + 1}) {
    EXPECT_FALSE(apply_payload(encode(version) + absl::HexStringToBytes(kFirstEpoch).substr(1)));
    EXPECT_FALSE(
        decode_checkpoint({1, encode(version) + absl::HexStringToBytes(kCheckpoint).substr(1)}, state_));
  }
}

TEST_F(EpochFormat, HeaderKeepsItsBytes) {
  const Membership membership{.copies = {4, 5, 6},
                              .voters = {{{4, 0x41}, {5, 0x51}, {6, 0x61}}},
                              .old_voters = {{{4, 0x40}, {5, 0x51}, {6, 0x61}}},
                              .leader = {5, 0x51},
                              .placement_version = 7};
  const EpochHeader header{.previous_term = 2,
                           .durable_index = 9,
                           .term_id = 0x33,
                           .common_end = {2, 8},
                           .membership = membership};
  EXPECT_EQ(absl::BytesToHexString(encode(header)),
            "05003302080304050604410440055105510661066105510702090000");
}

TEST_F(EpochFormat, ReadsEveryPackingStep) {
  const std::string payload = absl::HexStringToBytes(
      "0501000001"  // The header, with the first packing number.
      "6207"
      "07"        // A plain record of 2 bytes.
      "350c"      // Template 5, with 12 steps:
      "01410502"  //   "A" and a selector of weight 2
      "000609"    //   counter 9
      "000a01"    //   mark 1
      "000102"    //   2 bytes
      "000700"
      "016e0900"  //   begin, "n" and a decimal number
      "000b05"    //   2 bytes from mark 1
      "000200"
      "000300"  //   a string and a varint
      "000400"  //   a word
      "01420000"
      "000c00"  //   "B", and the end
      "05"
      "030a"
      "7879"
      "ac02"
      "0173"
      "8001"
      "0001000000000000"
      "05"
      "0302"
      "7a7a"
      "07"
      "00"
      "00"
      "0100000000000000");
  EXPECT_EQ(absl::BytesToHexString(std::string(EpochDecoder().decode_epoch(payload).value_or(""))),
            "020707"
            "1341030a7879046e33303078790173800180"
            "0242"
            "0e4103087a7a026e377a7a00000142");
}

}  // namespace
}  // namespace tideline
