#include "net/certificates.h"

#include <fstream>

#include "net/test_support.h"

namespace tideline::net {
namespace {

namespace fs = std::filesystem;

class CertificatesTest : public testing::Test {
 protected:
  absl::StatusOr<std::vector<fs::path>> create_files(const std::vector<CertificateRequest>& requests) {
    return create_certificates(directory_, requests);
  }

  std::string read_file(const std::string& name) {
    std::ifstream file(directory_ / name);
    return {std::istreambuf_iterator<char>(file), {}};
  }

  const TemporaryDirectory parent_;
  const fs::path directory_ = parent_.get_path() / "tls";
  const CertificateRequest node_{{CertificateRole::kNode, "east-1"}, {"east.example", "127.0.0.1", "::1"}};
  const CertificateRequest admin_{{CertificateRole::kAdmin, "operator"}};
};

TEST_F(CertificatesTest, KeysAreReadableOnlyByOwner) {
  ASSERT_EQ(create_files({node_, admin_}).value().size(), 6);
  for (const char* name : {"ca.key", "node-east-1.key", "admin-operator.key"}) {
    EXPECT_EQ(fs::status(directory_ / name).permissions(), fs::perms::owner_read | fs::perms::owner_write)
        << name;
  }
}

TEST_F(CertificatesTest, AddsCertificatesWithoutChangingFiles) {
  ASSERT_TRUE(create_files({node_}).ok());
  const std::string keys = read_file("ca.key") + read_file("node-east-1.key");
  EXPECT_THAT(create_files({node_, admin_}).value(),
              testing::ElementsAre(directory_ / "admin-operator.crt", directory_ / "admin-operator.key"));
  EXPECT_EQ(read_file("ca.key") + read_file("node-east-1.key"), keys);
  EXPECT_TRUE(create_files({node_, admin_}).value().empty());
}

TEST_F(CertificatesTest, ReportsExistingFilesThatDoNotFit) {
  ASSERT_TRUE(create_files({node_, admin_}).ok());
  EXPECT_THAT(create_files({{node_.identity, {"new.example"}}}).status(),
              HasErrorText("lacks the host new.example"));
  fs::remove(directory_ / "admin-operator.crt");
  EXPECT_THAT(create_files({admin_}).status(), HasErrorText("admin-operator.key: File exists"));
  fs::remove(directory_ / "ca.key");
  EXPECT_THAT(create_files({node_}).status(), HasErrorText("ca.key: No such file"));
  fs::remove(directory_ / "ca.crt");
  EXPECT_THAT(create_files({node_}).status(), HasErrorText("another authority signed it"));
}

TEST_F(CertificatesTest, RejectsInvalidRequestBeforeWriting) {
  for (const std::string name : {"", "a/b", "a,URI:b"}) {
    EXPECT_THAT(create_files({node_, {{CertificateRole::kClient, name}}}).status(),
                HasErrorText("client name"));
  }
  EXPECT_THAT(create_files({{node_.identity, {"a,DNS:b"}}}).status(), HasErrorText("is not a host name"));
  EXPECT_THAT(create_certificates(directory_, {}, 0).status(), HasErrorText("validity is 0 days"));
  EXPECT_FALSE(fs::exists(directory_));
}

TEST(CertificateIdentityTest, RequiresExactlyOneIdentity) {
  using Names = std::vector<std::string>;
  EXPECT_EQ(find_certificate_identity(Names{"host.example", "tideline://admin/operator"}),
            (CertificateIdentity{CertificateRole::kAdmin, "operator"}));
  EXPECT_FALSE(find_certificate_identity(Names{"host.example", "tideline://root/a", "tideline://node/"}));
  EXPECT_FALSE(find_certificate_identity(Names{"tideline://client/a", "tideline://admin/a"}));
}

}  // namespace
}  // namespace tideline::net
