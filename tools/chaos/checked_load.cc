#include "chaos/checked_load.h"

#include <fmt/core.h>

#include <stdexcept>

#include "admin/cluster_certificates.h"
#include "admin/token_codec_client.h"
#include "chaos/client_conversion.h"

namespace tideline::chaos {
namespace {

using std::chrono::milliseconds;

constexpr milliseconds kTickInterval{2};
// Longer than most pauses and partitions, so that answers which were held up reach the history.
constexpr milliseconds kCallTimeout{10'000};

checker::WorkloadOptions make_workload_options(const LoadOptions& options) {
  // The number of requests in flight grows with the rate, and each partition should see a few at a time.
  return {.seed = options.seed,
          .run_name = fmt::format("chaos{}", generate_cluster_id().substr(0, 6)),
          .active_partition_count = std::max(4, options.rate / 25),
          .sends_pages = false};
}

client::ClientOptions make_client_options(const ClusterConfig& config, std::vector<std::string> endpoints) {
  return {.endpoints = std::move(endpoints),
          .tls = find_client_tls_options(config.tls_directory, config.access),
          .cluster_id = config.cluster_id,
          .discover_nodes = false};
}

}  // namespace

std::unique_ptr<client::Client> create_client(const ClusterConfig& config,
                                              std::vector<std::string> endpoints) {
  return std::make_unique<client::Client>(make_client_options(config, std::move(endpoints)));
}

CheckedLoad::CheckedLoad(const ClusterConfig& config, const LoadOptions& options)
    : config_(config),
      options_(options),
      token_codec_(fetch_token_codec(make_client_options(config, config.get_client_endpoints(0)))),
      workload_(config.make_topology(), make_workload_options(options)),
      random_(options.seed) {
  for (const NodeConfig& node : config.nodes) {
    node_clients_.push_back(create_client(config, {node.client.advertised.to_string()}));
  }
  for (size_t site = 0; site < config.sites.size(); ++site) {
    site_clients_.push_back(create_client(config, config.get_client_endpoints(static_cast<SiteId>(site))));
  }
  thread_ = std::jthread([this](const std::stop_token& stop) { drive_workload(stop); });
}

CheckedLoad::~CheckedLoad() { stop_clients(); }

checker::CheckStatistics CheckedLoad::finish_and_check(Duration progress_timeout) {
  wait_until_finished(progress_timeout);
  stop_clients();
  if (!invalid_request_error_.empty())
    throw std::runtime_error("a request was refused: " + invalid_request_error_);
  const checker::CheckResult result = checker::check_history(workload_.get_history());
  if (!result.is_valid())
    throw std::runtime_error("the history is invalid\n" + checker::format_violations(result));
  return result.statistics;
}

void CheckedLoad::wait_until_finished(Duration progress_timeout) {
  std::unique_lock lock(mutex_);
  is_final_phase_ = true;
  workload_.begin_final_phase(get_time());
  uint64_t last_confirmed_count = confirmed_count_;
  Time deadline = get_time() + progress_timeout;
  while (!workload_.is_finished() && invalid_request_error_.empty()) {
    if (std::exchange(last_confirmed_count, confirmed_count_) != confirmed_count_)
      deadline = get_time() + progress_timeout;
    if (get_time() > deadline) {
      throw std::runtime_error(
          fmt::format("no progress for {} s after the faults, with {} requests pending\n{}",
                      progress_timeout / std::chrono::seconds(1), workload_.get_pending_count(),
                      workload_.describe_pending_requests()));
    }
    lock.unlock();
    std::this_thread::sleep_for(milliseconds(20));
    lock.lock();
  }
}

void CheckedLoad::stop_clients() {
  thread_ = {};
  node_clients_.clear();
  site_clients_.clear();
}

void CheckedLoad::drive_workload(const std::stop_token& stop) {
  for (int64_t scheduled_count = 0; !stop.stop_requested(); std::this_thread::sleep_for(kTickInterval)) {
    const int64_t due_count = get_time().time_since_epoch() * options_.rate / std::chrono::seconds(1);
    const auto new_request_count = static_cast<int>(due_count - std::exchange(scheduled_count, due_count));
    for (const checker::OutgoingSend& send : take_sends(new_request_count)) submit_send(send);
  }
}

std::vector<checker::OutgoingSend> CheckedLoad::take_sends(int new_request_count) {
  const std::lock_guard lock(mutex_);
  const Time now = get_time();
  std::vector<checker::OutgoingSend> sends;
  while (auto send = workload_.take_due_send(now)) sends.push_back(std::move(*send));
  const size_t max_pending_count = 2 * static_cast<size_t>(options_.rate);
  for (; !is_final_phase_ && new_request_count > 0 && workload_.get_pending_count() < max_pending_count;
       --new_request_count) {
    sends.push_back(workload_.start_request(now));
  }
  return sends;
}

void CheckedLoad::submit_send(const checker::OutgoingSend& send) {
  client::RequestOptions options{send.transaction.request_id, kCallTimeout, random_.draw_chance(25)};
  options.id_partition = send.transaction.id_partition;
  if (options_.request_time != 0) options.request_time.emplace(Duration(options_.request_time));
  if (send.transaction.id_scope == IdScope::kPartition) options.id_scope = client::IdScope::kPartition;
  const ReadOptions& read_options = send.transaction.read_options;
  const Token token = token_codec_.encode_token(read_options.clock);
  if (read_options.mode == ReadMode::kLocal) options.read_mode = client::ReadMode::kLocal;
  if (read_options.mode == ReadMode::kFresh) options.read_mode = client::ReadMode::kFresh;
  if (read_options.clock != 0) options.token = {token.data(), token.size()};
  if (read_options.max_staleness_ms != 0) options.max_staleness = milliseconds(read_options.max_staleness_ms);
  const std::vector<NodeId> site_nodes = config_.get_site_nodes(send.site);
  client::Client& client = options.allow_resend || site_nodes.empty()
                               ? *site_clients_[send.site]
                               : *node_clients_[random_.draw_element(site_nodes)];
  const auto make_callback = [this, index = send.index](bool is_final) {
    return [this, index, is_final](const client::Result& result) { record_result(index, result, is_final); };
  };
  client::Callbacks callbacks{.on_final = make_callback(true)};
  // With resends, a provisional answer may belong to another send than the final one.
  if (!options.allow_resend) callbacks.on_provisional = make_callback(false);

  const Operation& first = send.transaction.operations.front();
  if (first.kind == OperationKind::kLookUp) {
    client.submit_look_up(first.partition, first.item, std::move(callbacks), options);
  } else {
    client.submit(convert_transaction(send.transaction), std::move(callbacks), options);
  }
}

void CheckedLoad::record_result(checker::SendIndex send, const client::Result& result, bool is_final) {
  const std::lock_guard lock(mutex_);
  if (result.outcome == client::Outcome::kInvalid) invalid_request_error_ = result.message;
  std::string result_bytes;
  Answer answer = convert_result(result, result_bytes);
  answer.is_final = is_final;
  workload_.record_answer(send, answer, get_time());
  const Outcome outcome = answer.verdict.outcome;
  if (is_final && outcome != Outcome::kAborted && outcome != Outcome::kUnknown) ++confirmed_count_;
}

Time CheckedLoad::get_time() const {
  return Time(std::chrono::duration_cast<Duration>(std::chrono::steady_clock::now() - start_time_));
}

}  // namespace tideline::chaos
