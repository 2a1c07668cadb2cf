// Named, immutable byte strings in a directory or an S3 bucket.
#pragma once

#include <filesystem>
#include <memory>
#include <optional>
#include <stop_token>
#include <string>
#include <string_view>
#include <vector>

#include "base/time.h"

namespace tideline::archive {

// A write that is interrupted may leave an object with this prefix.
constexpr char kTemporaryPrefix[] = ".tideline-incomplete/";

struct ObjectInfo {
  std::string name;
  uint64_t size = 0;
  // Since the Unix epoch.
  Duration modification_time{0};
  // Its storage class permits no read.
  bool is_offline = false;
};

struct StoreOptions {
  // How long a request is repeated while its failure is temporary.
  Duration retry_timeout = std::chrono::seconds(60);
  // A stop makes current and later requests to a server fail.
  std::stop_token stop_token;
};

// Thread-safe. Methods throw std::runtime_error.
class ObjectStore {
 public:
  virtual ~ObjectStore() = default;

  // Creates or replaces the object, atomically and durably.
  virtual void write_object(const std::string& name, std::string_view bytes) = 0;
  // These two return none if the object does not exist. Reading an offline object throws DamagedObjectError.
  virtual std::optional<std::string> read_object(const std::string& name) = 0;
  virtual std::optional<ObjectInfo> find_object(const std::string& name) = 0;
  // Tries to read the start of the object.
  virtual bool is_readable(const std::string& name) = 0;
  // Returns, in order, the first `max_count` objects whose names start with `prefix`, which ends in a slash,
  // and are greater than `start_after`.
  virtual std::vector<ObjectInfo> list_objects(const std::string& prefix, const std::string& start_after = "",
                                               size_t max_count = SIZE_MAX) = 0;
  // Removes all versions of the object, if it exists.
  virtual void remove_object(const std::string& name) = 0;
  // From now on, an absent volume must not pass for an empty store. It is recognized by the lack of the
  // object `name`, which exists.
  virtual void require_object(const std::string& name) = 0;
  // True if any object may become offline without a request of Tideline.
  virtual bool has_storage_classes() const { return false; }
};

// `url` is s3://BUCKET/PREFIX, file://PATH or a path. It creates nothing.
std::unique_ptr<ObjectStore> open_object_store(const std::string& url, const StoreOptions& options = {});
// Returns a form of `url` that does not depend on the working directory.
std::string make_absolute_url(const std::string& url);

std::unique_ptr<ObjectStore> open_directory_store(const std::filesystem::path& directory);
// `location` is BUCKET or BUCKET/PREFIX. The credentials, the region and the endpoint come from the
// environment.
std::unique_ptr<ObjectStore> open_s3_store(const std::string& location, const StoreOptions& options);

}  // namespace tideline::archive
