#include "config/access_rules.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <fmt/core.h>

#include <algorithm>
#include <set>

#include "config/table_reader.h"

namespace tideline {
namespace {

using Names = TableReader::Names;

// RFC 5280 allows 20 bytes.
constexpr size_t kMaxSerialDigitCount = 40;
// A hash of the issuer's key, of at most 512 bits.
constexpr size_t kMaxKeyIdDigitCount = 128;

// Returns an empty string unless `text` is a positive hexadecimal number.
std::string normalize_number(const std::string& text, size_t max_digit_count) {
  std::string digits = absl::AsciiStrToUpper(absl::StrReplaceAll(text, {{":", ""}}));
  digits.erase(0, digits.find_first_not_of('0'));
  return digits.size() <= max_digit_count && std::ranges::all_of(digits, absl::ascii_isxdigit) ? digits : "";
}

std::string read_revoked_serial(const TableReader& root, const std::string& text) {
  const size_t separator = text.find('/');
  const bool has_issuer = separator != std::string::npos;
  std::string serial = normalize_number(has_issuer ? text.substr(separator + 1) : text, kMaxSerialDigitCount);
  if (serial.empty()) {
    root.report_error("revoked_serials",
                      fmt::format("{:?} is not a serial number; expected up to {} hexadecimal digits, as "
                                  "`openssl x509 -noout -serial -in FILE` prints them after \"serial=\"",
                                  text, kMaxSerialDigitCount));
  }
  if (!has_issuer) return serial;
  const std::string key_id = normalize_number(text.substr(0, separator), kMaxKeyIdDigitCount);
  if (key_id.empty()) {
    root.report_error(
        "revoked_serials",
        fmt::format("{:?} does not start with the key id of an issuer; expected the hexadecimal digits "
                    "that `openssl x509 -noout -ext authorityKeyIdentifier -in FILE` prints",
                    text));
  }
  return key_id + "/" + serial;
}

Names read_prefixes(const TableReader& table, std::string_view key) {
  Names prefixes = table.get_strings(key, Names());
  for (const std::string& prefix : prefixes) {
    if (!prefix.ends_with('*')) continue;
    table.report_error(
        key, fmt::format("{:?} is a pattern; expected a prefix, or \"\" for all partitions", prefix));
  }
  return prefixes;
}

}  // namespace

AccessRules read_access_rules(const TableReader& root) {
  AccessRules rules{.requires_site_prefix = root.get_boolean("require_site_prefix", false),
                    .allows_all_without_grants = root.get_boolean("allow_all_without_grants", false)};
  for (const std::string& text : root.get_strings("revoked_serials", Names()))
    rules.revoked_serials.push_back(read_revoked_serial(root, text));
  std::set<std::string> names;
  for (const TableReader& table : root.get_tables("clients", {"name", "read", "write"})) {
    std::string name = table.get_string("name");
    if (name.empty()) table.report_error("name", "expected the name of a certificate, found an empty string");
    if (!names.insert(name).second) table.report_error("name", fmt::format("duplicate name {:?}", name));
    rules.grants.push_back({std::move(name), read_prefixes(table, "read"), read_prefixes(table, "write")});
  }
  return rules;
}

}  // namespace tideline
