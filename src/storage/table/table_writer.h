#pragma once

#include "storage/table/table.h"

namespace tideline {

struct RunWriteOptions {
  Family family = kItemFamily;
  // A serving store will read the run, so its items are written through the page cache.
  bool is_serving = false;
  // Null for a run that is written at full speed.
  CompactionPacer* pacer = nullptr;
  // Each table gets a summary of these history prefixes.
  std::shared_ptr<const Horizons> horizons = std::make_shared<const Horizons>();
};

// True if the table, which has requests, is below half of the size at which a RunWriter ends one.
bool is_small_table(const TableInfo& info, const MemoryBudget& budget);

// Writes rows to new tables of bounded size. A thread may have one writer of each family at a time.
class RunWriter {
 public:
  RunWriter(StoreContext& context, Path directory, const RunWriteOptions& options);
  ~RunWriter();

  // Takes the rows in key order. `value` is an encoded Value.
  void add_row(std::string_view key, std::string_view value);
  // Syncs the rows so far. The next row starts a new table.
  void finish_open_table() {
    if (table_writer_) finish_table();
  }
  // Does all of finish_run but the sync, so that several runs share a commit of the file system's journal. No
  // row may follow.
  void write_remainder();
  // Returns the synced tables in key order. It does not sync the directory.
  std::vector<TableInfo> finish_run();
  uint64_t get_written_bytes() const;
  // Removes the files of an unfinished run.
  void discard_run();

 private:
  class TableWriter;

  void start_table();
  void finish_table();

  StoreContext& context_;
  const Path directory_;
  const RunWriteOptions options_;
  std::unique_ptr<TableWriter> table_writer_;
  std::vector<TableInfo> tables_;
};

}  // namespace tideline
