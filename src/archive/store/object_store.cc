#include "archive/store/object_store.h"

#include "archive/archive_error.h"

namespace tideline::archive {
namespace {

constexpr std::string_view kS3Scheme = "s3://";
constexpr std::string_view kFileScheme = "file://";

}  // namespace

std::string make_absolute_url(const std::string& url) {
  if (url.starts_with(kS3Scheme)) return url;
  const std::string path = url.starts_with(kFileScheme) ? url.substr(kFileScheme.size()) : url;
  if (path.empty() || path.find(":/") != std::string::npos)
    throw_error("the archive's URL is {:?}; expected a directory or s3://BUCKET/PREFIX", url);
  return std::filesystem::absolute(path);
}

std::unique_ptr<ObjectStore> open_object_store(const std::string& url, const StoreOptions& options) {
  return url.starts_with(kS3Scheme) ? open_s3_store(url.substr(kS3Scheme.size()), options)
                                    : open_directory_store(make_absolute_url(url));
}

}  // namespace tideline::archive
