#include "server/monitoring/feed_servers.h"

namespace tideline {
namespace {

constexpr Duration kAnnouncementLifetime = 10 * FeedServers::kAnnouncementInterval;
constexpr size_t kMaxServerCount = 1024;

bool has_expired(const FeedServers::Announcement& announcement, Time now) {
  return announcement.time < now - kAnnouncementLifetime;
}

}  // namespace

void FeedServers::add_announcement(const std::string& address, const Announcement& announcement) {
  const std::lock_guard lock(mutex_);
  std::erase_if(announcements_,
                [&](const auto& entry) { return has_expired(entry.second, announcement.time); });
  if (announcements_.size() < kMaxServerCount || announcements_.contains(address))
    announcements_[address] = announcement;
}

std::vector<std::string> FeedServers::list_addresses(Time now) const {
  const std::lock_guard lock(mutex_);
  std::vector<std::string> addresses;
  for (const bool is_local : {true, false}) {
    for (const auto& [address, announcement] : announcements_) {
      if (announcement.serves_feed && announcement.is_local == is_local && !has_expired(announcement, now))
        addresses.push_back(address);
    }
  }
  return addresses;
}

std::vector<std::string> FeedServers::list_addresses_with_failed_reload(Time now) const {
  const std::lock_guard lock(mutex_);
  std::vector<std::string> addresses;
  for (const auto& [address, announcement] : announcements_) {
    if (announcement.has_failed_access_reload && !has_expired(announcement, now))
      addresses.push_back(address);
  }
  return addresses;
}

}  // namespace tideline
