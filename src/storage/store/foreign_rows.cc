#include "storage/store/foreign_rows.h"

namespace tideline {
namespace {

class OwnedCursor final : public RowCursor {
 public:
  OwnedCursor(std::unique_ptr<RowCursor> rows, Tree tree, const PartitionSet& partitions)
      : rows_(std::move(rows)), tree_(tree), partitions_(partitions) {}

  bool advance_row() override {
    while (rows_->advance_row()) {
      key_ = rows_->get_key();
      value_ = rows_->get_value();
      if (is_bound() || is_owned_row(partitions_, tree_, key_)) return true;
    }
    return false;
  }

 private:
  const std::unique_ptr<RowCursor> rows_;
  const Tree tree_;
  const PartitionSet& partitions_;
};

}  // namespace

bool is_owned_row(const PartitionSet& partitions, Tree tree, std::string_view stored_key) {
  if (tree == kRequestTree) {
    const std::optional<RowKey> key = parse_request_key(stored_key);
    return !key || partitions.contains(key->partition, key->partition_hash);
  }
  std::string_view partition;
  return !Decoder(stored_key.substr(std::min(sizeof(PartitionTag), stored_key.size()))).read(partition) ||
         partitions.contains(partition, hash_bytes(partition));
}

std::unique_ptr<RowCursor> make_owned_cursor(std::unique_ptr<RowCursor> rows, Tree tree,
                                             const PartitionSet& partitions) {
  return std::make_unique<OwnedCursor>(std::move(rows), tree, partitions);
}

void narrow_version(Version& version, std::shared_ptr<const StoreOwnership> ownership) {
  version.ownership = std::move(ownership);
  for (const Family family : {kItemFamily, kStampedFamily}) {
    for (Run& run : version.runs[family]) {
      RunSample sample = *run.sample;
      const size_t live_count = sample.live_keys.size();
      if (live_count == 0) continue;
      std::erase_if(sample.live_keys, [&](const std::string& key) {
        return !is_owned_row(version.ownership->partitions, kItemTree, key);
      });
      // The keys of the garbage are unknown, so it is taken to be split like the live rows.
      sample.row_count = static_cast<uint32_t>(sample.row_count * sample.live_keys.size() / live_count);
      run.sample = std::make_shared<const RunSample>(std::move(sample));
    }
  }
}

}  // namespace tideline
