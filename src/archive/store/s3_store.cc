// An ObjectStore under one prefix of an S3 bucket.
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <absl/time/time.h>

#include <algorithm>
#include <pugixml.hpp>

#include "archive/archive_error.h"
#include "archive/store/object_store.h"
#include "archive/store/s3_client.h"

namespace tideline::archive {
namespace {

constexpr size_t kMaxPageKeyCount = 1000;

std::string take_body(S3Client::Response response) {
  if (!response.error_message.empty()) throw std::runtime_error(response.error_message);
  return std::move(response.body);
}

class S3Store final : public ObjectStore {
 public:
  S3Store(const std::string& bucket, std::string key_prefix)
      : client_(bucket), key_prefix_(std::move(key_prefix)) {}

  void write_object(const std::string& name, std::string_view bytes) override {
    take_body(client_.send_request({"PUT", escape_key(name), bytes}));
  }

  std::optional<std::string> read_object(const std::string& name) override {
    S3Client::Response response = client_.send_request({"GET", escape_key(name)});
    if (response.error_code == "NoSuchKey") return std::nullopt;
    return take_body(std::move(response));
  }

  std::optional<ObjectInfo> find_object(const std::string& name) override {
    std::vector<ObjectInfo> objects;
    list_page(name, "", "", 1, objects);
    return !objects.empty() && objects[0].name == name ? std::optional(objects[0]) : std::nullopt;
  }

  std::vector<ObjectInfo> list_objects(const std::string& prefix, const std::string& start_after) override {
    std::vector<ObjectInfo> objects;
    std::string token;
    do {
      token = list_page(prefix, start_after, token, kMaxPageKeyCount, objects);
    } while (!token.empty());
    return objects;
  }

  void remove_object(const std::string& name) override {
    take_body(client_.send_request({"DELETE", escape_key(name)}));
  }

 private:
  std::string escape_key(const std::string& name) const {
    return absl::StrReplaceAll(escape_url_component(key_prefix_ + name), {{"%2F", "/"}});
  }

  // Appends to `objects`. Returns the token of the next page, which is empty after the last.
  std::string list_page(const std::string& prefix, const std::string& start_after, const std::string& token,
                        size_t max_key_count, std::vector<ObjectInfo>& objects) {
    std::string query =
        token.empty() ? "?" : fmt::format("?continuation-token={}&", escape_url_component(token));
    query += fmt::format("list-type=2&max-keys={}&prefix={}", max_key_count,
                         escape_url_component(key_prefix_ + prefix));
    if (token.empty() && !start_after.empty())
      query += "&start-after=" + escape_url_component(key_prefix_ + start_after);
    std::string body = take_body(client_.send_request({"GET", query}));

    pugi::xml_document document;
    if (!document.load_buffer_inplace(body.data(), body.size()) || !document.child("ListBucketResult"))
      throw_error("the S3 server's list of {}{} is not a ListBucketResult", key_prefix_, prefix);
    const pugi::xml_node result = document.child("ListBucketResult");
    for (const pugi::xml_node entry : result.children("Contents")) {
      const std::string key = entry.child_value("Key");
      absl::Time time;
      if (!key.starts_with(key_prefix_ + prefix) ||
          !absl::ParseTime(absl::RFC3339_full, entry.child_value("LastModified"), &time, nullptr))
        throw_error("the S3 server's list of {}{} has the malformed entry {:?}", key_prefix_, prefix, key);
      objects.push_back({key.substr(key_prefix_.size()), entry.child("Size").text().as_ullong(),
                         Duration(absl::ToUnixMicros(time))});
    }
    return result.child("IsTruncated").text().as_bool() ? result.child_value("NextContinuationToken") : "";
  }

  S3Client client_;
  // Empty, or ends in a slash.
  const std::string key_prefix_;
};

}  // namespace

std::unique_ptr<ObjectStore> open_s3_store(const std::string& location) {
  const std::vector<std::string> parts = absl::StrSplit(location, '/');
  if (parts[0].empty()) throw_error("s3://{} names no bucket", location);
  std::string key_prefix;
  for (size_t index = 1; index < parts.size(); ++index) {
    if (parts[index] == "." || parts[index] == "..")
      throw_error("s3://{} contains {:?}", location, parts[index]);
    if (!parts[index].empty()) key_prefix += parts[index] + "/";
  }
  return std::make_unique<S3Store>(parts[0], std::move(key_prefix));
}

}  // namespace tideline::archive
