#include "sim/devices/snapshot_transfer.h"

#include <algorithm>

#include "ports/chunk_demand.h"

namespace tideline::sim {
namespace {

constexpr size_t kMaxImageCount = 4;

struct SnapshotRequest {
  uint64_t id = 0;
  size_t offset = 0;

  TIDELINE_FIELDS(id, offset)
};

struct SnapshotChunk {
  // SnapshotRequest::id. It keeps a delayed first chunk from restarting a transfer.
  uint64_t requested_id = 0;
  uint64_t id = 0;
  EpochIndex index = 0;
  size_t offset = 0;
  std::string_view bytes;
  uint64_t total_bytes = 0;

  TIDELINE_FIELDS(requested_id, id, index, offset, bytes, total_bytes)
};

}  // namespace

std::optional<std::string> SnapshotSource::read_chunk(const ShardDisk& disk, EpochIndex min_index,
                                                      std::string_view request, size_t chunk_bytes) {
  SnapshotRequest next;
  ChunkDemand demand;
  if (!decode(request, demand) || !decode(demand.missing_data, next)) return std::nullopt;
  next.offset += demand.skipped_chunk_count * chunk_bytes;
  auto image = std::find_if(images_.begin(), images_.end(), [&](const Image& candidate) {
    return candidate.id == next.id && candidate.index >= min_index;
  });
  if (image == images_.end()) {
    if (disk.checkpoint.index < std::max<EpochIndex>(min_index, 1)) return std::nullopt;
    if (images_.empty() || images_.front().index != disk.checkpoint.index) {
      std::string bytes = encode(disk.checkpoint.index, disk.checkpoint.metadata, disk.rows.encode_rows());
      images_.push_front({hash_bytes(bytes), disk.checkpoint.index, std::move(bytes)});
      if (images_.size() > kMaxImageCount) images_.pop_back();
    }
    image = images_.begin();
  }
  const size_t offset = image->id == next.id ? std::min(next.offset, image->bytes.size()) : 0;
  return encode(SnapshotChunk{next.id, image->id, image->index, offset,
                              std::string_view(image->bytes).substr(offset, chunk_bytes),
                              image->bytes.size()});
}

EpochIndex get_snapshot_index(std::string_view chunk) {
  SnapshotChunk decoded;
  require_condition(decode(chunk, decoded), "a snapshot chunk of {} bytes is malformed", chunk.size());
  return decoded.index;
}

std::string make_snapshot_request(const ShardDisk& disk) {
  const PartialSnapshot& partial = disk.partial_snapshot;
  const std::string missing_data = encode(SnapshotRequest{partial.id, partial.bytes.size()});
  return encode(ChunkDemand{.received_bytes = partial.bytes.size(),
                            .total_bytes = partial.total_bytes,
                            .chunk_bytes = partial.chunk_bytes,
                            .missing_data = missing_data});
}

bool persist_snapshot_chunk(ShardDisk& disk, EpochIndex min_index, std::string_view chunk) {
  PartialSnapshot& partial = disk.partial_snapshot;
  SnapshotChunk decoded;
  if (!decode(chunk, decoded) || decoded.requested_id != partial.id) return false;
  if (decoded.index < min_index) {
    // The stored part is obsolete too, and the next request must not resume it.
    if (decoded.id == partial.id) partial = {};
    return false;
  }
  if (decoded.id != partial.id) partial = {decoded.id, {}, decoded.total_bytes, decoded.bytes.size()};
  if (decoded.offset != partial.bytes.size()) return false;
  partial.bytes += decoded.bytes;
  std::string_view rows;
  if (hash_bytes(partial.bytes) != partial.id) return false;
  require_condition(decode(partial.bytes, disk.checkpoint.index, disk.checkpoint.metadata, rows),
                    "snapshot {} is malformed", partial.id);
  disk.rows = Rows::decode_rows(rows);
  partial = {};
  return true;
}

}  // namespace tideline::sim
