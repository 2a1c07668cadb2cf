#include "cluster/emulator_control.h"

#include <fmt/core.h>

namespace tideline {
namespace {

void check_status(const absl::Status& status) {
  if (!status.ok()) throw std::runtime_error("link emulator: " + std::string(status.message()));
}

}  // namespace

EmulatorControl::EmulatorControl(const ClusterDirectory& directory)
    : directory_descriptor_(directory.get_path(), O_PATH),
      client_(fmt::format("/proc/self/fd/{}/{}", directory_descriptor_.get_descriptor(),
                          ClusterDirectory::kControlSocket)) {}

bool EmulatorControl::is_serving() const { return client_.list_rules().ok(); }

void EmulatorControl::add_node(const EmulatedNode& node) const { check_status(client_.add_node(node)); }

void EmulatorControl::set_faults(const std::vector<Link>& links, const LinkFault& fault) const {
  std::vector<LinkRule> rules;
  for (const auto& [from, to] : links) {
    rules.push_back({.name = fmt::format("fault:{}:{}", from, to),
                     .from = from,
                     .to = to,
                     .delay = fault.extra_delay,
                     .jitter = fault.jitter,
                     .loss_probability = fault.loss_probability,
                     .is_blocked = fault.is_cut});
  }
  check_status(client_.set_rules(rules));
}

void EmulatorControl::set_client_fault(const std::string& node_name, const LinkFault& fault) const {
  check_status(client_.set_rule({.name = "clients:" + node_name,
                                 .to = node_name,
                                 .delay = fault.extra_delay,
                                 .is_blocked = fault.is_cut,
                                 .is_for_clients = true}));
}

void EmulatorControl::remove_faults() const { check_status(client_.reset_rules()); }

void EmulatorControl::drop_output_during(const std::vector<std::string>& node_names,
                                         const std::function<void()>& action) const {
  std::vector<LinkRule> rules;
  for (const std::string& name : node_names)
    rules.push_back({.name = "drop:" + name, .from = name, .is_blocked = true});
  check_status(client_.set_rules(rules));
  action();
  for (const LinkRule& rule : rules) {
    const absl::Status status = client_.remove_rule(rule.name);
    // A concurrent remove_faults has the same effect.
    if (!absl::IsNotFound(status)) check_status(status);
  }
}

}  // namespace tideline
