#include "replay/traffic.h"

#include <algorithm>

#include "base/throw_on_error.h"
#include "bench/generator/floor_table.h"
#include "bench/workload/traffic_source.h"
#include "model/computed_operation.h"
#include "server/frontend/request_parser.h"

namespace tideline::replay {
namespace {

constexpr size_t kAccountsPerLoad = 100;
constexpr uint64_t kRunId = 0x1234'5678'9ABC'DEF0;

// Does what a client library and the front end do to a transaction.
class SendEncoder {
 public:
  SendEncoder(const ClusterConfig& config, const Topology& topology)
      : topology_(topology),
        parser_(TokenCodec(config.cluster_id, topology.incarnation), topology.shards.size()) {}

  Send encode_send(const client::Transaction& transaction, std::string_view request_id) {
    v1::Transaction header;
    header.set_request_id(request_id.data(), request_id.size());
    const std::string request = header.SerializeAsString().append(transaction.get_encoded_operations());
    throw_on_error(parser_.parse_transaction(request));
    return {.start_shard = topology_.find_shard(find_start_partition(parser_.get_transaction())),
            .transaction = encode(parser_.get_transaction())};
  }

 private:
  const Topology& topology_;
  TransactionParser parser_;
};

std::vector<Send> make_loads(const bench::Workload& workload, const bench::AccountSpace& accounts,
                             const std::vector<bool>& is_touched, SendEncoder& encoder) {
  const std::vector<int64_t> balances = bench::get_initial_balances(workload);
  std::vector<client::Transaction> open_loads(accounts.get_topology().shards.size());
  std::vector<Send> loads;
  const auto close_load = [&](client::Transaction& transaction) {
    if (transaction.get_operation_count() == 0) return;
    // These ids sort before the UUIDv7 ids of the traffic.
    const auto id = std::bit_cast<bench::RequestId>(std::array<uint64_t, 2>{0, htobe64(loads.size())});
    loads.push_back(encoder.encode_send(transaction, {id.data(), id.size()}));
    transaction.clear();
  };
  for (bench::AccountId account = 0; account < is_touched.size(); ++account) {
    if (!is_touched[account]) continue;
    client::Transaction& transaction = open_loads[accounts.find_shard(account)];
    for (size_t index = 0; index < balances.size(); ++index)
      transaction.put_integer(accounts.get_partition(account), bench::kBalanceItems[index], balances[index]);
    if (transaction.get_operation_count() == kAccountsPerLoad * balances.size()) close_load(transaction);
  }
  for (client::Transaction& transaction : open_loads) close_load(transaction);
  return loads;
}

}  // namespace

Traffic draw_traffic(const ClusterConfig& config, const TrafficOptions& options, Duration duration) {
  const bench::Workload workload = bench::read_workload(options.workload);
  if (std::ranges::count(workload.classes, bench::PaymentKind::kInteractive, &bench::TrafficClass::kind) > 0)
    throw std::runtime_error("a replay has no client that could run the interactive transactions of " +
                             workload.name);
  const bench::AccountSpace accounts(config, options.account_count);
  const bench::PaymentEncoder payment_encoder(workload, accounts, kRunId);
  SendEncoder send_encoder(config, accounts.get_topology());
  std::vector<bool> is_touched(accounts.get_id_count());
  client::Transaction transaction;
  Traffic traffic;
  for (SiteId site = 0; site < accounts.get_site_count(); ++site) {
    bench::TrafficSource source(workload, accounts, {site, options.rate, options.seed, site, kRunId});
    const bench::FloorTable floors(config, site);
    for (std::chrono::duration<double> time{0}; source.get_site_rate() > 0;) {
      time += std::chrono::duration<double>(source.draw_interval(source.get_site_rate()));
      if (time >= duration) break;
      const auto arrival_time = std::chrono::duration_cast<Duration>(time);
      bench::Payment payment;
      source.draw_payment(kInitialWallClock + arrival_time, payment);
      is_touched[payment.account] = true;
      for (const bench::Leg& leg : payment.legs) is_touched[leg.account] = true;
      for (const bench::AccountId account : payment.other_read_accounts) is_touched[account] = true;
      payment_encoder.build_transaction(payment, transaction);
      Send& send =
          traffic.sends.emplace_back(send_encoder.encode_send(transaction, payment.get_request_id()));
      send.arrival_time = arrival_time;
      send.floor = floors.get_floor(payment.shards);
      send.site = site;
    }
  }
  std::ranges::stable_sort(traffic.sends, {}, &Send::arrival_time);
  traffic.loads = make_loads(workload, accounts, is_touched, send_encoder);
  return traffic;
}

}  // namespace tideline::replay
