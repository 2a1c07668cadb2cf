// The expiry and the size of certificate chains, with an intermediate authority.
#include <openssl/pem.h>

#include "base/check.h"
#include "net/serial_numbers.h"
#include "net/tls_context.h"
#include "server/test_client.h"

namespace tideline {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;
using net::OpenSslHandle;

OpenSslHandle<X509> read_certificate(const fs::path& file) {
  return OpenSslHandle<X509>(sk_X509_shift(net::parse_pem_certificates(read_file(file)).get()));
}

// Returns `certificate` as PEM, signed with ca.key of `issuer_directory`, and valid for `validity` from now.
std::string sign_certificate(const OpenSslHandle<X509>& certificate, const fs::path& issuer_directory,
                             std::chrono::seconds validity) {
  const OpenSslHandle<BIO> key_file(BIO_new_file((issuer_directory / "ca.key").c_str(), "r"));
  const OpenSslHandle<EVP_PKEY> key(PEM_read_bio_PrivateKey(key_file.get(), nullptr, nullptr, nullptr));
  const OpenSslHandle<BIO> text(BIO_new(BIO_s_mem()));
  TIDELINE_CHECK(X509_gmtime_adj(X509_getm_notAfter(certificate.get()), validity.count()) &&
                 X509_sign(certificate.get(), key.get(), EVP_sha256()) &&
                 PEM_write_bio_X509(text.get(), certificate.get()));
  return net::take_bio_content(text.get());
}

// Turns the cluster's authority into an intermediate one that expires in 10 days, under a new root.
class CertificateChainTest : public testing::Test {
 protected:
  CertificateChainTest() {
    TIDELINE_CHECK(create_certificates(root_directory_, {}).ok());
    const OpenSslHandle<X509> root = read_certificate(root_directory_ / "ca.crt");
    X509_NAME* const name = X509_get_subject_name(root.get());
    X509_NAME_add_entry_by_txt(name, "O", MBSTRING_ASC, reinterpret_cast<const unsigned char*>("root"), -1,
                               -1, 0);
    X509_set_issuer_name(root.get(), name);
    X509_set_issuer_name(intermediate_.get(), name);
    BASIC_CONSTRAINTS unlimited_path{.ca = 0xFF};
    X509_add1_ext_i2d(root.get(), NID_basic_constraints, &unlimited_path, /*crit=*/1, X509V3_ADD_REPLACE);
    for (const fs::path& file : std::vector<fs::path>(fs::directory_iterator(directory_), {})) {
      if (file.extension() == ".crt")
        replace_file(file, read_file(file) + sign_certificate(intermediate_, root_directory_, 240h));
    }
    replace_file(directory_ / "ca.crt", sign_certificate(root, root_directory_, 2400h));
  }

  void replace_client_chain(std::chrono::seconds leaf_validity,
                            std::chrono::seconds intermediate_validity) const {
    replace_file(client_file_, sign_certificate(read_certificate(client_file_), directory_, leaf_validity) +
                                   sign_certificate(intermediate_, root_directory_, intermediate_validity));
  }

  grpc::StatusCode try_describe(const std::shared_ptr<grpc::Channel>& channel) const {
    v1::ClusterDescription description;
    return v1::Tideline::NewStub(channel)->Describe(make_context().get(), {}, &description).error_code();
  }

