#include "storage/store/table_writer.h"

#include <fcntl.h>
#include <rocksdb/env.h>
#include <rocksdb/sst_file_writer.h>

#include <optional>

#include "storage/io/checksum.h"

namespace tideline {
namespace {

constexpr size_t kTargetPageBytes = 4000;
constexpr size_t kMaxTableRowBytes = size_t{256} << 20;
// A log sync may queue behind one such write.
constexpr size_t kWriteBytes = size_t{256} << 10;
// A new request id is tested against every run, so that tree needs the lower false-positive rate.
constexpr std::array<size_t, kTreeCount> kFilterBitsPerHash = {10, 16};

// The file under a table. It computes the file's checksum, and writes at a steady pace.
class TableFile {
 public:
  TableFile(FileSystem& file_system, const Path& path, bool should_cache_pages)
      : file_(file_system, path, O_WRONLY | O_CREAT | O_EXCL | (should_cache_pages ? 0 : O_DIRECT)),
        should_cache_pages_(should_cache_pages) {
    buffer_.reserve_bytes(kWriteBytes);
  }

  void append_bytes(std::string_view bytes) {
    checksum_ = extend_crc64(checksum_, bytes);
    while (!bytes.empty()) {
      const size_t size = bytes.copy(buffer_.get_data() + buffered_size_, kWriteBytes - buffered_size_);
      bytes.remove_prefix(size);
      buffered_size_ += size;
      if (buffered_size_ == kWriteBytes) write_buffer();
    }
  }

  // Syncs the file, and sets its size and checksum in `info`.
  void finish_file(TableInfo& info) {
    write_buffer();
    file_.truncate_to(written_size_);
    file_.sync_data();
    info.size = written_size_;
    info.checksum = checksum_;
  }

 private:
  void write_buffer() {
    const size_t padded_size = round_up_to_page(buffered_size_);
    std::memset(buffer_.get_data() + buffered_size_, 0, padded_size - buffered_size_);
    file_.write_bytes({buffer_.get_data(), padded_size}, written_size_);
    if (should_cache_pages_) file_.write_back(written_size_, padded_size);
    written_size_ += std::exchange(buffered_size_, 0);
  }

  File file_;
  const bool should_cache_pages_;
  AlignedBuffer buffer_;
  size_t buffered_size_ = 0;
  uint64_t written_size_ = 0;
  uint64_t checksum_ = 0;
};

// Directs the output of RocksDB's table builder to a TableFile.
class TableEnvironment final : public rocksdb::EnvWrapper {
 public:
  explicit TableEnvironment(TableFile& file) : EnvWrapper(Env::Default()), file_(file) {}

  rocksdb::Status NewWritableFile(const std::string& /*name*/, std::unique_ptr<rocksdb::WritableFile>* result,
                                  const rocksdb::EnvOptions& /*options*/) override {
    *result = std::make_unique<Output>(file_);
    return rocksdb::Status::OK();
  }

 private:
  class Output final : public rocksdb::WritableFile {
   public:
    explicit Output(TableFile& file) : file_(file) {}

    using WritableFile::Append;
    rocksdb::Status Append(const rocksdb::Slice& bytes) override {
      // RocksDB is not exception-safe.
      try {
        file_.append_bytes(bytes.ToStringView());
        return rocksdb::Status::OK();
      } catch (const StorageError& error) {
        return rocksdb::Status::IOError(error.what());
      }
    }
    // TableFile::finish_file does the work of these.
    rocksdb::Status Flush() override { return rocksdb::Status::OK(); }
    rocksdb::Status Sync() override { return rocksdb::Status::OK(); }
    rocksdb::Status Close() override { return rocksdb::Status::OK(); }

   private:
    TableFile& file_;
  };

  TableFile& file_;
};

class TableWriter {
 public:
  TableWriter(StoreContext& context, const Path& directory, const RunWriteOptions& options)
      : context_(context),
        tree_(options.tree),
        info_{.file_id = generate_unique_id()},
        path_(get_table_path(directory, info_.file_id)),
        file_(context.file_system, path_, options.should_cache_pages),
        environment_(file_),
        writer_(make_file_options(), make_options(), nullptr, /*invalidate_page_cache=*/false) {
    check_table_status(writer_.Open(path_), path_);
  }

