#include "archive/maintenance/access_record.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "archive/archive_error.h"

namespace tideline::archive {
namespace {

constexpr char kAccessName[] = "access";
constexpr Duration kPollInterval = std::chrono::milliseconds(500);
constexpr Duration kRetryInterval = std::chrono::seconds(30);

struct AccessRecord {
  std::vector<std::string> grant_names;
  std::vector<std::string> revoked_serials;

  void visit_fields(auto& visit) { visit(grant_names, revoked_serials); }
};

// Returns an empty record if the object is missing or damaged.
AccessRecord read_access_record(const Archive& archive) {
  const std::optional<std::string> payload = archive.find_payload(kAccessName);
  AccessRecord record;
  return payload && decode(*payload, record) ? record : AccessRecord();
}

}  // namespace

void write_access_record(Archive& archive, const AccessRules& rules) {
  if (rules.grants.empty() && rules.revoked_serials.empty()) return;
  AccessRecord record = read_access_record(archive);
  if (!rules.grants.empty()) record.grant_names.clear();
  for (const Grant& grant : rules.grants) record.grant_names.push_back(grant.name);
  for (const std::string& serial : rules.revoked_serials) {
    if (std::ranges::count(record.revoked_serials, serial) == 0) record.revoked_serials.push_back(serial);
  }
  archive.write_payload(kAccessName, encode(record));
}

void check_restored_access(const Archive& archive, const AccessRules& rules) {
  AccessRecord record = read_access_record(archive);
  if (rules.grants.empty() && !rules.allows_all_without_grants && !record.grant_names.empty()) {
    throw_error(
        "the archived cluster had grants for {:?}, but the cluster file has no [[clients]], and so would "
        "admit every "
        "certificate; copy the grants and revoked_serials from the old cluster file",
        fmt::join(record.grant_names, ", "));
  }
  std::erase_if(record.revoked_serials, [&](const std::string& serial) {
    return std::ranges::count(rules.revoked_serials, serial) > 0;
  });
  if (!record.revoked_serials.empty()) {
    throw_error(
        "the archived cluster had revoked certificates; add {:?} to revoked_serials in the cluster file, or "
        "delete the archive's object {:?} if you have withdrawn them",
        fmt::join(record.revoked_serials, ", "), kAccessName);
  }
}

AccessRecorder::AccessRecorder(Archive& archive, const AccessRules& rules)
    : archive_(archive),
      pending_rules_(rules),
      loop_(1, 1, [this](size_t /*index*/, const std::stop_token&) { return write_pending_rules(); }) {}

void AccessRecorder::set_rules(const AccessRules& rules) {
  const std::lock_guard lock(mutex_);
  pending_rules_ = rules;
}

Duration AccessRecorder::write_pending_rules() {
  std::unique_lock lock(mutex_);
  const std::optional<AccessRules> rules = pending_rules_;
  lock.unlock();
  if (!rules) return kPollInterval;
  try {
    write_access_record(archive_, *rules);
  } catch (const std::runtime_error& error) {
    spdlog::warn("cannot record the grants and revocations in the archive, and will retry: {}", error.what());
    return kRetryInterval;
  }
  lock.lock();
  if (pending_rules_ == rules) pending_rules_.reset();
  return kPollInterval;
}

}  // namespace tideline::archive
