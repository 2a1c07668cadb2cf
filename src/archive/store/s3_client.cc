#include "archive/store/s3_client.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/escaping.h>
#include <absl/strings/strip.h>
#include <curl/curl.h>
#include <openssl/sha.h>

#include <array>
#include <pugixml.hpp>
#include <thread>

#include "archive/archive_error.h"

namespace tideline::archive {
namespace {

constexpr int kMaxAttemptCount = 6;
constexpr std::chrono::milliseconds kFirstRetryDelay(100);
constexpr long kConnectTimeoutSeconds = 5;
constexpr long kStallTimeoutSeconds = 20;

std::string get_variable(const char* name, const std::string& fallback = "") {
  const char* value = std::getenv(name);
  return value != nullptr && *value != '\0' ? value : fallback;
}

std::string get_required_variable(const char* name) {
  std::string value = get_variable(name);
  if (value.empty()) throw_error("an archive in S3 needs the environment variable {}", name);
  return value;
}

std::string make_bucket_url(const std::string& bucket, const std::string& region) {
  const std::string endpoint =
      get_variable("AWS_ENDPOINT_URL", fmt::format("https://s3.{}.amazonaws.com", region));
  if (!endpoint.starts_with("https://") && !endpoint.starts_with("http://"))
    throw_error("AWS_ENDPOINT_URL is {:?}; expected it to start with https:// or http://", endpoint);
  return fmt::format("{}/{}/", std::string(absl::StripSuffix(endpoint, "/")), escape_url_component(bucket));
}

std::string compute_sha256(std::string_view bytes) {
  std::string digest(SHA256_DIGEST_LENGTH, '\0');
  SHA256(reinterpret_cast<const uint8_t*>(bytes.data()), bytes.size(),
         reinterpret_cast<uint8_t*>(digest.data()));
  return absl::BytesToHexString(digest);
}

size_t append_to_body(char* data, size_t /*element_size*/, size_t size, void* body) {
  static_cast<std::string*>(body)->append(data, size);
  return size;
}

bool is_transient(const S3Client::Response& response) {
  return response.status == 0 || response.status == 429 || response.status >= 500 ||
         response.error_code == "RequestTimeout";
}

}  // namespace

std::string escape_url_component(const std::string& text) {
  const std::unique_ptr<char, void (*)(void*)> escaped(
      curl_easy_escape(nullptr, text.c_str(), static_cast<int>(text.size())), curl_free);
  return escaped.get();
}

S3Client::S3Client(const std::string& bucket)
    : access_key_(get_required_variable("AWS_ACCESS_KEY_ID")),
      secret_key_(get_required_variable("AWS_SECRET_ACCESS_KEY")),
      session_token_(get_variable("AWS_SESSION_TOKEN")),
      region_(get_variable("AWS_REGION", "us-east-1")),
      bucket_url_(make_bucket_url(bucket, region_)) {
  curl_global_init(CURL_GLOBAL_DEFAULT);
}

S3Client::Response S3Client::send_request(const Request& request) {
  Response response = send_once(request);
  for (int attempt = 1; attempt < kMaxAttemptCount && is_transient(response); ++attempt) {
    std::this_thread::sleep_for(kFirstRetryDelay * (1 << (attempt - 1)));
    response = send_once(request);
  }
  if (!response.error_message.empty())
    response.error_message = fmt::format("{} {}{} failed: {}", request.method, bucket_url_, request.target,
                                         response.error_message);
  return response;
}

S3Client::Handle S3Client::take_handle() {
  const std::lock_guard lock(mutex_);
  if (idle_handles_.empty()) return {curl_easy_init(), curl_easy_cleanup};
  Handle handle = std::move(idle_handles_.back());
  idle_handles_.pop_back();
  return handle;
}

S3Client::Response S3Client::send_once(const Request& request) {
  curl_slist* headers = nullptr;
  const absl::Cleanup free_headers = [&] { curl_slist_free_all(headers); };
  const auto add_header = [&](const std::string& line) {
    headers = curl_slist_append(headers, line.c_str());
  };
  // libcurl 7.88 does not send this header, which S3 requires.
  add_header("x-amz-content-sha256: " + compute_sha256(request.body));
  if (!session_token_.empty()) add_header("x-amz-security-token: " + session_token_);

  Handle handle = take_handle();
  CURL* const curl = handle.get();
  Response response;
  if (request.method == "PUT") {
    add_header("Content-Type: application/octet-stream");
    curl_easy_setopt(curl, CURLOPT_POSTFIELDSIZE_LARGE, static_cast<curl_off_t>(request.body.size()));
    curl_easy_setopt(curl, CURLOPT_POSTFIELDS, request.body.data());
  }
  curl_easy_setopt(curl, CURLOPT_CUSTOMREQUEST, request.method.c_str());
  curl_easy_setopt(curl, CURLOPT_URL, (bucket_url_ + request.target).c_str());
  curl_easy_setopt(curl, CURLOPT_HTTPHEADER, headers);
  curl_easy_setopt(curl, CURLOPT_AWS_SIGV4, fmt::format("aws:amz:{}:s3", region_).c_str());
  curl_easy_setopt(curl, CURLOPT_USERNAME, access_key_.c_str());
  curl_easy_setopt(curl, CURLOPT_PASSWORD, secret_key_.c_str());
  curl_easy_setopt(curl, CURLOPT_WRITEFUNCTION, append_to_body);
  curl_easy_setopt(curl, CURLOPT_WRITEDATA, &response.body);
  curl_easy_setopt(curl, CURLOPT_NOSIGNAL, 1L);
  curl_easy_setopt(curl, CURLOPT_CONNECTTIMEOUT, kConnectTimeoutSeconds);
  curl_easy_setopt(curl, CURLOPT_LOW_SPEED_LIMIT, 1L);
  curl_easy_setopt(curl, CURLOPT_LOW_SPEED_TIME, kStallTimeoutSeconds);
  if (const std::string file = get_variable("AWS_CA_BUNDLE"); !file.empty())
    curl_easy_setopt(curl, CURLOPT_CAINFO, file.c_str());

  if (const CURLcode result = curl_easy_perform(curl); result != CURLE_OK)
    return {.error_message = curl_easy_strerror(result)};
  curl_easy_getinfo(curl, CURLINFO_RESPONSE_CODE, &response.status);
  if (response.status / 100 != 2) {
    pugi::xml_document document;
    document.load_buffer(response.body.data(), response.body.size());
    response.error_code = document.child("Error").child_value("Code");
    response.error_message = fmt::format("HTTP {} {} {}", response.status, response.error_code,
                                         document.child("Error").child_value("Message"));
  }
  curl_easy_reset(curl);
  const std::lock_guard lock(mutex_);
  idle_handles_.push_back(std::move(handle));
  return response;
}

}  // namespace tideline::archive
