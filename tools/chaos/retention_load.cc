#include "chaos/retention_load.h"

#include "admin/retention_client.h"
#include "base/clock.h"
#include "chaos/checked_load.h"
#include "chaos/client_conversion.h"

namespace tideline::chaos {
namespace {

constexpr Duration kRetention = std::chrono::seconds(2);
constexpr Duration kSendInterval = std::chrono::milliseconds(15);

}  // namespace

RetentionLoad::RetentionLoad(const ClusterConfig& config, uint64_t seed, Duration timeout)
    : timeout_(timeout), workload_(config.make_topology(), {.seed = seed, .retention = kRetention}) {
  const RetentionClient retention(config);
  retention.set_policy(retention.fetch_retention(timeout), workload_.make_policy(), timeout);
  for (const NodeConfig& node : config.nodes)
    clients_.push_back(create_client(config, {node.client.advertised.to_string()}));
  thread_ = std::jthread([this](const std::stop_token& stop) { send_requests(stop); });
}

void RetentionLoad::send_requests(const std::stop_token& stop) {
  for (size_t count = 0; !stop.stop_requested(); ++count, std::this_thread::sleep_for(kSendInterval)) {
    std::unique_lock lock(mutex_);
    const auto [index, transaction] = workload_.make_send(read_wall_clock().count());
    lock.unlock();
    client::RequestOptions options{.request_id = transaction.request_id, .allow_resend = false};
    if (transaction.read_options.is_snapshot()) options.read_mode = client::ReadMode::kLocal;
    if (transaction.request_time != 0) options.request_time.emplace(Duration(transaction.request_time));
    const auto on_final = [this, send_index = index](const client::Result& result) {
      record_result(send_index, result);
    };
    clients_[count % clients_.size()]->submit(convert_transaction(transaction), {.on_final = on_final},
                                              options);
  }
}

void RetentionLoad::record_result(size_t send_index, const client::Result& result) {
  std::string result_bytes;
  const Answer answer = convert_result(result, result_bytes);
  const std::lock_guard lock(mutex_);
  workload_.record_answer(send_index, answer, read_wall_clock().count());
}

uint64_t RetentionLoad::finish_and_check() {
  thread_ = {};
  std::unique_lock lock(mutex_);
  while (const auto read = workload_.make_final_read()) {
    lock.unlock();
    const client::Result result =
        clients_.front()->execute(convert_transaction(read->transaction),
                                  {.timeout = std::chrono::ceil<std::chrono::milliseconds>(timeout_)});
    if (!result.is_committed())
      throw std::runtime_error("cannot read the payments under retention: " + result.to_string());
    record_result(read->index, result);
    lock.lock();
  }
  if (!workload_.get_violation().empty()) throw std::runtime_error(workload_.get_violation());
  return workload_.get_expired_count();
}

}  // namespace tideline::chaos
