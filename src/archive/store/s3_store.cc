// An ObjectStore under one prefix of an S3 bucket.
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <absl/time/time.h>

#include <algorithm>
#include <atomic>
#include <pugixml.hpp>

#include "archive/archive_error.h"
#include "archive/store/object_store.h"
#include "archive/store/s3_client.h"

namespace tideline::archive {
namespace {

constexpr size_t kMaxPageKeyCount = 1000;
constexpr char kListRequirement[] =
    "an archive needs a server that implements ListObjectsV2, with sorted keys";

std::string take_body(S3Client::Response response) {
  if (response.error_message.empty()) return std::move(response.body);
  if (response.is_transient()) throw StoreOutageError(response.error_message);
  throw std::runtime_error(response.error_message);
}

bool is_offline_error(const S3Client::Response& response) {
  return response.error_code == "InvalidObjectState";
}

class S3Store final : public ObjectStore {
 public:
  S3Store(const std::string& bucket, std::string key_prefix, const StoreOptions& options)
      : client_(bucket, options), key_prefix_(std::move(key_prefix)) {}

  void write_object(const std::string& name, std::string_view bytes) override {
    take_body(client_.send_request({"PUT", escape_key(name), bytes}));
  }

  std::optional<std::string> read_object(const std::string& name) override {
    S3Client::Response response = client_.send_request({"GET", escape_key(name)});
    if (response.error_code == "NoSuchKey") return std::nullopt;
    if (is_offline_error(response))
      throw_error<DamagedObjectError>(
          "the archive's object {:?} is in a storage class that cannot be read: {}", name,
          response.error_message);
    return take_body(std::move(response));
  }

  std::optional<ObjectInfo> find_object(const std::string& name) override {
    const std::vector<ObjectInfo> objects = list_keys(name, "", /*max_count=*/1);
    return !objects.empty() && objects[0].name == name ? std::optional(objects[0]) : std::nullopt;
  }

  bool is_readable(const std::string& name) override {
    S3Client::Response response =
        client_.send_request({.method = "GET", .target = escape_key(name), .is_probe = true});
    if (response.error_code == "NoSuchKey" || is_offline_error(response)) return false;
    take_body(std::move(response));
    return true;
  }

  std::vector<ObjectInfo> list_objects(const std::string& prefix, const std::string& start_after,
                                       size_t max_count) override {
    std::vector<ObjectInfo> objects = list_keys(prefix, start_after, max_count);
    if (objects.size() > max_count) objects.resize(max_count);
    return objects;
  }

  void remove_object(const std::string& name) override {
    // If a plain DELETE hid the object and the deletion of its versions failed, no list would show it again.
    // So the first one goes to an absent key.
    if (!has_probed_versioning_) remove_key(std::string(kTemporaryPrefix) + "versioning-probe");
    has_probed_versioning_ = true;
    remove_key(name);
  }

  void require_object(const std::string& name) override {
    // Requests to an absent bucket fail by themselves. This list fails on a server that ignores start-after,
    // long before a shard has more than one page.
    list_keys(name, /*start_after=*/name, /*max_count=*/1);
  }

  bool has_storage_classes() const override { return true; }

 private:
  void remove_key(const std::string& name) {
    if (!has_versioning_) {
      S3Client::Response response = client_.send_request({"DELETE", escape_key(name)});
      if (response.has_delete_marker) has_versioning_ = true;
      take_body(std::move(response));
    }
    try {
      while (has_versioning_ && remove_versions(name)) continue;
    } catch (const std::runtime_error& error) {
      throw_error("cannot delete the versions of {:?} in a bucket with versioning: {}", name, error.what());
    }
  }

  std::string escape_key(const std::string& name) const {
    return absl::StrReplaceAll(escape_url_component(key_prefix_ + name), {{"%2F", "/"}});
  }

  // Returns the element `root_name` of the response to `query`, which `document` then owns.
  pugi::xml_node fetch_list(const std::string& query, const char* root_name, pugi::xml_document& document) {
    const std::string body = take_body(client_.send_request({"GET", query}));
    if (!document.load_buffer(body.data(), body.size()) || !document.child(root_name))
      throw_error("the S3 server's response to {} is not a {}", query, root_name);
    return document.child(root_name);
  }

