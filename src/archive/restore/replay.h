// Turns a shard's log into the rows of the snapshot at one clock. It does no I/O of its own.
#pragma once

#include "archive/log/log_cursor.h"

namespace tideline::archive {

// Advances `cursor`, whose logged clock is below `clock`, to the first epoch that resolves `clock`. Applied
// in order to the rows at the cursor, the writes that it passes to `write_row` give the snapshot at `clock`.
// `horizons` follow those of the cursor while they are in effect at `clock`. `on_read` receives the size of
// each epoch.
void replay_to_clock(LogCursor& cursor, EpochSource& source, uint64_t clock, Horizons& horizons,
                     absl::FunctionRef<void(const RowKey&, const Value&)> write_row,
                     absl::FunctionRef<void(size_t)> on_read);

// Advances `cursor` to the epoch `index`.
void replay_to_index(LogCursor& cursor, EpochSource& source, EpochIndex index, LogState::RowWriter write_row);

}  // namespace tideline::archive
