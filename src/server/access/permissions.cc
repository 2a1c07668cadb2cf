#include "server/access/permissions.h"

#include <absl/strings/escaping.h>
#include <fmt/core.h>

#include <algorithm>

#include "model/transaction.h"

namespace tideline {
namespace {

constexpr size_t kMaxQuotedBytes = 100;

std::string quote_partition(std::string_view partition) {
  return fmt::format("\"{}\"{}", absl::CHexEscape(std::string(partition.substr(0, kMaxQuotedBytes))),
                     partition.size() > kMaxQuotedBytes ? "..." : "");
}

// The rejections of an add and an append depend on the stored value, and a series of them reveals it.
bool observes_value(const Operation& operation) {
  return !operation.is_write() || operation.kind == OperationKind::kAdd ||
         operation.kind == OperationKind::kAppend;
}

absl::Status add_context(const absl::Status& status, std::string_view context) {
  return absl::PermissionDeniedError(fmt::format("{}: {}", context, std::string(status.message())));
}

}  // namespace

bool is_probe(const Transaction& transaction) {
  if (transaction.operations.size() != 1) return false;
  const Operation& operation = transaction.operations[0];
  constexpr std::string_view kPrefix = "probe-";
  return operation.kind == OperationKind::kLookUp && operation.item == "probe" &&
         operation.partition.starts_with(kPrefix) &&
         operation.partition.find_first_not_of("0123456789-", kPrefix.size()) == std::string_view::npos;
}

PrefixSet::PrefixSet(std::vector<std::string> prefixes) {
  std::ranges::sort(prefixes);
  for (std::string& prefix : prefixes) {
    if (prefixes_.empty() || !prefix.starts_with(prefixes_.back())) prefixes_.push_back(std::move(prefix));
  }
}

bool PrefixSet::matches_text(std::string_view text) const {
  const auto next = std::upper_bound(prefixes_.begin(), prefixes_.end(), text);
  return next != prefixes_.begin() && text.starts_with(*std::prev(next));
}

Permissions::Permissions(const Grant& grant, std::optional<PrefixSet> site_prefixes)
    : name_(grant.name),
      readable_(grant.read_prefixes),
      writable_(grant.write_prefixes),
      site_prefixes_(std::move(site_prefixes)) {}

absl::Status Permissions::make_denial(std::string_view action, std::string_view prefix) const {
  return absl::PermissionDeniedError(
      fmt::format("{:?} has no grant to {} {}", name_, action,
                  prefix.empty() ? "all partitions" : quote_partition(prefix)));
}

absl::Status Permissions::check_read(std::string_view prefix) const {
  return may_read(prefix) ? absl::OkStatus() : make_denial("read", prefix);
}

absl::Status Permissions::check_write(std::string_view prefix) const {
  return writable_.matches_text(prefix) ? absl::OkStatus() : make_denial("write", prefix);
}

absl::Status Permissions::check_site_prefix(std::string_view partition) const {
  if (!site_prefixes_ || site_prefixes_->matches_text(partition)) return absl::OkStatus();
  return absl::PermissionDeniedError(
      fmt::format("partition {} does not start with the prefix of a site, and require_site_prefix is set",
                  quote_partition(partition)));
}

absl::Status Permissions::check_transaction(const Transaction& transaction) const {
  if (transaction.read_options.has_page()) return check_read(transaction.read_options.page.partition_prefix);
  // A snapshot read without operations pins a snapshot, which keeps old versions and delays purges.
  if (transaction.operations.empty() && readable_.is_empty())
    return absl::PermissionDeniedError(
        fmt::format("{:?} has no grant to read, and so to pin a snapshot", name_));
  if (is_probe(transaction)) return absl::OkStatus();
  bool has_write = false;
  for (size_t index = 0; index < transaction.operations.size(); ++index) {
    const Operation& operation = transaction.operations[index];
    absl::Status status = check_site_prefix(operation.partition);
    if (status.ok() && operation.is_write()) status = check_write(operation.partition);
    if (status.ok() && observes_value(operation)) status = check_read(operation.partition);
    if (!status.ok()) return add_context(status, fmt::format("operation {}", index));
    has_write |= operation.is_write();
  }
  if (!has_write || transaction.id_partition.empty()) return absl::OkStatus();
  absl::Status status = check_site_prefix(transaction.id_partition);
  if (status.ok()) status = check_write(transaction.id_partition);
  return status.ok() ? status : add_context(status, "id_partition");
}

}  // namespace tideline
