#include "archive/store/s3_client.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/escaping.h>
#include <absl/strings/strip.h>
#include <curl/curl.h>
#include <openssl/evp.h>

#include <pugixml.hpp>

#include "archive/archive_error.h"
#include "base/clock.h"
#include "config/units.h"
#include "storage/io/checksum.h"
#include "storage/io/thread_pool.h"

namespace tideline::archive {
namespace {

constexpr Duration kFirstRetryDelay = std::chrono::milliseconds(100);
constexpr Duration kMaxRetryDelay = std::chrono::seconds(4);
constexpr Duration kWarningDelay = std::chrono::seconds(3);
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
  const char* name = get_variable("AWS_ENDPOINT_URL_S3").empty() ? "AWS_ENDPOINT_URL" : "AWS_ENDPOINT_URL_S3";
  const std::string endpoint = get_variable(name, fmt::format("https://s3.{}.amazonaws.com", region));
  if (!endpoint.starts_with("https://") && !endpoint.starts_with("http://"))
    throw_error("{} is {:?}; expected it to start with https:// or http://", name, endpoint);
  return fmt::format("{}/{}/", std::string(absl::StripSuffix(endpoint, "/")), escape_url_component(bucket));
}

std::string compute_digest(const EVP_MD* algorithm, std::string_view bytes) {
  std::string digest(EVP_MD_get_size(algorithm), '\0');
  if (EVP_Digest(bytes.data(), bytes.size(), reinterpret_cast<uint8_t*>(digest.data()), nullptr, algorithm,
                 nullptr) != 1)
    throw_error("OpenSSL cannot compute {}", EVP_MD_get0_name(algorithm));
  return digest;
}

size_t append_to_body(char* data, size_t /*element_size*/, size_t size, void* body) {
  static_cast<std::string*>(body)->append(data, size);
  return size;
}

// libcurl calls it at least once a second.
int abort_if_stopped(void* stop_token, curl_off_t, curl_off_t, curl_off_t, curl_off_t) {
  return static_cast<const std::stop_token*>(stop_token)->stop_requested() ? 1 : 0;
}

std::string_view get_header(CURL* curl, const char* name) {
  curl_header* header = nullptr;
  return curl_easy_header(curl, name, 0, CURLH_HEADER, -1, &header) == CURLHE_OK ? header->value : "";
}

}  // namespace

std::string escape_url_component(const std::string& text) {
  const std::unique_ptr<char, void (*)(void*)> escaped(
      curl_easy_escape(nullptr, text.c_str(), static_cast<int>(text.size())), curl_free);
  return escaped.get();
}

S3Client::S3Client(const std::string& bucket, StoreOptions options)
    : options_(std::move(options)),
      access_key_(get_required_variable("AWS_ACCESS_KEY_ID")),
      secret_key_(get_required_variable("AWS_SECRET_ACCESS_KEY")),
      session_token_(get_variable("AWS_SESSION_TOKEN")),
      region_(get_variable("AWS_REGION", get_variable("AWS_DEFAULT_REGION", "us-east-1"))),
      bucket_url_(make_bucket_url(bucket, region_)) {
  curl_global_init(CURL_GLOBAL_DEFAULT);
}

S3Client::Response S3Client::send_request(const Request& request) {
  const Time start_time = read_monotonic_clock();
  for (Duration max_delay = kFirstRetryDelay;; max_delay = std::min(2 * max_delay, kMaxRetryDelay)) {
    Response response = send_once(request);
    if (response.error_message.empty()) return response;
    response.error_message = fmt::format("{} {}{} failed: {}", request.method, bucket_url_, request.target,
                                         response.error_message);
    const Duration elapsed_time = read_monotonic_clock() - start_time;
    if (!response.is_transient() || elapsed_time >= options_.retry_timeout ||
        options_.stop_token.stop_requested())
      return response;
    if (elapsed_time >= kWarningDelay && !has_warned_.exchange(true))
      fmt::print(stderr, "retrying for up to {}: {}\n", format_duration(options_.retry_timeout),
                 response.error_message);
    // The jitter keeps the threads of a throttled client from retrying together.
    const Duration delay = max_delay / 2 + Duration(generate_unique_id() % (max_delay / 2).count());
    sleep_unless_stopped(options_.stop_token, std::min(delay, options_.retry_timeout - elapsed_time));
  }
}

S3Client::Handle S3Client::take_handle() {
  const std::lock_guard lock(mutex_);
  if (idle_handles_.empty()) return {curl_easy_init(), curl_easy_cleanup};
  Handle handle = std::move(idle_handles_.back());
  idle_handles_.pop_back();
  return handle;
}

S3Client::Response S3Client::send_once(const Request& request) {
  if (options_.stop_token.stop_requested()) return {.error_message = "the request was cancelled"};
  curl_slist* headers = nullptr;
  const absl::Cleanup free_headers = [&] { curl_slist_free_all(headers); };
  const auto add_header = [&](const std::string& line) {
    headers = curl_slist_append(headers, line.c_str());
  };
  // libcurl 7.88 does not send this header, which S3 requires.
  add_header("x-amz-content-sha256: " + absl::BytesToHexString(compute_digest(EVP_sha256(), request.body)));
  if (!session_token_.empty()) add_header("x-amz-security-token: " + session_token_);
  if (request.is_probe) add_header("Range: bytes=0-0");

  Handle handle = take_handle();
  CURL* const curl = handle.get();
  Response response;
  if (request.method == "PUT") {
    add_header("Content-Type: application/octet-stream");
    // A bucket with Object Lock requires a checksum, and this is the one that every server knows.
    add_header("Content-MD5: " + absl::Base64Escape(compute_digest(EVP_md5(), request.body)));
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
  curl_easy_setopt(curl, CURLOPT_XFERINFOFUNCTION, abort_if_stopped);
  curl_easy_setopt(curl, CURLOPT_XFERINFODATA, &options_.stop_token);
  curl_easy_setopt(curl, CURLOPT_NOPROGRESS, 0L);
  curl_easy_setopt(curl, CURLOPT_NOSIGNAL, 1L);
  curl_easy_setopt(curl, CURLOPT_CONNECTTIMEOUT, kConnectTimeoutSeconds);
  curl_easy_setopt(curl, CURLOPT_LOW_SPEED_LIMIT, 1L);
  curl_easy_setopt(curl, CURLOPT_LOW_SPEED_TIME, kStallTimeoutSeconds);
  if (const std::string file = get_variable("AWS_CA_BUNDLE"); !file.empty())
    curl_easy_setopt(curl, CURLOPT_CAINFO, file.c_str());

  if (const CURLcode result = curl_easy_perform(curl); result != CURLE_OK)
    return {.error_message = curl_easy_strerror(result)};
  curl_easy_getinfo(curl, CURLINFO_RESPONSE_CODE, &response.status);
  response.has_delete_marker = get_header(curl, "x-amz-delete-marker") == "true";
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
