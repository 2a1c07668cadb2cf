// Strict reading of TOML files. Every mistake throws ConfigError with the file, the line and the cause.
//
//   const toml::table document = read_toml_file(path);
//   const TableReader root(document, {"name", "rate", "classes"});
//   const int64_t rate = root.get_integer("rate", 1, 1'000'000, /*fallback=*/1000);
//   for (const TableReader& entry : root.get_tables("classes", {"kind", "share"})) ...
#pragma once

#include <toml++/toml.h>

#include <filesystem>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/time.h"
#include "config/config_error.h"
#include "config/unknown_name.h"

namespace tideline {

toml::table read_toml_file(const std::filesystem::path& file);
// `source_name` is the file name in error messages.
toml::table parse_toml_text(std::string_view text, const std::string& source_name);

// A view of one table, which must outlive it. A getter without `fallback` requires its key.
class TableReader {
 public:
  using Names = std::vector<std::string>;

  // Fails if `table` has a key that is not in `known_keys`. `path` names the table in error messages.
  TableReader(const toml::table& table, const Names& known_keys, std::string path = "");

  bool has_key(std::string_view key) const;

  std::string get_string(std::string_view key, std::optional<std::string> fallback = {}) const;
  bool get_boolean(std::string_view key, std::optional<bool> fallback = {}) const;
  // `min` and `max` are inclusive.
  int64_t get_integer(std::string_view key, int64_t min, int64_t max,
                      std::optional<int64_t> fallback = {}) const;
  // Accepts an integer or a float.
  double get_number(std::string_view key, double min, double max, std::optional<double> fallback = {}) const;
  // Reads a string with a unit, such as "70ms" or "1.5s".
  Duration get_duration(std::string_view key, Duration min, Duration max,
                        std::optional<Duration> fallback = {}) const;
  // Reads an integer or a string with a unit, such as "64MiB" or "8 GB".
  uint64_t get_byte_count(std::string_view key, uint64_t min, uint64_t max,
                          std::optional<uint64_t> fallback = {}) const;
  // Reads an array of strings.
  Names get_strings(std::string_view key, std::optional<Names> fallback = {}) const;
  // Reads a string that must be one of `names`, and returns its index.
  size_t get_name_index(std::string_view key, const Names& names) const;
  // Reads an array of such strings.
  std::vector<size_t> get_name_indexes(std::string_view key, const Names& names) const;
  // Reads a string that must be a key of `choices`, and returns its value.
  template <typename T>
  T get_choice(std::string_view key, const std::map<std::string, T>& choices,
               std::optional<std::type_identity_t<T>> fallback = {}) const {
    if (fallback && !has_key(key)) return *fallback;
    Names names;
    for (const auto& choice : choices) names.push_back(choice.first);
    return choices.at(names[get_name_index(key, names)]);
  }

  // An absent table reads like an empty one.
  TableReader get_table(std::string_view key, const Names& known_keys) const;
  // Reads an array of tables. An absent array reads like an empty one.
  std::vector<TableReader> get_tables(std::string_view key, const Names& known_keys) const;

  // Throws ConfigError "FILE:LINE: PATH.KEY: CAUSE", at the line of `key` or else of the table.
  [[noreturn]] void report_error(std::string_view key, std::string_view cause) const;

 private:
  // Returns null if `key` is absent and `has_fallback` is set.
  const toml::node* find_node(std::string_view key, bool has_fallback) const;
  size_t find_name_index(std::string_view key, std::string_view name, const Names& names) const;
  template <typename T, typename Formatter>
  T check_range(std::string_view key, T value, T min, T max, Formatter format_value) const;
  [[noreturn]] void report_wrong_type(std::string_view key, std::string_view expected) const;
  std::string make_key_path(std::string_view key) const;

  const toml::table* table_;
  std::string path_;
  toml::source_region source_;
};

}  // namespace tideline
