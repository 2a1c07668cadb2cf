// Removes expired data from the rows of a store.
//
// A request id can be stored again after its row has expired, and the runs of requests have no order. So each
// run is filtered before it is merged. The horizons of a Version suffice, because the leader had logged the
// expiry before the second row.
#pragma once

#include "model/horizons.h"
#include "storage/row/family.h"
#include "storage/row/row_cursor.h"

namespace tideline {

// `value` is an encoded Value. Returns it, or its replacement in `buffer`, or none if the row has expired.
std::optional<std::string_view> filter_row(const Horizons& horizons, Tree tree, std::string_view stored_key,
                                           std::string_view value, std::string& buffer);

// Applies filter_row to `rows`, whose bounds pass. `horizons` must outlive the result.
std::unique_ptr<RowCursor> make_filtered_cursor(std::unique_ptr<RowCursor> rows, Tree tree,
                                                const Horizons& horizons);

}  // namespace tideline
