#include "import/cluster_check.h"

#include <set>

#include "client/denial.h"
#include "model/stamped_item.h"

namespace tideline {
namespace {

// They fit one transaction, even with the longest keys.
constexpr size_t kMaxStampedRowCount = 2000;

bool is_denied(const client::Result& result) {
  return result.message.starts_with(client::kDenialMessagePrefix);
}

client::Result send_probe(client::Client& client, const client::Transaction& transaction,
                          std::string_view id_partition) {
  return client.execute(transaction, {.request_id = client::generate_request_id(),
                                      .id_partition = id_partition,
                                      .id_scope = client::IdScope::kPartition});
}

// Grants and site prefixes permit by prefix. So a caller that may use a partition may use all that start with
// it.
class PermissionProbe {
 public:
  PermissionProbe(client::Client& client, bool overwrites) : client_(client), overwrites_(overwrites) {}

  // Needs the same permissions as importing rows of `partitions`.
  client::Result probe_partitions(const std::vector<std::string>& partitions) {
    client::Transaction transaction;
    for (const std::string& partition : partitions) {
      if (!overwrites_) transaction.get(partition, item_);
      transaction.remove(partition, item_).only_if(0);
    }
    return send_probe(client_, transaction, partitions.front());
  }

  void check_row(const InputRow& row) {
    const auto next = permitted_prefixes_.upper_bound(row.partition);
    if (next != permitted_prefixes_.begin() && row.partition.starts_with(*std::prev(next))) return;
    const std::string partition(row.partition);
    if (const client::Result result = probe_partitions({partition}); is_denied(result)) {
      throw InputError(row.line_number, fmt::format("the row of partition {} is {}; nothing was imported",
                                                    quote_input(partition), result.message));
    }
    // A denial needs no commit, so it is much faster than the last probe.
    size_t size = 1;
    while (size < partition.size() && is_denied(probe_partitions({partition.substr(0, size)}))) ++size;
    permitted_prefixes_.insert(partition.substr(0, size));
  }

 private:
  client::Client& client_;
  const bool overwrites_;
  const std::string item_ = client::generate_request_id();
  // None starts with another.
  std::set<std::string, std::less<>> permitted_prefixes_;
};

}  // namespace

void ClusterCheck::add_row(const InputRow& row) {
  is_first_byte_[static_cast<uint8_t>(row.partition.front())] = true;
  if (!has_stamp_suffix(row.item)) return;
  StampedRows& rows = row.is_history ? history_rows_ : unmarked_rows_;
  const std::string_view stem = row.item.substr(0, row.item.size() - kStampSuffixBytes);
  const auto entry = rows.find(stem);
  if (entry == rows.end() ? rows.size() < kMaxStampedRowCount : row.item < entry->second.item)
    rows[std::string(stem)] = {std::string(row.partition), std::string(row.item), row.line_number};
}

std::optional<client::Result> ClusterCheck::probe_cluster(const InputFile& file, bool overwrites,
                                                          const client::ClientOptions& options) const {
  std::vector<std::string> first_bytes;
  for (size_t byte = 0; byte < is_first_byte_.size(); ++byte) {
    if (is_first_byte_[byte]) first_bytes.emplace_back(1, static_cast<char>(byte));
  }
  if (first_bytes.empty()) return std::nullopt;
  client::Client client(options);
  PermissionProbe probe(client, overwrites);
  // A caller without restrictions needs only this probe.
  if (client::Result result = probe.probe_partitions(first_bytes); is_denied(result)) {
    read_input_file(file, [&](const InputRow& row) { probe.check_row(row); });
  } else if (result.counts.send_count == 0) {
    return result;
  }
  // A put of an unmarked row makes the cluster note its prefix, even in a probe, so that probe comes last.
  for (const bool is_history : {true, false}) check_stamped_rows(is_history, file, client);
  return std::nullopt;
}

// A retention covers the items with its prefix in all partitions, so one partition serves for all rows.
void ClusterCheck::check_stamped_rows(bool is_history, const InputFile& file, client::Client& client) const {
  const StampedRows& rows = is_history ? history_rows_ : unmarked_rows_;
  if (rows.empty()) return;
  const std::string& partition = rows.begin()->second.partition;
  client::Transaction transaction;
  for (const auto& [stem, row] : rows)
    is_history ? transaction.put_history(partition, row.item, "") : transaction.put(partition, row.item, "");
  // It fails, so that the puts have no effect.
  transaction.check(partition, 0);
  const client::Result result = send_probe(client, transaction, partition);
  if (result.reject_reason != client::RejectReason::kReservedItem) return;
  const StampedRow& row = std::next(rows.begin(), result.failed_operation)->second;
  throw ReservedItemError(fmt::format(
      "{}: line {}: item {} {}; nothing was imported", file.path.string(), row.line_number,
      quote_input(row.item),
      is_history
          ? "is history that would expire early: an earlier retention has expired its time, which "
            "`retention show` prints, or a corrected clock jump has left the shard's clock ahead of it; "
            "remove such rows, or give their items another prefix"
          : "ends like a stamp and would expire, but is not marked as history; if such rows are history, "
            "pass --history PREFIX"));
}

}  // namespace tideline
