#include "archive/backup/base_upload.h"

#include <set>
#include <thread>

#include "archive/archive_error.h"
#include "archive/log/log_cursor.h"
#include "base/clock.h"
#include "config/units.h"
#include "storage/io/checksum.h"

namespace tideline::archive {
namespace {

constexpr Duration kCheckpointPollInterval = std::chrono::milliseconds(20);
constexpr Duration kCheckpointTimeout = std::chrono::seconds(60);
// A healthy replica applies an epoch at most this much later than another.
constexpr Duration kLagTimeout = std::chrono::milliseconds(500);
constexpr int kMaxCheckpointCount = 3;

// A table of the open checkpoint is gone. The next checkpoint of that replica shares most of the others.
class CheckpointLostError : public UnavailableError {
 public:
  using UnavailableError::UnavailableError;
};

// One attempt, from one replica.
class BaseUpload {
 public:
  BaseUpload(ReplicaClient& client, Archive& archive, const BaseRequest& request, NodeId node)
      : client_(client),
        archive_(archive),
        request_(request),
        node_(node),
        node_name_(client.get_config()->nodes[node].name) {
    if (!request.previous_base) return;
    visit_table_infos(request.previous_base->manifest,
                      [&](const TableInfo& table) { previous_tables_.insert(format_table_name(table)); });
  }

  BaseName upload_checkpoint() {
    const Duration start_time = read_wall_clock();
    BaseObject base{.source_node = node_name_, .manifest = open_checkpoint()};
    const Manifest& manifest = base.manifest;
    const LogCursor cursor(manifest.index, manifest.metadata);
    const std::vector<SplitRecord>& splits = cursor.get_ownership().splits;
    base.name = {request_.shard, manifest.index,
                 std::max(cursor.get_logged_clock(), splits.empty() ? 0 : splits.back().clock)};
    visit_table_infos(manifest, [&](const TableInfo& table) {
      if (!is_reusable(table)) return archive_.write_payload(format_table_name(table), download_table(table));
      // This empty read keeps the checkpoint open. The node may have released this table, and not the others.
      client_.read_table(node_, request_.shard, table.table_id, table.size).IgnoreError();
      request_.on_progress(0);
    });
    if (read_wall_clock() - start_time > request_.timeout)
      throw_error("the base of shard {} took over {}, so its tables may have been pruned", request_.shard,
                  format_duration(request_.timeout));
    // A prune that removes erased values does not wait for the grace period.
    visit_table_infos(manifest, [&](const TableInfo& table) {
      if (!archive_.find_table(table))
        throw_error<CheckpointLostError>("a prune has deleted {:?} during the upload of its base",
                                         format_table_name(table));
    });
    archive_.write_base(base);
    return base.name;
  }

 private:
  Manifest open_checkpoint() {
    const Time start_time = read_monotonic_clock();
    while (true) {
      const absl::StatusOr<std::string> bytes =
          client_.open_checkpoint(node_, request_.shard, request_.min_index);
      if (Manifest manifest; bytes.ok() && !bytes->empty()) {
        if (!decode_manifest(*bytes, manifest))
          throw_error("{} sent a manifest that this program cannot read", node_name_);
        return manifest;
      }
      const Duration elapsed_time = read_monotonic_clock() - start_time;
      if (!bytes.ok() && elapsed_time > kLagTimeout)
        throw UnavailableError(std::string(bytes.status().message()));
      if (elapsed_time > kCheckpointTimeout)
        throw_error<UnavailableError>("{}: no checkpoint within {}", node_name_,
                                      format_duration(kCheckpointTimeout));
      request_.on_progress(0);
      std::this_thread::sleep_for(kCheckpointPollInterval);
    }
  }

  // A recent table without a base is that of an interrupted upload. A prune may be deleting an older one.
  bool is_reusable(const TableInfo& table) const {
    const std::optional<ObjectInfo> object = archive_.find_table(table);
    return object &&
           (previous_tables_.contains(object->name) ||
            read_wall_clock() - object->modification_time < kTableGracePeriod / 4) &&
           archive_.get_store().is_readable(object->name);
  }

  std::string read_table_part(const TableInfo& table, uint64_t offset) {
    absl::StatusOr<std::string> part = client_.read_table(node_, request_.shard, table.table_id, offset);
    // The second call has a longer timeout.
    if (absl::IsDeadlineExceeded(part.status()))
      part = client_.read_table(node_, request_.shard, table.table_id, offset);
    if (absl::IsNotFound(part.status())) throw CheckpointLostError(std::string(part.status().message()));
    if (!part.ok()) throw UnavailableError(std::string(part.status().message()));
    request_.on_progress(part->size());
    return *std::move(part);
  }

  std::string download_table(const TableInfo& table) {
    std::string bytes;
    bytes.reserve(table.size + kMaxTrailerBytes);
    while (bytes.size() < table.size) {
      const std::string part = read_table_part(table, bytes.size());
      if (part.empty()) break;
      bytes += part;
    }
    if (bytes.size() != table.size || extend_crc64(0, bytes) != table.checksum)
      throw_error<UnavailableError>("{}: the table file {:016x} is corrupt", node_name_, table.file_id);
    return bytes;
  }

  ReplicaClient& client_;
  Archive& archive_;
  const BaseRequest& request_;
  const NodeId node_;
  const std::string node_name_;
  std::set<std::string> previous_tables_;
};

}  // namespace

NodeFilter match_source_node(const std::optional<BaseObject>& base) {
  return [name = base ? base->source_node : ""](const ClusterConfig& config, NodeId node) {
    return config.nodes[node].name == name;
  };
}

BaseName upload_base(ReplicaClient& client, Archive& archive, const BaseRequest& request) {
  std::vector<std::string> causes;
  for (const NodeId node : client.put_unresponsive_last(request.nodes)) {
    for (int checkpoint_count = 1;; ++checkpoint_count) {
      try {
        return BaseUpload(client, archive, request, node).upload_checkpoint();
      } catch (const UnavailableError& error) {
        if (dynamic_cast<const CheckpointLostError*>(&error) != nullptr &&
            checkpoint_count < kMaxCheckpointCount)
          continue;
        causes.emplace_back(error.what());
        break;
      }
    }
  }
  throw_error<UnavailableError>("no replica serves a checkpoint of shard {} ({})", request.shard,
                                fmt::join(causes, "; "));
}

}  // namespace tideline::archive
