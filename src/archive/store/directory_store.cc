// An ObjectStore in which each object is a file, and its name the relative path.
#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <mutex>

#include "archive/archive_error.h"
#include "archive/store/object_store.h"
#include "storage/io/checksum.h"

namespace tideline::archive {
namespace {

// Returns none if `path` does not exist.
std::optional<struct stat> read_file_status(const Path& path) {
  struct stat status {};
  if (stat(path.c_str(), &status) == 0) return status;
  if (errno == ENOENT) return std::nullopt;
  throw std::system_error(errno, std::generic_category(), "cannot read " + path.string());
}

class DirectoryStore final : public ObjectStore {
 public:
  explicit DirectoryStore(Path directory) : directory_(std::move(directory)) {}

  void write_object(const std::string& name, std::string_view bytes) override {
    check_volume();
    if (get_required_name().empty() && !path_exists(directory_)) create_directory(file_system_, directory_);
    const Path temporary_name = fmt::format("{}{:016x}", kTemporaryPrefix, generate_unique_id());
    const Path temporary_path = directory_ / temporary_name;
    create_parents(temporary_name);
    absl::Cleanup remove_file = [&] { unlink(temporary_path.c_str()); };
    File file(file_system_, temporary_path, O_WRONLY | O_CREAT | O_EXCL);
    grant_access(temporary_path);
    file.write_bytes(bytes, 0);
    file.sync_data();
    create_parents(name);
    rename_durably(file_system_, temporary_path, directory_ / name);
    std::move(remove_file).Cancel();
    // The volume may have been unmounted between the first check and the write.
    check_volume();
  }

  std::optional<std::string> read_object(const std::string& name) override {
    if (!find_object(name)) return std::nullopt;
    const File file(file_system_, directory_ / name, O_RDONLY);
    return file.read_string(file.get_size(), 0);
  }

  std::optional<ObjectInfo> find_object(const std::string& name) override {
    if (const std::optional<struct stat> status = read_file_status(directory_ / name))
      return ObjectInfo{name, static_cast<uint64_t>(status->st_size), std::chrono::seconds(status->st_mtime)};
    check_volume();
    return std::nullopt;
  }

  bool is_readable(const std::string& name) override {
    return access((directory_ / name).c_str(), R_OK) == 0;
  }

  std::vector<ObjectInfo> list_objects(const std::string& prefix, const std::string& start_after,
                                       size_t max_count) override {
    std::vector<ObjectInfo> objects;
    collect_objects(prefix, start_after, max_count, objects);
    check_volume();
    return objects;
  }

  void remove_object(const std::string& name) override {
    if (!std::filesystem::remove(directory_ / name)) check_volume();
  }

  void require_object(const std::string& name) override {
    const std::lock_guard lock(mutex_);
    required_name_ = name;
  }

 private:
  std::string get_required_name() {
    const std::lock_guard lock(mutex_);
    return required_name_;
  }

  void check_volume() {
    const std::string name = get_required_name();
    if (!name.empty() && !read_file_status(directory_ / name))
      throw_error<StoreOutageError>("{} no longer exists; its volume may be unmounted",
                                    (directory_ / name).string());
  }

  // Creates the directories between directory_ and the object `name`.
  void create_parents(const Path& name) {
    Path path = directory_;
    for (const Path& component : name.parent_path()) {
      if (path_exists(path /= component)) continue;
      create_unsynced_directory(path);
      grant_access(path);
      sync_directory(file_system_, path.parent_path());
    }
  }

  // Makes the new `path` usable by the other writers of the store. What root writes goes to the owner of the
  // store, and a group that may write to directory_ gets the access of the owner.
  void grant_access(const Path& path) {
    const std::optional<struct stat> directory = read_file_status(directory_);
    const std::optional<struct stat> store = read_file_status(directory_ / get_required_name());
    const std::optional<struct stat> status = read_file_status(path);
    if (!directory || !store || !status) throw_removal(path);
    const bool is_shared = (directory->st_mode & S_IWGRP) != 0;
    const uid_t user = status->st_uid == 0 ? store->st_uid : status->st_uid;
    const gid_t group = is_shared && (geteuid() == 0 || group_member(directory->st_gid) != 0)
                            ? directory->st_gid
                            : status->st_gid;
    const mode_t mode = is_shared && group == directory->st_gid
                            ? status->st_mode | (status->st_mode & S_IRWXU) >> 3
                            : status->st_mode;
    if (((user != status->st_uid || group != status->st_gid) && lchown(path.c_str(), user, group) != 0) ||
        (mode != status->st_mode &&
         fchmodat(AT_FDCWD, path.c_str(), mode & ALLPERMS, AT_SYMLINK_NOFOLLOW) != 0))
      throw std::system_error(errno, std::generic_category(), "cannot set the owner of " + path.string());
  }

  // Appends objects in the order of their names, until there are `max_count`.
  void collect_objects(const std::string& prefix, const std::string& start_after, size_t max_count,
                       std::vector<ObjectInfo>& objects) {
    if (!find_object(prefix)) return;
    std::vector<std::string> names;
    for (const auto& entry : std::filesystem::directory_iterator(directory_ / prefix)) {
      std::string name = prefix + entry.path().filename().string() + (entry.is_directory() ? "/" : "");
      if (name > start_after || (name.ends_with('/') && start_after.starts_with(name)))
        names.push_back(std::move(name));
    }
    std::ranges::sort(names);
    for (const std::string& name : names) {
      if (objects.size() >= max_count) return;
      if (name.ends_with('/')) {
        collect_objects(name, start_after, max_count, objects);
      } else if (std::optional<ObjectInfo> object = find_object(name)) {
        objects.push_back(std::move(*object));
      }
    }
  }

  const Path directory_;
  FileSystem file_system_;
  std::mutex mutex_;
  // Empty before require_object.
  std::string required_name_;
};

}  // namespace

std::unique_ptr<ObjectStore> open_directory_store(const std::filesystem::path& directory) {
  return std::make_unique<DirectoryStore>(directory);
}

}  // namespace tideline::archive
