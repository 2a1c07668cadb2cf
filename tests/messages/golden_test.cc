// Compares the schema and the encoding of every message with golden/, which has one file per subsystem and
// supported cluster version.
#include <absl/strings/escaping.h>
#include <fmt/format.h>
#include <gtest/gtest.h>

#include <boost/core/demangle.hpp>
#include <boost/crc.hpp>
#include <fstream>

#include "config/files.h"
#include "messages/sample_filler.h"
#include "protocol/messages/registry.h"

namespace tideline {
namespace {

constexpr uint64_t kListedSampleCount = 3;
// Enough to reach every conditional field.
constexpr uint64_t kSampleCount = 1000;

template <typename Message>
std::string encode_sample(ClusterVersion version, uint64_t seed) {
  Message message;
  SampleFiller fill(seed);
  fill.set_version(version);
  fill(message);
  std::string bytes = encode(Envelope{Message::kSchema.type, 0, version}, message);

  Envelope envelope;
  Message decoded_message;
  EXPECT_TRUE(decode(bytes, envelope, decoded_message) && encode(envelope, decoded_message) == bytes)
      << "decoding does not reverse the encoding " << absl::BytesToHexString(bytes);
  return bytes;
}

template <typename Message>
std::string describe_message(ClusterVersion version) {
  constexpr MessageSchema kSchema = Message::kSchema;
  if (version < kSchema.min_version) return "";
  std::string text =
      fmt::format("{}\n  type {}, route {}, lane {}, relay {}\n",
                  boost::core::demangle(typeid(Message).name()), kSchema.type, fmt::underlying(kSchema.route),
                  fmt::underlying(kSchema.default_lane), fmt::underlying(kSchema.relay));
  if constexpr (requires { Message::kFieldNames; })
    text += fmt::format("  fields {}\n", Message::kFieldNames);
  boost::crc_32_type checksum;
  for (uint64_t seed = 0; seed < kSampleCount; ++seed) {
    const std::string bytes = encode_sample<Message>(version, seed);
    checksum.process_bytes(bytes.data(), bytes.size());
    if (seed < kListedSampleCount) text += fmt::format("  sample {}\n", absl::BytesToHexString(bytes));
  }
  return text + fmt::format("  CRC-32 of {} samples {:08x}\n", kSampleCount, checksum.checksum());
}

template <typename... Messages>
constexpr size_t count_messages(MessageList<Messages...> /*messages*/) {
  return sizeof...(Messages);
}

class GoldenMessagesTest : public testing::Test {
 protected:
  template <typename... Messages>
  void check_subsystem(std::string_view name, MessageList<Messages...> messages) {
    checked_message_count_ += count_messages(messages);
    for (ClusterVersion version = kOldestClusterVersion; version <= kNewestClusterVersion; ++version) {
      const std::string path = fmt::format("{}/{}.v{}.txt", TIDELINE_GOLDEN_DIRECTORY, name, version);
      const std::string text = (describe_message<Messages>(version) + ...);
      if (secure_getenv("TIDELINE_UPDATE_GOLDEN") != nullptr) std::ofstream(path) << text;
      EXPECT_EQ(read_file(path), text) << path << " differs. Unless a release has cluster version " << version
                                       << ", run: ninja -C build update_golden_messages";
    }
  }

  size_t checked_message_count_ = 0;
};

TEST_F(GoldenMessagesTest, EveryMessageKeepsItsSchemaAndEncoding) {
  check_subsystem("relay", RelayMessages());
  check_subsystem("status", StatusMessages());
  check_subsystem("durability", DurabilityMessages());
  check_subsystem("replication", ReplicationMessages());
  check_subsystem("commit", CommitMessages());
  check_subsystem("snapshot_read", SnapshotReadMessages());
  check_subsystem("restart", RestartMessages());
  check_subsystem("retention", RetentionMessages());
  EXPECT_EQ(checked_message_count_, count_messages(AllMessages())) << "this test omits a subsystem";
}

}  // namespace
}  // namespace tideline