  // Bounds the memory of the filter's hashes.
  bool is_full() const {
    return row_bytes_ >= std::min(kMaxTableRowBytes, context_.budget.total / 16) ||
           hashes_.size() >= context_.budget.total / 2048;
  }

  void add_row(std::string_view key, std::string_view value) {
    const size_t common_size = get_common_prefix_size(get_last_key(), key);
    const bool is_new_partition = hashes_.empty() || common_size < partition_prefix_size_;
    // A page ends between partitions if possible, so that a scan of a small partition reads one page.
    if (page_size_ >= (is_new_partition || tree_ == kRequestTree ? 1 : 2) * kTargetPageBytes) write_page();
    if (hashes_.empty()) info_.first_key = key;
    if (tree_ == kItemTree && is_new_partition) {
      const std::string_view prefix = get_partition_prefix(key);
      partition_prefix_size_ = prefix.size();
      hashes_.push_back(hash_bytes(prefix));
    }
    hashes_.push_back(hash_bytes(key));

    const size_t shared_size = page_size_ == 0 ? 0 : common_size;
    const size_t max_page_size = page_size_ + 2 * codec_internal::kMaxVarintBytes + key.size() + value.size();
    if (max_page_size > page_.size()) page_.resize(2 * max_page_size);
    codec_internal::Encoder<codec_internal::MemorySink> encoder{{page_.data() + page_size_}};
    encoder(shared_size, key.substr(shared_size));
    encoder.put_bytes(value);
    page_size_ = encoder.cursor - page_.data();

    if (key.size() >= page_key_.size()) page_key_.resize(2 * key.size());
    std::memcpy(page_key_.data() + 1, key.data(), key.size());
    last_key_size_ = key.size();
  }

  TableInfo finish_table() {
    write_page();
    const BloomFilter filter(hashes_, kFilterBitsPerHash[tree_]);
    check_table_status(writer_.Put(kFilterKey, filter.get_bytes()), path_);
    check_table_status(writer_.Finish(), path_);
    file_.finish_file(info_);
    info_.filter_size = filter.get_bytes().size();
    info_.last_key = get_last_key();
    return info_;
  }

 private:
  static rocksdb::EnvOptions make_file_options() {
    rocksdb::EnvOptions options;
    // TableFile has the large buffer.
    options.writable_file_max_buffer_size = kPageBytes;
    return options;
  }

  rocksdb::Options make_options() {
    rocksdb::Options options = *context_.table_options;
    options.env = &environment_;
    return options;
  }

  std::string_view get_last_key() const { return {page_key_.data() + 1, last_key_size_}; }

  void write_page() {
    context_.stop_signal.throw_if_stopped();
    check_table_status(writer_.Put({page_key_.data(), 1 + last_key_size_}, {page_.data(), page_size_}),
                       path_);
    row_bytes_ += std::exchange(page_size_, 0);
  }

  StoreContext& context_;
  const Tree tree_;
  TableInfo info_;
  const Path path_;
  TableFile file_;
  TableEnvironment environment_;
  rocksdb::SstFileWriter writer_;
  // These two only grow. page_key_ is kPageKeyPrefix and the last key.
  std::string page_;
  std::string page_key_{kPageKeyPrefix};
  size_t page_size_ = 0;
  size_t last_key_size_ = 0;
  size_t partition_prefix_size_ = 0;
  size_t row_bytes_ = 0;
  std::vector<uint64_t> hashes_;
};

}  // namespace

std::vector<TableInfo> write_run(StoreContext& context, const Path& directory, RowCursor& cursor,
                                 const RunWriteOptions& options) {
  std::vector<TableInfo> tables;
  std::optional<TableWriter> writer;
  while (cursor.advance_row()) {
    if (options.should_drop_tombstones && cursor.is_tombstone()) continue;
    if (!writer) writer.emplace(context, directory, options);
    writer->add_row(cursor.get_key(), cursor.get_value());
    if (writer->is_full()) {
      tables.push_back(writer->finish_table());
      writer.reset();
    }
  }
  if (writer) tables.push_back(writer->finish_table());
  return tables;
}

}  // namespace tideline
