// The link faults of a local cluster, as rules of its emulator. Methods throw std::runtime_error.
#pragma once

#include <string>
#include <utility>
#include <vector>

#include "cluster/cluster_directory.h"
#include "emulator/emulator_client.h"

namespace tideline {

class EmulatorControl {
 public:
  // The names of the sending and the receiving node.
  using Link = std::pair<std::string, std::string>;

  explicit EmulatorControl(const ClusterDirectory& directory);

  bool is_serving() const;
  void add_node(const EmulatedNode& node) const;
  // Replaces the faults of `links`, all at once.
  void set_faults(const std::vector<Link>& links, const LinkFault& fault) const;
  void set_client_fault(const std::string& node_name, const LinkFault& fault) const;
  void remove_faults() const;
  // Drops what the nodes have in flight or send while `action` runs. Their link faults are unaffected.
  void drop_output_during(const std::vector<std::string>& node_names,
                          const std::function<void()>& action) const;

 private:
  // The socket is addressed through this descriptor, because its own path may exceed 107 bytes.
  FileDescriptor directory_descriptor_;
  EmulatorClient client_;
};

}  // namespace tideline
