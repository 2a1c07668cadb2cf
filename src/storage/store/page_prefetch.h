#pragma once

#include <span>

#include "storage/store/version.h"

namespace tideline {

// A key that is about to be read from the tables of `version`.
struct UpcomingRead {
  const Version* version;
  KeyProbe probe;
};

// Starts the disk reads that `reads` will probably need, all at once, and does not wait for their pages.
// Throws StorageError.
void prefetch_pages(std::span<const UpcomingRead> reads);

}  // namespace tideline
