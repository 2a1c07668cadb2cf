#include "archive/format/envelope.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <cstring>

#include "config/files.h"
#include "storage/io/checksum.h"
#include "support/temporary_directory.h"

namespace tideline::archive {
namespace {

using testing::HasSubstr;

constexpr EncryptionKey kKey = {1, 2, 3};

std::string repair_checksum(std::string object) {
  const uint64_t checksum = extend_crc64(0, std::string_view(object).substr(0, object.size() - 8));
  std::memcpy(&object[object.size() - 8], &checksum, 8);
  return object;
}

std::string get_open_error(const std::string& name, const std::string& object,
                           const std::optional<EncryptionKey>& key) {
  try {
    open_object(name, object, key);
    return "";
  } catch (const std::runtime_error& error) {
    return error.what();
  }
}

TEST(EnvelopeTest, DetectsEveryFlippedByteAndTruncation) {
  for (const std::optional<EncryptionKey>& key : {std::optional(kKey), std::optional<EncryptionKey>()}) {
    const std::string object = seal_object("name", {"cluster", "secret"}, key);
    EXPECT_EQ(open_object("name", object, key).payload, "secret");
    EXPECT_EQ(object.find("secret") == std::string::npos, key.has_value());
    for (size_t offset = 0; offset < object.size(); ++offset) {
      std::string damaged = object;
      damaged[offset] ^= 1;
      EXPECT_THAT(get_open_error("name", damaged, key), HasSubstr("is damaged"));
      EXPECT_THAT(get_open_error("name", object.substr(0, offset), key), HasSubstr("is damaged"));
    }
  }
}

TEST(EnvelopeTest, AuthenticatesTheNameAndTheCluster) {
  const std::string object = seal_object("name-a", {"cluster-a", "secret"}, kKey);
  std::string renamed = object;
  renamed.replace(object.find("name-a"), 6, "name-b");
  EXPECT_THAT(get_open_error("name-b", repair_checksum(renamed), kKey),
              HasSubstr("modified after its encryption"));
  std::string moved = object;
  moved.replace(object.find("cluster-a"), 9, "cluster-b");
  EXPECT_THAT(get_open_error("name-a", repair_checksum(moved), kKey),
              HasSubstr("modified after its encryption"));
}

TEST(EnvelopeTest, RefusesAPlainObjectInAnEncryptedArchive) {
  EXPECT_THAT(get_open_error("name", seal_object("name", {"cluster", "x"}, std::nullopt), kKey),
              HasSubstr("not encrypted"));
}

TEST(EnvelopeTest, NamesAnUnknownFormatVersion) {
  std::string object = seal_object("name", {"cluster", "x"}, std::nullopt);
  object[object.size() - 12] = 9;
  EXPECT_THAT(get_open_error("name", repair_checksum(object), std::nullopt), HasSubstr("format version 9"));
}

TEST(EnvelopeTest, ReadsAKeyFileAsEditorsSaveIt) {
  const TemporaryDirectory directory;
  const Path file = directory.get_path() / "key";
  EncryptionKey expected_key;
  expected_key.fill(0xAA);
  for (const std::string& text : {std::string(64, 'a'), std::string(64, 'A') + "\r\n",
                                  "\xEF\xBB\xBF " + std::string(64, 'a') + "\n\n"}) {
    replace_file(file, text);
    EXPECT_EQ(read_key_file(file), expected_key);
  }
  for (const std::string& text : {std::string(), std::string(62, 'a'), std::string(65, 'a'),
                                  std::string(66, 'a'), std::string(64, 'a') + "z"}) {
    replace_file(file, text);
    EXPECT_THROW(read_key_file(file), std::runtime_error) << text;
  }
}

}  // namespace
}  // namespace tideline::archive
