#include "archive/restore/replay.h"

#include <absl/container/flat_hash_map.h>

#include "archive/archive_error.h"
#include "storage/row/stored_key.h"

namespace tideline::archive {
namespace {

std::vector<Epoch> read_next_epochs(const LogCursor& cursor, EpochSource& source) {
  std::vector<Epoch> epochs = source.read_epochs(cursor.get_last_epoch());
  if (epochs.empty()) throw_error("the log ends too early, at epoch {}", cursor.get_last_epoch().index);
  return epochs;
}

}  // namespace

void replay_to_clock(LogCursor& cursor, EpochSource& source, uint64_t clock, Horizons& horizons,
                     absl::FunctionRef<void(const RowKey&, const Value&)> write_row,
                     absl::FunctionRef<void(size_t)> on_read) {
  // Deltas resolve out of stamp order, so the logged result of one may include later ones. Sums wrap around.
  absl::flat_hash_map<std::string, uint64_t> skipped_amounts;
  KeyEncoder key_encoder;
  const auto follow_horizons = [&] {
    if (cursor.get_horizons().clock <= clock) horizons = cursor.get_horizons();
  };
  const auto filter_row = [&](const RowKey& key, const Value& value, const RowVersion& version) {
    if (cursor.get_horizons().clock != horizons.clock) follow_horizons();
    if (version.clock > clock) {
      if (version.delta_amount)
        skipped_amounts[std::string(key_encoder.encode_key(key))] += *version.delta_amount;
      return;
    }
    if (!version.delta_amount || skipped_amounts.empty()) return write_row(key, value);
    const auto skipped = skipped_amounts.find(std::string(key_encoder.encode_key(key)));
    const uint64_t amount = skipped == skipped_amounts.end() ? 0 : skipped->second;
    write_row(key, Value::make_integer(static_cast<int64_t>(static_cast<uint64_t>(value.integer) - amount)));
  };
  follow_horizons();
  while (true) {
    for (const Epoch& epoch : read_next_epochs(cursor, source)) {
      cursor.apply_epoch(epoch, filter_row);
      follow_horizons();
      on_read(epoch.payload->size());
      if (cursor.get_logged_clock() >= clock && cursor.compute_resolved_clock() >= clock) return;
    }
  }
}

void replay_to_index(LogCursor& cursor, EpochSource& source, EpochIndex index,
                     LogState::RowWriter write_row) {
  while (cursor.get_last_epoch().index < index) {
    for (const Epoch& epoch : read_next_epochs(cursor, source)) {
      if (epoch.index <= index) cursor.apply_epoch(epoch, write_row);
    }
  }
}

}  // namespace tideline::archive
