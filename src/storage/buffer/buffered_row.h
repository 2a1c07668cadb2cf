// The rows of a WriteBuffer.
#pragma once

#include "base/prefetch.h"
#include "ports/encoded_rows.h"
#include "storage/row/stored_key.h"

namespace tideline {

// Contiguous BufferedRows.
struct RowExtent {
  char* begin = nullptr;
  char* end = nullptr;
};

constexpr size_t kRowPrefetchDistance = 2048;

void visit_rows(const RowExtent& extent, auto visit) {
  for (const char* position = extent.begin; position != extent.end;) {
    prefetch_memory(position + kRowPrefetchDistance);
    prefetch_memory(position + kRowPrefetchDistance + kCacheLineBytes);
    const auto& row = *reinterpret_cast<const BufferedRow*>(position);
    position = row.get_end();
    visit(row);
  }
}

}  // namespace tideline
