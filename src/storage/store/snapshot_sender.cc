#include "storage/store/snapshot_sender.h"

#include <fcntl.h>

#include "ports/chunk_demand.h"

namespace tideline {

std::string SnapshotSender::read_chunk(NodeId follower, EpochIndex min_index,
                                       std::string_view request_bytes) {
  FileRequest request;
  ChunkDemand demand;
  if (!decode(request_bytes, demand) || !decode_snapshot_message(demand.missing_data, request)) request = {};
  request.ranges.resize(std::min(request.ranges.size(), kMaxSnapshotRangeCount));
  PinnedSnapshot& snapshot = snapshots_[follower];
  if (snapshot.manifest.empty() || snapshot.manifest_checksum != request.manifest_checksum ||
      snapshot.index < min_index) {
    snapshot = pin_current_version();
  }
  if (snapshot.manifest_checksum != request.manifest_checksum) {
    request.ranges = {{kManifestId, 0}};
    demand.skipped_chunk_count = 0;
  }
  snapshot.last_request_time = std::chrono::steady_clock::now();

  FileChunk chunk{snapshot.index, snapshot.manifest_checksum, snapshot.manifest.size(), {}};
  size_t total_size = 0;
  uint64_t skipped_bytes = uint64_t{demand.skipped_chunk_count} * kSnapshotChunkBytes;
  for (FileRequest::Range& range : request.ranges) {
    if (total_size == kSnapshotChunkBytes) break;
    if (const auto table = snapshot.tables.find(range.table_id); table != snapshot.tables.end()) {
      const uint64_t size = table->second->get_info().size;
      const uint64_t byte_count = std::min(skipped_bytes, size - std::min(size, range.offset));
      skipped_bytes -= byte_count;
      range.offset += byte_count;
      if (range.offset >= size) continue;
    }
    chunk.pieces.push_back(
        {range.table_id, range.offset, read_range(snapshot, range, kSnapshotChunkBytes - total_size)});
    total_size += chunk.pieces.back().bytes.size();
  }
  context_.counters.snapshot_sent_bytes += total_size;
  return wrap_in_envelope(encode(chunk));
}

void SnapshotSender::release_idle_snapshots(std::chrono::milliseconds timeout) {
  const auto now = std::chrono::steady_clock::now();
  std::erase_if(snapshots_,
                [&](const auto& entry) { return now - entry.second.last_request_time > timeout; });
  if (snapshots_.empty()) verified_prefixes_.clear();
}

SnapshotSender::PinnedSnapshot SnapshotSender::pin_current_version() const {
  auto [version, manifest] = versions_.read_manifest();
  PinnedSnapshot snapshot{version->checkpoint->index, std::move(manifest)};
  snapshot.manifest_checksum = extend_crc64(0, snapshot.manifest);
  version->visit_tables([&](const auto& table) { snapshot.tables[table->get_info().table_id] = table; });
  return snapshot;
}

std::string SnapshotSender::read_range(const PinnedSnapshot& snapshot, const FileRequest::Range& range,
                                       size_t max_bytes) {
  if (range.table_id == kManifestId) {
    return snapshot.manifest.substr(std::min<uint64_t>(range.offset, snapshot.manifest.size()), max_bytes);
  }
  const auto entry = snapshot.tables.find(range.table_id);
  if (entry == snapshot.tables.end() || range.offset >= entry->second->get_info().size) return {};
  const Table& table = *entry->second;
  const size_t size = std::min<uint64_t>(max_bytes, table.get_info().size - range.offset);
  std::string bytes = File(context_.file_system, table.get_path(), O_RDONLY).read_string(size, range.offset);
  if (bytes.size() != size) throw_corruption(table.get_path(), "{} is truncated");
  verify_piece(table, range.offset, bytes);
  return bytes;
}

// A receiver rejects a damaged table and asks for it again from its start, so the sender must notice too.
void SnapshotSender::verify_piece(const Table& table, uint64_t offset, std::string_view bytes) {
  auto& [size, checksum] = verified_prefixes_[table.get_info().table_id];
  if (offset > size || offset + bytes.size() <= size) return;
  checksum = extend_crc64(checksum, bytes.substr(size - offset));
  size = offset + bytes.size();
  if (size < table.get_info().size) return;
  if (checksum != table.get_info().checksum) {
    throw_corruption(table.get_path(), "checksum mismatch in {}");
  }
  verified_prefixes_.erase(table.get_info().table_id);
}

}  // namespace tideline
