#pragma once

#include <filesystem>
#include <string>
#include <vector>

namespace tideline {

// The PEM files with which one node or client authenticates itself and verifies others.
struct TlsFiles {
  std::filesystem::path ca_certificate;
  std::filesystem::path certificate;
  std::filesystem::path private_key;
  // See AccessRules::revoked_serials.
  std::vector<std::string> revoked_serials;
};

}  // namespace tideline
