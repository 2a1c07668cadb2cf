// An ObjectStore in which each object is a file, and its name the relative path.
#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>

#include "archive/archive_error.h"
#include "archive/store/object_store.h"
#include "storage/io/checksum.h"

namespace tideline::archive {
namespace {

class DirectoryStore final : public ObjectStore {
 public:
  explicit DirectoryStore(Path directory) : directory_(std::move(directory)) {}

  void write_object(const std::string& name, std::string_view bytes) override {
    const Path temporary_path = directory_ / fmt::format("{}{:016x}", kTemporaryPrefix, generate_unique_id());
    create_parent(temporary_path);
    absl::Cleanup remove_file = [&] { unlink(temporary_path.c_str()); };
    File file(file_system_, temporary_path, O_WRONLY | O_CREAT | O_EXCL);
    file.write_bytes(bytes, 0);
    file.sync_data();
    create_parent(directory_ / name);
    rename_durably(file_system_, temporary_path, directory_ / name);
    std::move(remove_file).Cancel();
  }

  std::optional<std::string> read_object(const std::string& name) override {
    if (!find_object(name)) return std::nullopt;
    const File file(file_system_, directory_ / name, O_RDONLY);
    return file.read_string(file.get_size(), 0);
  }

  std::optional<ObjectInfo> find_object(const std::string& name) override {
    const Path path = directory_ / name;
    struct stat status {};
    if (stat(path.c_str(), &status) == 0)
      return ObjectInfo{name, static_cast<uint64_t>(status.st_size), std::chrono::seconds(status.st_mtime)};
    if (errno == ENOENT) return std::nullopt;
    throw std::system_error(errno, std::generic_category(), "cannot read " + path.string());
  }

  std::vector<ObjectInfo> list_objects(const std::string& prefix, const std::string& start_after) override {
    std::vector<ObjectInfo> objects;
    collect_objects(prefix, start_after, objects);
    std::ranges::sort(objects, {}, &ObjectInfo::name);
    return objects;
  }

  void remove_object(const std::string& name) override { std::filesystem::remove(directory_ / name); }

 private:
  void create_parent(const Path& path) {
    if (!path_exists(path.parent_path())) create_directory(file_system_, path.parent_path());
  }

  void collect_objects(const std::string& prefix, const std::string& start_after,
                       std::vector<ObjectInfo>& objects) {
    if ((prefix < start_after && !start_after.starts_with(prefix)) || !find_object(prefix)) return;
    for (const auto& entry : std::filesystem::directory_iterator(directory_ / prefix)) {
      const std::string name = prefix + entry.path().filename().string();
      if (entry.is_directory()) {
        collect_objects(name + "/", start_after, objects);
      } else if (auto object = name > start_after ? find_object(name) : std::nullopt) {
        objects.push_back(std::move(*object));
      }
    }
  }

  const Path directory_;
  FileSystem file_system_;
};

}  // namespace

std::unique_ptr<ObjectStore> open_directory_store(const std::filesystem::path& directory) {
  return std::make_unique<DirectoryStore>(directory);
}

}  // namespace tideline::archive