  TestCluster cluster_{{.use_tls = true}};
  const fs::path directory_ = cluster_.get_config().tls_directory;
  const fs::path root_directory_ = directory_ / "root";
  const fs::path client_file_ = directory_ / "client-test.crt";
  const OpenSslHandle<X509> intermediate_ = read_certificate(directory_ / "ca.crt");
};

TEST_F(CertificateChainTest, StatusHasTheFirstExpiryOnThePathToTheAuthority) {
  const fs::path other_directory = directory_ / "other";
  ASSERT_TRUE(create_certificates(other_directory, {}).ok());
  const OpenSslHandle<X509> other_authority = read_certificate(other_directory / "ca.crt");
  X509_NAME* const name = X509_get_subject_name(other_authority.get());
  X509_NAME_add_entry_by_txt(name, "O", MBSTRING_ASC, reinterpret_cast<const unsigned char*>("old"), -1, -1,
                             0);
  const std::string expired_authority = sign_certificate(other_authority, other_directory, -1h);
  replace_file(directory_ / "ca.crt", expired_authority + read_file(directory_ / "ca.crt"));
  cluster_.start_node(0);
  EXPECT_NEAR(cluster_.get_status(0).certificate_remaining_seconds(), std::chrono::seconds(240h).count(),
              3600);

  replace_file(other_directory / "ca.crt", expired_authority);
  EXPECT_THAT(std::string(create_certificates(other_directory, {}).status().message()),
              testing::HasSubstr("has expired"));
}

TEST_F(CertificateChainTest, RefusesAClientChainOverTheSizeLimit) {
  cluster_.start_node(0);
  EXPECT_EQ(try_describe(cluster_.connect_to_node(0, CertificateRole::kClient)), grpc::StatusCode::OK);
  std::string chain = read_file(client_file_);
  while (chain.size() < 2 * net::kMaxChainBytes) chain += read_file(directory_ / "ca.crt");
  replace_file(client_file_, chain);
  EXPECT_EQ(try_describe(cluster_.connect_to_node(0, CertificateRole::kClient)),
            grpc::StatusCode::UNAVAILABLE);
}

TEST_F(CertificateChainTest, SerialWithoutIssuerSparesTheNodesOwnAuthority) {
  const OpenSslHandle<X509> client = read_certificate(client_file_);
  X509_set_serialNumber(client.get(), X509_get_serialNumber(intermediate_.get()));
  replace_file(client_file_, sign_certificate(client, directory_, 1h) +
                                 sign_certificate(intermediate_, root_directory_, 1h));
  cluster_.start_node(0);
  const auto channel = cluster_.connect_to_node(0, CertificateRole::kClient);
  EXPECT_EQ(try_describe(channel), grpc::StatusCode::OK);
  const AccessRules rules{.revoked_serials = {net::format_serial_number(client.get())}};
  ASSERT_TRUE(cluster_.get_server(0).reload_access(rules).ok());
  EXPECT_EQ(try_describe(channel), grpc::StatusCode::UNAUTHENTICATED);
  EXPECT_EQ(try_describe(cluster_.connect_to_node(0, CertificateRole::kAdmin)), grpc::StatusCode::OK);
}

TEST_F(CertificateChainTest, SerialWithIssuerRevokesOnlyTheCertificateOfThatIssuer) {
  cluster_.start_node(0);
  const auto channel = cluster_.connect_to_node(0, CertificateRole::kClient);
  const OpenSslHandle<X509> client = read_certificate(client_file_);
  const auto try_with_revocation = [&](const std::string& entry) {
    EXPECT_TRUE(cluster_.get_server(0).reload_access({.revoked_serials = {entry}}).ok());
    return try_describe(channel);
  };
  EXPECT_EQ(try_with_revocation("AB/" + net::format_serial_number(client.get())), grpc::StatusCode::OK);
  EXPECT_EQ(try_with_revocation(net::format_issuer_and_serial(client.get())),
            grpc::StatusCode::UNAUTHENTICATED);
}

TEST_F(CertificateChainTest, SerialWithoutIssuerRevokesAnotherIntermediateAuthority) {
  ASN1_INTEGER_set(X509_get_serialNumber(intermediate_.get()), 0x1000);
  replace_client_chain(1h, 1h);
  cluster_.start_node(0);
  ASSERT_TRUE(cluster_.get_server(0).reload_access({.revoked_serials = {"1000"}}).ok());
  EXPECT_EQ(try_describe(cluster_.connect_to_node(0, CertificateRole::kClient)),
            grpc::StatusCode::UNAUTHENTICATED);
}

class ClientExpiryTest : public CertificateChainTest, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(IsIntermediateFirst, ClientExpiryTest, testing::Bool());

TEST_P(ClientExpiryTest, EndsAccessOnOpenConnectionsAndStreams) {
  cluster_.start_all_nodes();
  std::shared_ptr<grpc::Channel> channel;
  std::optional<TestStream> stream;
  // On a busy machine, a certificate can expire before its connection is open.
  for (std::chrono::seconds validity = 2s; channel == nullptr; validity *= 2) {
    ASSERT_LT(validity, kTestTimeout);
    GetParam() ? replace_client_chain(1h, validity) : replace_client_chain(validity, 1h);
    channel = cluster_.connect_to_node(0, CertificateRole::kClient);
    stream.emplace(channel).wait_until_accepted();
    if (try_describe(channel) != grpc::StatusCode::OK) channel.reset();
  }
  EXPECT_EQ(stream->read_until_end().error_message(), "the caller's certificate has expired");
  EXPECT_EQ(try_execute(channel, make_put("a/1", "value")).error_code(), grpc::StatusCode::UNAUTHENTICATED);
  EXPECT_EQ(TestStream(channel).finish_call().error_code(), grpc::StatusCode::UNAUTHENTICATED);
}

}  // namespace
}  // namespace tideline
