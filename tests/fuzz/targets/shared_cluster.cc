#include "fuzz/targets/shared_cluster.h"

#include <fstream>
#include <memory>

#include "base/codec.h"

namespace tideline::fuzz {
namespace {

// It bounds the data of a cluster, and the damage that false messages do to it.
constexpr Duration kClusterLifetime = std::chrono::milliseconds(300);

struct SharedCluster {
  BusyCluster busy;
  Time end_time = busy.environment.get_time() + kClusterLifetime;
  std::ofstream input_log;
};

// Not destroyed at exit, where the allocators of the protocol core may be gone.
SharedCluster* current_cluster = nullptr;
std::filesystem::path input_log_file;

}  // namespace

bool run_on_shared_cluster(std::string_view input, absl::FunctionRef<bool(BusyCluster&)> apply_input) {
  // An exception destroys it.
  std::unique_ptr<SharedCluster> cluster(std::exchange(current_cluster, nullptr));
  if (cluster == nullptr) {
    cluster = std::make_unique<SharedCluster>();
    if (!input_log_file.empty()) cluster->input_log.open(input_log_file, std::ios::binary);
  }
  cluster->input_log << encode(input) << std::flush;
  const bool is_accepted = apply_input(cluster->busy);
  if (cluster->busy.environment.get_time() < cluster->end_time) {
    current_cluster = cluster.release();
  } else {
    cluster->busy.finish_inputs();
  }
  return is_accepted;
}

void discard_shared_cluster() { delete std::exchange(current_cluster, nullptr); }

void log_shared_cluster_inputs(const std::filesystem::path& file) { input_log_file = file; }

}  // namespace tideline::fuzz
