#include "archive/backup/reload_failure_announcer.h"

#include <absl/strings/escaping.h>

#include <boost/asio/ip/host_name.hpp>

#include "server/monitoring/feed_servers.h"

namespace tideline::archive {

ReloadFailureAnnouncer::ReloadFailureAnnouncer(ReplicaClient& client,
                                               const std::filesystem::path& spool_directory)
    : location_(absl::CHexEscape(boost::asio::ip::host_name() + ":" +
                                 std::filesystem::absolute(spool_directory).string())
                    .substr(0, FeedServers::kMaxAddressBytes)),
      loop_(client.get_config()->nodes.size(), kRequestThreadCount,
            [this, &client](size_t node, const std::stop_token&) {
              // The next announcement repeats one that has failed.
              client.announce_failed_reload(static_cast<NodeId>(node), location_).IgnoreError();
              return FeedServers::kAnnouncementInterval;
            }) {}

}  // namespace tideline::archive
