// Mutual TLS for a gRPC server whose certificates can be replaced while it runs.
#pragma once

#include <grpc/grpc_security.h>
#include <grpcpp/security/server_credentials.h>

#include <mutex>
#include <string>

namespace tideline {

struct PemTexts {
  std::string authorities;
  std::string private_key;
  std::string certificate_chain;
};

// gRPC's C++ interface can only poll files, whatever their contents, so this uses its C interface. One object
// serves one listening address at a time, and must outlive the server.
class ReloadableCredentials final : public grpc::ServerCredentials {
 public:
  explicit ReloadableCredentials(PemTexts texts);

  // Applies to later handshakes. Thread-safe.
  void replace_texts(PemTexts texts);

 private:
  void SetAuthMetadataProcessor(const std::shared_ptr<grpc::AuthMetadataProcessor>& processor) override;
  int AddPortToServer(const std::string& address, grpc_server* server) override;
  // gRPC calls it before each handshake.
  static grpc_ssl_certificate_config_reload_status fetch_config(void* credentials,
                                                                grpc_ssl_server_certificate_config** config);

  std::mutex mutex_;
  PemTexts texts_;
  // The current server has fetched `texts_`.
  bool is_fetched_ = false;
};

}  // namespace tideline
