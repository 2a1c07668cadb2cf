#include "admin/admin_credentials.h"

#include <grpcpp/grpcpp.h>

#include "admin/cluster_certificates.h"
#include "base/throw_on_error.h"
#include "client/tls_credentials.h"
#include "net/certificates.h"
#include "net/tls_context.h"

namespace tideline {
namespace {

TlsFiles get_admin_files(const std::filesystem::path& tls_directory, const std::string& identity) {
  return get_tls_files(tls_directory, make_admin_identity(identity));
}

client::TlsOptions make_tls_options(const TlsFiles& files, const AccessRules& access) {
  return {files.ca_certificate, files.certificate, files.private_key, "", access.revoked_serials};
}

std::shared_ptr<grpc::ChannelCredentials> load_credentials(const TlsFiles& files, const AccessRules& access) {
  // It also checks the limits of a node, and has more detailed errors.
  throw_on_error(net::load_tls_context(files).status());
  try {
    return client::load_tls_credentials(make_tls_options(files, access));
  } catch (const std::invalid_argument& error) {
    throw std::runtime_error(error.what());
  }
}

}  // namespace

std::optional<client::TlsOptions> find_admin_tls_options(const std::filesystem::path& tls_directory,
                                                         const std::string& identity,
                                                         const AccessRules& access) {
  if (tls_directory.empty()) return std::nullopt;
  return make_tls_options(get_admin_files(tls_directory, identity), access);
}

std::shared_ptr<grpc::ChannelCredentials> make_admin_credentials(const std::filesystem::path& tls_directory,
                                                                 const std::string& identity,
                                                                 const AccessRules& access) {
  if (tls_directory.empty()) return grpc::InsecureChannelCredentials();
  return load_credentials(get_admin_files(tls_directory, identity), access);
}

std::shared_ptr<grpc::ChannelCredentials> make_node_credentials(const std::filesystem::path& tls_directory,
                                                                const std::string& node_name,
                                                                const AccessRules& access) {
  if (tls_directory.empty()) return grpc::InsecureChannelCredentials();
  return load_credentials(get_tls_files(tls_directory, {CertificateRole::kNode, node_name}), access);
}

}  // namespace tideline
