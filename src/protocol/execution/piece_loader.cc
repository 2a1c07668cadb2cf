#include "protocol/execution/piece_loader.h"

namespace tideline {
namespace {

// These bound how far the rows in memory can exceed kMaxReadBytes.
constexpr int kMaxConcurrentScanLoads = 8;
constexpr int kMaxConcurrentKeyLoads = 128;
constexpr size_t kMaxOverdraftBytes = kMaxReadBytes + 4 * kMaxValueBytes;

KeySpace get_key_space(const Operation& operation) {
  if (operation.is_range()) return KeySpace::kRanges;
  if (operation.kind == OperationKind::kCheckCondition) return KeySpace::kConditions;
  return operation.kind == OperationKind::kStampedPut ? KeySpace::kPrefix : KeySpace::kItem;
}

// Returns the lock that `operation` would need if it were the only one on its key.
LockMode get_own_mode(const PieceOperation& operation) {
  if (!operation.is_write()) return LockMode::kRead;
  return operation.is_exact() ? LockMode::kWrite : LockMode::kDelta;
}

}  // namespace

void PieceLoader::prefetch_rows(const PieceContent& content) {
  uint64_t prefetched_hash = 0;
  for (const PieceOperation& operation : content.operations) {
    if (std::exchange(prefetched_hash, operation.partition_name.table_hash) !=
        operation.partition_name.table_hash)
      overlay_.prefetch_partition(operation.partition_name);
    if (!operation.reads_item()) continue;
    reader_.prefetch_row(
        {RowKind::kItem, operation.partition, operation.item, operation.partition_name.stored_hash});
  }
  for (const RequestRow& row : content.request_rows) {
    overlay_.prefetch_request(row.partition_name, content.request_id.id);
    reader_.prefetch_row(
        {RowKind::kRequest, row.partition_name.name, content.request_id.id, row.partition_name.stored_hash});
  }
}

const Partition* PieceLoader::bind_keys(PieceContent& content) {
  content.is_bound = true;
  Partition* partition = nullptr;
  bool is_alone = false;
  const auto find_partition = [&](const PartitionName& name) -> Partition& {
    if (partition != nullptr && partition->table_hash == name.table_hash &&
        are_equal_bytes(partition->get_name(), name.name))
      return *partition;
    const bool is_first = partition == nullptr;
    partition = &overlay_.find_or_create_partition(name);
    is_alone = is_first && !partition->has_keys();
    return *partition;
  };
  bool has_scans = false;
  for (PieceOperation& operation : content.operations) {
    const KeySpace space = get_key_space(operation);
    operation.key = Overlay::find_or_create_key(find_partition(operation.partition_name), space,
                                                space == KeySpace::kRanges ? "" : operation.item);
    content.has_expressions |= !operation.expressions.empty();
    has_scans |= space == KeySpace::kRanges;
    if (space == KeySpace::kItem && operation.item.size() >= kStampSuffixBytes) {
      operation.prefix_key =
          Overlay::find_or_create_key(*partition, KeySpace::kPrefix, get_stamp_prefix(operation.item));
    }
  }
  if (overlay_.may_have_shadow_rows()) content.add_shadow_rows();
  for (RequestRow& row : content.request_rows) {
    const KeySpace space = row.role == RowRole::kShadow ? KeySpace::kShadowRequest : KeySpace::kRequest;
    const Partition* bound_partition = partition;
    Partition& row_partition = find_partition(row.partition_name);
    // A later evaluation must bind the row, so a piece with many rows gains nothing by waiting for that.
    const bool needs_no_key = content.request_rows.size() == 1 && &row_partition == bound_partition &&
                              overlay_.is_request_absent(row_partition, content.request_id.id);
    if (!needs_no_key) row.key = Overlay::find_or_create_key(row_partition, space, content.request_id.id);
  }
  choose_lock_modes(content);
  if (has_scans) create_scan_buffers(content);
  return is_alone ? partition : nullptr;
}

void PieceLoader::bind_request_key(PieceContent& content) {
  if (content.request_rows.size() != 1 || content.request_rows[0].key.get() != nullptr) return;
  RequestRow& row = content.request_rows[0];
  row.key = Overlay::find_or_create_key(overlay_.find_or_create_partition(row.partition_name),
                                        KeySpace::kRequest, content.request_id.id);
}

void PieceLoader::choose_lock_modes(PieceContent& content) {
  accesses_.clear();
  for (PieceOperation& operation : content.operations) {
    const LockMode mode = get_own_mode(operation);
    Access& access = accesses_.find_or_create_access(*operation.key, mode);
    operation.is_value_known = access.has_value;
    access.has_value |= operation.expressions.empty();
    if (access.mode != mode) access.mode = LockMode::kWrite;
    if (operation.kind != OperationKind::kAdd) continue;
    // Adds form one delta only if their total is known to fit in one.
    access.has_computed_add |= !operation.expressions.empty();
    if ((++access.add_count > 1 && access.has_computed_add) ||
        __builtin_add_overflow(access.amount, operation.amount, &access.amount)) {
      access.mode = LockMode::kWrite;
    }
  }
  for (PieceOperation& operation : content.operations) {
    // A scan of the same partition may have to return the result of an add.
    const Key* range_key = operation.key->partition->range_key;
    const bool is_scanned_add = operation.kind == OperationKind::kAdd && range_key != nullptr &&
                                accesses_.find_access(*range_key) != nullptr;
    operation.mode = is_scanned_add ? LockMode::kWrite : accesses_.find_access(*operation.key)->mode;
  }
}

void PieceLoader::create_scan_buffers(PieceContent& content) {
  struct ScannedPartition {
    ScanBuffer* buffer = nullptr;
    size_t scan_count = 0;
    size_t delete_count = 0;
  };
  absl::flat_hash_map<const Partition*, ScannedPartition> partitions;
  for (PieceOperation& operation : content.operations) {
    if (operation.kind == OperationKind::kDelete) ++partitions[operation.key->partition].delete_count;
    if (!operation.is_range()) continue;
    auto& [buffer, scan_count, delete_count] = partitions[operation.key->partition];
    if (buffer == nullptr) buffer = &content.scan_buffers.emplace_front(scan_loader_, *operation.key);
    operation.scan_buffer = buffer;
    ++scan_count;
    buffer->set_expected_hidden_count((delete_count + scan_count - 1) / scan_count);
  }
}

Key* PieceLoader::load_request_rows(PieceContent& content) {
  // A row can have kMaxResultBytes, and no result of an overdraft is discarded.
  const int max_load_count = budget_.has_overdraft() ? 1 : kMaxConcurrentKeyLoads;
  Key* loading_key = nullptr;
  int load_count = 0;
  for (size_t index = content.loaded_request_row_count;
       index < content.request_rows.size() && load_count < max_load_count; ++index) {
    const RequestRow& row = content.request_rows[index];
    if (row.key.get() == nullptr) continue;
    Key& key = *row.key;
    if (!key.versions.has_value() && !overlay_.load_key(key)) {
      loading_key = &key;
      ++load_count;
      if (budget_.has_refused_load()) break;
    } else if (const Value value = key.versions.get_value();
               value.is_present() && !may_pass_row(row.role, content.request_id.scope, value.bytes)) {
      break;
    } else if (loading_key == nullptr) {
      content.loaded_request_row_count = static_cast<uint32_t>(index + 1);
    }
  }
  return loading_key;
}

Key* PieceLoader::load_rows(PieceContent& content) {
  const size_t buffered_byte_count = count_buffered_bytes(content);
  size_t byte_count = content.loaded_byte_count;
  Key* loading_key = nullptr;
  int key_load_count = 0;
  int scan_load_count = 0;
  for (size_t index = content.loaded_operation_count; index < content.operations.size(); ++index) {
    const PieceOperation& operation = content.operations[index];
    // Scanned rows do not count against the limit on values. If they stopped the loads of keys, the
    // evaluation would restart for each key.
    const size_t counted_bytes = byte_count + (operation.is_range() ? buffered_byte_count : 0);
    if (counted_bytes > kMaxReadBytes || key_load_count == kMaxConcurrentKeyLoads ||
        scan_load_count == kMaxConcurrentScanLoads) {
      break;
    }
    if (loading_key != nullptr) {
      if (budget_.has_refused_load()) break;
      // No result of an overdraft is discarded, so each load counts with its maximum size.
      const size_t pending_bytes = key_load_count * kMaxValueBytes + scan_load_count * kMaxScanPageBytes;
      if (budget_.has_overdraft() && counted_bytes + pending_bytes >= kMaxOverdraftBytes) break;
    }
    Key& key = *operation.key;
    if (ScanBuffer* buffer = operation.scan_buffer) {
      const ItemRange range = operation.get_range();
      if (!range.is_empty() && !buffer->get_loaded_ranges().find_leading_part(range, operation.is_reverse)) {
        // A load of an earlier batch may cover the range.
        if (scan_load_count == 0 && buffer->is_loading()) return &key;
        buffer->start_load(range, operation.is_reverse, operation.get_row_limit());
        loading_key = &key;
        ++scan_load_count;
      }
    } else if (operation.reads_item() && !operation.is_value_known) {
      if (key.versions.has_value() || overlay_.load_key(key)) {
        byte_count += key.versions.get_exact_value().bytes.size();
      } else {
        loading_key = &key;
        ++key_load_count;
      }
    }
    // Resuming from the first operation after each batch would take quadratic time.
    if (loading_key == nullptr) {
      content.loaded_operation_count = static_cast<uint32_t>(index + 1);
      content.loaded_byte_count = byte_count;
    }
  }
  return loading_key;
}

int PieceLoader::get_max_scan_load_count() const {
  return budget_.has_overdraft() || budget_.has_refused_load() ? 1 : kMaxConcurrentScanLoads;
}

void PieceLoader::release_overdraft(PieceContent& content) {
  overlay_.release_overdraft();
  release_scanned_rows(content);
}

void release_scanned_rows(PieceContent& content) {
  for (ScanBuffer& buffer : content.scan_buffers) buffer.release_rows();
  content.loaded_operation_count = 0;
  content.loaded_byte_count = 0;
  content.scan_progress.reset();
}

size_t count_buffered_bytes(const PieceContent& content) {
  size_t byte_count = 0;
  for (const ScanBuffer& buffer : content.scan_buffers) byte_count += buffer.get_byte_count();
  return byte_count;
}

}  // namespace tideline
