#include "storage_sim/system/file_tree.h"

#include <algorithm>
#include <cerrno>
#include <utility>

namespace tideline::storage_sim {
namespace {

void append_files(const Inode& directory, const FileTree::Path& path, FileTree::FileList& files) {
  for (const auto& [name, inode] : directory.entries) {
    inode->is_directory ? append_files(*inode, path / name, files)
                        : void(files.emplace_back(path / name, inode));
  }
}

void restore_entries(Inode& directory) {
  directory.entries = directory.durable_entries;
  for (const auto& [name, inode] : directory.entries) restore_entries(*inode);
}

}  // namespace

std::shared_ptr<Inode> FileTree::find_inode(const Path& path) const {
  std::shared_ptr<Inode> inode = root_;
  for (const Path& name : path) {
    if (name.has_root_directory() || name.empty()) continue;
    const auto entry = inode->entries.find(name.native());
    if (entry == inode->entries.end()) return nullptr;
    inode = entry->second;
  }
  return inode;
}

FileTree::FileList FileTree::list_files() const {
  FileList files;
  append_files(*root_, "/", files);
  return files;
}

int FileTree::create_inode(const Path& path, bool is_directory) {
  if (find_inode(path)) return EEXIST;
  const std::shared_ptr<Inode> directory = find_inode(path.parent_path());
  if (!directory) return ENOENT;
  add_change({{directory, path.filename(), std::make_shared<Inode>(Inode{is_directory, ++inode_count_})}});
  return 0;
}

size_t FileTree::count_links(const Inode& inode) const {
  if (!inode.was_linked) return 1;
  return std::ranges::count(list_files(), &inode, [](const auto& file) { return file.second.get(); });
}

int FileTree::link_entry(const Path& source, const Path& destination) {
  if (find_inode(destination)) return EEXIST;
  const std::shared_ptr<Inode> inode = find_inode(source);
  const std::shared_ptr<Inode> directory = find_inode(destination.parent_path());
  if (!inode || !directory) return ENOENT;
  inode->was_linked = true;
  add_change({{directory, destination.filename(), inode}});
  return 0;
}

int FileTree::remove_entry(const Path& path) {
  const std::shared_ptr<Inode> inode = find_inode(path);
  if (!inode) return ENOENT;
  if (!inode->entries.empty()) return ENOTEMPTY;
  add_change({{find_inode(path.parent_path()), path.filename(), nullptr}});
  return 0;
}

int FileTree::rename_entry(const Path& source, const Path& destination) {
  const std::shared_ptr<Inode> inode = find_inode(source);
  const std::shared_ptr<Inode> directory = find_inode(destination.parent_path());
  if (!inode || !directory) return ENOENT;
  if (const auto replaced = find_inode(destination); replaced && !replaced->entries.empty()) return ENOTEMPTY;
  add_change({{find_inode(source.parent_path()), source.filename(), nullptr},
              {directory, destination.filename(), inode}});
  return 0;
}

void FileTree::sync_directory(const Inode& directory) {
  // A rename between two directories also needs the earlier changes to its name in the other one.
  NameSet durable_names;
  std::vector<bool> is_durable(unsynced_changes_.size());
  for (size_t index = unsynced_changes_.size(); index-- > 0;) {
    const Change& change = unsynced_changes_[index];
    is_durable[index] =
        has_name_in(change, durable_names) || std::ranges::any_of(change, [&](const Assignment& assignment) {
          return assignment.directory.get() == &directory;
        });
    if (is_durable[index]) add_names(change, durable_names);
  }
  std::vector<Change> changes = std::exchange(unsynced_changes_, {});
  for (size_t index = 0; index < changes.size(); ++index) {
    is_durable[index] ? apply_change(changes[index], &Inode::durable_entries)
                      : unsynced_changes_.push_back(std::move(changes[index]));
  }
}

void FileTree::lose_power(Random& random, Coverage& coverage) {
  const int keep_percent = random.draw_element({0, 50, 100, 100});
  // Losing just one change is the likeliest way to keep a later one that needs it.
  const Change* lost_change = unsynced_changes_.data() + random.draw_index(unsynced_changes_.size() + 1);
  NameSet lost_names;
  for (const Change& change : unsynced_changes_) {
    if (&change != lost_change && !has_name_in(change, lost_names) && random.draw_chance(keep_percent)) {
      apply_change(change, &Inode::durable_entries);
    } else {
      add_names(change, lost_names);
      ++coverage.dropped_directory_changes;
    }
  }
  unsynced_changes_.clear();
  restore_entries(*root_);
  for (const auto& [path, inode] : list_files()) {
    coverage.torn_files += inode->file.lose_power(random, random.draw_element({0, 50, 95, 100}));
  }
}

void FileTree::apply_change(const Change& change, Inode::Entries Inode::*entries) {
  for (const auto& [directory, name, inode] : change) {
    inode ? void(((*directory).*entries)[name] = inode) : void(((*directory).*entries).erase(name));
  }
}

bool FileTree::has_name_in(const Change& change, const NameSet& names) {
  return std::ranges::any_of(change, [&](const Assignment& assignment) {
    return names.contains({assignment.directory.get(), assignment.name});
  });
}

void FileTree::add_names(const Change& change, NameSet& names) {
  for (const Assignment& assignment : change) names.emplace(assignment.directory.get(), assignment.name);
}

void FileTree::add_change(Change change) {
  apply_change(change, &Inode::entries);
  for (const Assignment& assignment : change) ++assignment.directory->change_count;
  unsynced_changes_.push_back(std::move(change));
}

}  // namespace tideline::storage_sim