  // Reads pages until it has `max_count` objects.
  std::vector<ObjectInfo> list_keys(const std::string& prefix, const std::string& start_after,
                                    size_t max_count) {
    std::vector<ObjectInfo> objects;
    const std::string query =
        fmt::format("list-type=2&max-keys={}&prefix={}", std::min(max_count, kMaxPageKeyCount),
                    escape_url_component(key_prefix_ + prefix));
    std::string target =
        "?" + query +
        (start_after.empty() ? "" : "&start-after=" + escape_url_component(key_prefix_ + start_after));
    for (std::string token;;) {
      pugi::xml_document document;
      const pugi::xml_node page = fetch_list(target, "ListBucketResult", document);
      for (const pugi::xml_node entry : page.children("Contents"))
        objects.push_back(parse_entry(entry, prefix, objects.empty() ? start_after : objects.back().name));
      const std::string previous_token = std::exchange(token, page.child_value("NextContinuationToken"));
      // The element is optional.
      const bool is_truncated = page.child("IsTruncated").text().as_bool(/*def=*/!token.empty());
      if (objects.size() >= max_count || !is_truncated) return objects;
      if (token.empty() || token == previous_token)
        throw_error("the S3 server's list of {}{} is truncated, but has no new NextContinuationToken; {}",
                    key_prefix_, prefix, kListRequirement);
      target = fmt::format("?continuation-token={}&{}", escape_url_component(token), query);
    }
  }

  ObjectInfo parse_entry(const pugi::xml_node& entry, const std::string& prefix,
                         const std::string& previous_name) const {
    const std::string key = entry.child_value("Key");
    absl::Time time;
    if (!key.starts_with(key_prefix_ + prefix) ||
        !absl::ParseTime(absl::RFC3339_full, entry.child_value("LastModified"), &time, nullptr))
      throw_error("the S3 server's list of {}{} has the malformed entry {:?}", key_prefix_, prefix, key);
    if (key <= key_prefix_ + previous_name)
      throw_error("the S3 server lists {:?} after {:?}; {}", key, key_prefix_ + previous_name,
                  kListRequirement);
    const std::string_view storage_class = entry.child_value("StorageClass");
    return {key.substr(key_prefix_.size()), entry.child("Size").text().as_ullong(),
            Duration(absl::ToUnixMicros(time)),
            storage_class == "GLACIER" || storage_class == "DEEP_ARCHIVE"};
  }

  // Deletes one page of the versions and delete markers of `name`. Returns true if it may have more.
  bool remove_versions(const std::string& name) {
    pugi::xml_document document;
    const pugi::xml_node page =
        fetch_list(fmt::format("?prefix={}&versions=", escape_url_component(key_prefix_ + name)),
                   "ListVersionsResult", document);
    bool has_removed = false;
    // The newest comes last, so that lists show the object until nothing else is left of it.
    for (pugi::xml_node entry = page.last_child(); entry; entry = entry.previous_sibling()) {
      if (entry.child_value("Key") != key_prefix_ + name) continue;
      const std::string version = escape_url_component(entry.child_value("VersionId"));
      take_body(client_.send_request({"DELETE", fmt::format("{}?versionId={}", escape_key(name), version)}));
      has_removed = true;
    }
    return has_removed && page.child("IsTruncated").text().as_bool();
  }

  S3Client client_;
  // Empty, or ends in a slash.
  const std::string key_prefix_;
  std::atomic<bool> has_probed_versioning_ = false;
  std::atomic<bool> has_versioning_ = false;
};

}  // namespace

std::unique_ptr<ObjectStore> open_s3_store(const std::string& location, const StoreOptions& options) {
  const std::vector<std::string> parts = absl::StrSplit(location, '/');
  if (parts[0].empty()) throw_error("s3://{} names no bucket", location);
  std::string key_prefix;
  for (size_t index = 1; index < parts.size(); ++index) {
    if (parts[index] == "." || parts[index] == "..")
      throw_error("s3://{} contains {:?}", location, parts[index]);
    if (!parts[index].empty()) key_prefix += parts[index] + "/";
  }
  return std::make_unique<S3Store>(parts[0], std::move(key_prefix), options);
}

}  // namespace tideline::archive
