// Signed HTTP requests to one S3 bucket.
#pragma once

#include <atomic>
#include <memory>
#include <mutex>
#include <string>
#include <string_view>
#include <vector>

#include "archive/store/object_store.h"

namespace tideline::archive {

// Percent-encodes all but the unreserved characters of RFC 3986, as signatures require.
std::string escape_url_component(const std::string& text);

// Thread-safe.
class S3Client {
 public:
  struct Request {
    std::string method;
    // The escaped key, or "?" and the escaped query. libcurl 7.88 signs a query as it is, so it must be
    // sorted.
    std::string target;
    std::string_view body;
    // A GET needs only the first byte.
    bool is_probe = false;
  };

  struct Response {
    // 0 if the server has not answered.
    long status = 0;
    std::string body;
    // S3's name for the error, such as NoSuchKey.
    std::string error_code;
    // Empty after a success.
    std::string error_message;
    // A DELETE has only hidden the object, as it does in a bucket with versioning.
    bool has_delete_marker = false;

    bool is_transient() const {
      return status == 0 || status == 429 || status >= 500 || error_code == "RequestTimeout";
    }
  };

  // Reads the variables AWS_* that docs/operations/backup.md lists.
  S3Client(const std::string& bucket, StoreOptions options);

  // Repeats the request while its failure is transient, for up to the retry_timeout.
  Response send_request(const Request& request);

 private:
  using Handle = std::unique_ptr<void, void (*)(void*)>;

  Handle take_handle();
  Response send_once(const Request& request);

  const StoreOptions options_;
  const std::string access_key_;
  const std::string secret_key_;
  const std::string session_token_;
  const std::string region_;
  // Ends in a slash.
  const std::string bucket_url_;
  std::atomic<bool> has_warned_ = false;
  std::mutex mutex_;
  // Each keeps its connection open.
  std::vector<Handle> idle_handles_;
};

}  // namespace tideline::archive
