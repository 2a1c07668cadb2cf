#include "admin/admin_credentials.h"

#include <grpcpp/grpcpp.h>

#include "base/throw_on_error.h"
#include "config/files.h"
#include "net/certificates.h"
#include "net/tls_context.h"

namespace tideline {
namespace {

TlsFiles get_admin_files(const std::filesystem::path& tls_directory, const std::string& identity) {
  return get_tls_files(tls_directory, {CertificateRole::kAdmin, identity.empty() ? "admin" : identity});
}

std::shared_ptr<grpc::ChannelCredentials> load_credentials(const TlsFiles& files) {
  // gRPC would trust the authorities of the system in place of an empty file.
  throw_on_error(net::load_tls_context(files).status());
  return grpc::SslCredentials(
      {read_file(files.ca_certificate), read_file(files.private_key), read_file(files.certificate)});
}

}  // namespace

std::optional<client::TlsOptions> find_admin_tls_options(const std::filesystem::path& tls_directory,
                                                         const std::string& identity) {
  if (tls_directory.empty()) return std::nullopt;
  const TlsFiles files = get_admin_files(tls_directory, identity);
  return client::TlsOptions{files.ca_certificate, files.certificate, files.private_key};
}

std::shared_ptr<grpc::ChannelCredentials> make_admin_credentials(const std::filesystem::path& tls_directory,
                                                                 const std::string& identity) {
  if (tls_directory.empty()) return grpc::InsecureChannelCredentials();
  return load_credentials(get_admin_files(tls_directory, identity));
}

std::shared_ptr<grpc::ChannelCredentials> make_node_credentials(const std::filesystem::path& tls_directory,
                                                                const std::string& node_name) {
  if (tls_directory.empty()) return grpc::InsecureChannelCredentials();
  return load_credentials(get_tls_files(tls_directory, {CertificateRole::kNode, node_name}));
}

}  // namespace tideline
