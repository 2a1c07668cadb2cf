// The archivers that have recently told this node that they serve the change feed, or that their reload has
// failed.
#pragma once

#include <map>
#include <mutex>
#include <string>
#include <vector>

#include "base/time.h"

namespace tideline {

// Thread-safe.
class FeedServers {
 public:
  static constexpr Duration kAnnouncementInterval = std::chrono::seconds(1);
  // A DNS name and a port.
  static constexpr size_t kMaxAddressBytes = 260;

  struct Announcement {
    Time time;
    // The archiver is at this node's site.
    bool is_local = false;
    bool has_failed_access_reload = false;
    // If false, the address only describes where the archiver runs.
    bool serves_feed = true;
  };

  void add_announcement(const std::string& address, const Announcement& announcement);
  // Returns the archivers of this site first.
  std::vector<std::string> list_addresses(Time now) const;
  std::vector<std::string> list_addresses_with_failed_reload(Time now) const;

 private:
  mutable std::mutex mutex_;
  // By address. Some may have expired.
  std::map<std::string, Announcement> announcements_;
};

}  // namespace tideline
