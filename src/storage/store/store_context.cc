#include "storage/store/store_context.h"

#include <rocksdb/options.h>
#include <rocksdb/table.h>
#include <unistd.h>

namespace tideline {
namespace {

std::shared_ptr<const rocksdb::Options> make_table_options() {
  rocksdb::BlockBasedTableOptions table_options;
  // Every page of rows is a block of its own.
  table_options.block_size = 1;
  // The page cache holds pages and index partitions. RocksDB's cache cost more CPU than it saved.
  table_options.no_block_cache = true;
  table_options.index_type = rocksdb::BlockBasedTableOptions::kTwoLevelIndexSearch;
  table_options.metadata_block_size = 1024;
  table_options.enable_index_compression = false;
  // A reused iterator reads at random.
  table_options.max_auto_readahead_size = 0;
  table_options.checksum = rocksdb::kXXH3;
  table_options.format_version = 5;
  auto options = std::make_shared<rocksdb::Options>();
  options->compression = rocksdb::kLZ4Compression;
  options->table_factory.reset(rocksdb::NewBlockBasedTableFactory(table_options));
  return options;
}

}  // namespace

StoreContext::StoreContext(FileSystem& file_system, StopSignal& stop_signal, MemoryBudget budget)
    : file_system(file_system),
      stop_signal(stop_signal),
      budget(budget),
      max_open_table_count(sysconf(_SC_OPEN_MAX) / 4),
      table_options(make_table_options()),
      read_pool({"store-read", 8, 0}, stop_signal),
      flush_pool({"store-flush", 4, 2}, stop_signal),
      compaction_pool({"store-compact", 3, 5}, stop_signal),
      digest_pool({"store-digest", 2, 10}, stop_signal),
      maintenance_pool({"store-maintain", 4, 5}, stop_signal) {}

void StoreContext::stop_threads() {
  for (ThreadPool* pool : {&read_pool, &flush_pool, &compaction_pool, &digest_pool, &maintenance_pool})
    pool->stop_threads();
}

}  // namespace tideline
