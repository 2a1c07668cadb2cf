// The directories of a simulated file system. It guarantees only what POSIX does: a creation, rename or
// removal is durable once its directory is synced, and syncing a file does not make its name durable.
#pragma once

#include <filesystem>
#include <map>
#include <memory>
#include <set>

#include "storage_sim/system/coverage.h"
#include "storage_sim/system/simulated_file.h"

namespace tideline::storage_sim {

struct Inode {
  using Entries = std::map<std::string, std::shared_ptr<Inode>>;

  bool is_directory = false;
  uint64_t number = 0;
  SimulatedFile file;
  Entries entries;
  Entries durable_entries;
  // Of a directory. It stands for the modification time.
  uint32_t change_count = 0;
  // It has had a second name.
  bool was_linked = false;
};

// Paths are absolute and normal. Methods that return an int return 0 or an errno value.
class FileTree {
 public:
  using Path = std::filesystem::path;
  using FileList = std::vector<std::pair<Path, std::shared_ptr<Inode>>>;

  // Returns null if `path` does not exist.
  std::shared_ptr<Inode> find_inode(const Path& path) const;
  // Returns all regular files.
  FileList list_files() const;
  size_t count_links(const Inode& inode) const;

  int create_inode(const Path& path, bool is_directory);
  int link_entry(const Path& source, const Path& destination);
  int remove_entry(const Path& path);
  int rename_entry(const Path& source, const Path& destination);
  void sync_directory(const Inode& directory);
  // Keeps any subset of the unsynced changes that preserves the order of the changes to each name.
  void lose_power(Random& random, Coverage& coverage);

 private:
  struct Assignment {
    std::shared_ptr<Inode> directory;
    std::string name;
    // Null removes the name.
    std::shared_ptr<Inode> inode;
  };
  // It becomes durable atomically.
  using Change = std::vector<Assignment>;
  using NameSet = std::set<std::pair<const Inode*, std::string>>;

  static void apply_change(const Change& change, Inode::Entries Inode::*entries);
  static bool has_name_in(const Change& change, const NameSet& names);
  static void add_names(const Change& change, NameSet& names);
  void add_change(Change change);

  uint64_t inode_count_ = 1;
  std::shared_ptr<Inode> root_ = std::make_shared<Inode>(Inode{.is_directory = true, .number = 1});
  // Oldest first.
  std::vector<Change> unsynced_changes_;
};

}  // namespace tideline::storage_sim
