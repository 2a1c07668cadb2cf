#include "admin/node_versions.h"

#include <gmock/gmock.h>

#include "admin/status_format.h"
#include "base/cluster_version.h"

namespace tideline {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

NodeReport make_report(const std::string& name, const std::string& release, ClusterVersions versions,
                       const std::string& refused_name = "") {
  v1::NodeStatus status;
  status.set_state(v1::NodeStatus::SERVING);
  status.set_version(release);
  status.set_oldest_cluster_version(versions.oldest);
  status.set_cluster_version(versions.active);
  status.set_newest_cluster_version(versions.newest);
  if (!refused_name.empty()) {
    v1::LinkStatus& link = *status.add_links();
    link.set_node_name(refused_name);
    link.set_refusal_cause("the cause");
  }
  return {.name = name, .status = status};
}

TEST(NodeVersions, ClusterInARollingUpgradeIsHealthyAndShowsBothReleases) {
  const ClusterStatus status{{make_report("a", "0.3.0", {5, 5, 5}), make_report("b", "0.4.0", {5, 5, 6})}};
  EXPECT_THAT(status.list_problems(), ElementsAre());
  EXPECT_THAT(format_status_table(status, false), testing::ContainsRegex("0.3.0 +5\n.*0.4.0 +5\\*,6\n"));
  EXPECT_THAT(format_status_json(status),
              HasSubstr(R"("cluster_versions":{"active":5,"oldest":5,"newest":6})"));
}

TEST(NodeVersions, NamesEachNodeThatCannotJoinOnce) {
  const ClusterStatus status{{make_report("a", "0.2.0", {0, 0, 0}), make_report("b", "0.3.0", {5, 5, 5}, "c"),
                              make_report("c", "0.4.0", {5, 6, 6}, "b")}};
  EXPECT_THAT(status.list_problems(),
              ElementsAre("node a (release 0.2.0, cluster versions none) cannot join node c (release 0.4.0, "
                          "cluster versions 5,6*)",
                          HasSubstr("node b (release 0.3.0, cluster versions 5) cannot join node c"),
                          "node b has no link to c", "node c has no link to b"));
}

TEST(NodeVersions, NamesTheRefusalOfANodeWithoutAStatus) {
  const std::vector<NodeReport> nodes = {
      make_report("a", "0.3.0", {}, "c"), make_report("b", "0.3.0", {}, "c"), {.name = "c"}};
  EXPECT_THAT(list_incompatibilities(nodes), ElementsAre("node a refuses node c: the cause"));
}

}  // namespace
}  // namespace tideline
