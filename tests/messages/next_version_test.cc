// An artificial next cluster version, which adds a field to a nested struct, and a message.
#include <gtest/gtest.h>

#include "protocol/messages/registry.h"

namespace tideline {
namespace {

constexpr ClusterVersion kNextVersion = kVersion5 + 1;

struct OldQuery {
  static constexpr MessageSchema kSchema{200, Route::kLeader, Lane::kControl, Relay::kNever, kVersion5};

  std::vector<uint64_t> keys;
  std::string_view label;
  TIDELINE_FIELDS(keys, label)
};

struct WeightedKey {
  uint64_t key = 0;
  uint32_t weight = 1;
  void visit_fields(auto& visit) {
    visit(key);
    if (visit.has_version(kNextVersion)) visit(weight);
  }
};

struct NewQuery {
  static constexpr MessageSchema kSchema = OldQuery::kSchema;

  std::vector<WeightedKey> keys;
  std::string_view label;
  TIDELINE_FIELDS(keys, label)
};

struct NewNotice {
  static constexpr MessageSchema kSchema{201, Route::kLeader, Lane::kControl, Relay::kNever, kNextVersion};

  uint64_t sequence = 0;
  TIDELINE_FIELDS(sequence)
};

static_assert(has_unique_types(MessageList<NewQuery, NewNotice>()));
static_assert(!has_unique_types(MessageList<NewQuery, NewNotice, OldQuery>()));

template <typename Message>
std::string encode_message(ClusterVersion version, const Message& message) {
  return encode(Envelope{Message::kSchema.type, 0, version}, message);
}

template <typename Message>
bool decode_message(std::string_view bytes, Message& result) {
  Decoder decoder(bytes);
  Envelope envelope;
  return decoder.read(envelope) && dispatch_message<MessageList<Message>>(envelope, decoder.get_remainder(),
                                                                          [&](const Message& message) {
                                                                            result = message;
                                                                            return true;
                                                                          });
}

TEST(NextVersionTest, NewReleaseWritesTheOldBytesAtTheOldVersion) {
  EXPECT_EQ(encode_message(kVersion5, NewQuery{{{7, 30}, {8, 40}}, "label"}),
            encode_message(kVersion5, OldQuery{{7, 8}, "label"}));
}

TEST(NextVersionTest, AddedFieldHasItsDefaultInAMessageOfTheOldVersion) {
  const std::string bytes = encode_message(kVersion5, OldQuery{{7, 8}, "label"});
  NewQuery query;
  ASSERT_TRUE(decode_message(bytes, query));
  EXPECT_EQ(query.keys.at(1).key, 8);
  EXPECT_EQ(query.keys.at(1).weight, 1);
  EXPECT_EQ(query.label, "label");
}

TEST(NextVersionTest, AddedFieldArrivesAtTheNextVersion) {
  const std::string bytes = encode_message(kNextVersion, NewQuery{{{7, 30}}, "label"});
  NewQuery query;
  ASSERT_TRUE(decode_message(bytes, query));
  EXPECT_EQ(query.keys.at(0).weight, 30);
  EXPECT_TRUE(bytes.ends_with(encode(query))) << "plain encode must use the newest version";
}

TEST(NextVersionTest, AddedMessageIsMalformedAtTheOldVersion) {
  NewNotice notice;
  EXPECT_FALSE(decode_message(encode_message(kVersion5, NewNotice{3}), notice));
  EXPECT_TRUE(decode_message(encode_message(kNextVersion, NewNotice{3}), notice));
  EXPECT_EQ(notice.sequence, 3);
}

}  // namespace
}  // namespace tideline
