// Prepares a piece for its evaluation: creates its keys, chooses their lock modes, and reads their rows from
// the store in batches. It looks at values before any lock is tested, so it never decides an outcome.
#pragma once

#include "protocol/execution/access_table.h"
#include "protocol/execution/piece.h"

namespace tideline {

class PieceLoader {
 public:
  PieceLoader(Overlay& overlay, StoreReader& reader, ScanLoader& scan_loader, LoadBudget& budget)
      : overlay_(overlay), reader_(reader), scan_loader_(scan_loader), budget_(budget) {}

  // Starts to fetch the memory that bind_keys and load_rows will touch.
  void prefetch_rows(const PieceContent& content);
  // Starts to fetch what that memory points to.
  void prefetch_users(const PieceContent& content) const {
    if (!content.operations.empty()) overlay_.prefetch_users(content.operations.front().partition_name);
  }
  // Returns the piece's partition if it has only one, and nothing else uses that. Otherwise returns null.
  const Partition* bind_keys(PieceContent& content);
  // Creates the key that bind_keys has omitted (RequestRow::key), since the row may have changed meanwhile.
  void bind_request_key(PieceContent& content);
  // Starts the next batch of reads of request rows, and returns a key that waits for one. Returns null if
  // they are in memory up to the first that exists.
  Key* load_request_rows(PieceContent& content);
  // Starts the next batch of reads, and returns a key that waits for one. Returns null if all rows are in
  // memory, or if they exceed kMaxReadBytes. The evaluation then rejects the piece, or loads what it lacks.
  Key* load_rows(PieceContent& content);
  // Returns how many scans of the piece that is being evaluated may wait for the store at one time.
  int get_max_scan_load_count() const;
  // Frees what `content` has loaded with the overdraft permit. Its next evaluation loads that again.
  void release_overdraft(PieceContent& content);

 private:
  void choose_lock_modes(PieceContent& content);
  void create_scan_buffers(PieceContent& content);

  Overlay& overlay_;
  StoreReader& reader_;
  ScanLoader& scan_loader_;
  const LoadBudget& budget_;
  AccessTable accesses_;
};

// Frees the rows that the scans of `content` hold. Its next evaluation loads them again.
void release_scanned_rows(PieceContent& content);
// Returns the bytes of the rows that the scans of `content` hold.
size_t count_buffered_bytes(const PieceContent& content);

}  // namespace tideline
