// Signed HTTP requests to one S3 bucket.
#pragma once

#include <memory>
#include <mutex>
#include <string>
#include <string_view>
#include <vector>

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
  };

  struct Response {
    // 0 if the server has not answered.
    long status = 0;
    std::string body;
    // S3's name for the error, such as NoSuchKey.
    std::string error_code;
    // Empty after a success.
    std::string error_message;
  };

  // Reads the variables AWS_* that docs/operations/backup.md lists.
  explicit S3Client(const std::string& bucket);

  // Repeats the request a few times while its failure is transient.
  Response send_request(const Request& request);

 private:
  using Handle = std::unique_ptr<void, void (*)(void*)>;

  Handle take_handle();
  Response send_once(const Request& request);

  const std::string access_key_;
  const std::string secret_key_;
  const std::string session_token_;
  const std::string region_;
  // Ends in a slash.
  const std::string bucket_url_;
  std::mutex mutex_;
  // Each keeps its connection open.
  std::vector<Handle> idle_handles_;
};

}  // namespace tideline::archive
