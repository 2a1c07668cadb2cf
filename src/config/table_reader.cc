#include "config/table_reader.h"

#include <fmt/format.h>

#include <algorithm>
#include <sstream>

#include "config/files.h"
#include "config/units.h"

namespace tideline {
namespace {

std::string format_location(const toml::source_region& source) {
  return fmt::format("{}:{}", source.path ? *source.path : "<text>", std::max(source.begin.line, 1U));
}

template <typename T>
std::string format_number(T number) {
  return fmt::to_string(number);
}

}  // namespace

toml::table read_toml_file(const std::filesystem::path& file) {
  return parse_toml_text(read_file(file), file.string());
}

toml::table parse_toml_text(std::string_view text, const std::string& source_name) {
  try {
    return toml::parse(text, source_name);
  } catch (const toml::parse_error& error) {
    throw ConfigError(fmt::format("{}: {}", format_location(error.source()), error.description()));
  }
}

TableReader::TableReader(const toml::table& table, const Names& known_keys, std::string path)
    : table_(&table), path_(std::move(path)), source_(table.source()) {
  for (const auto& [key, value] : table) {
    if (std::find(known_keys.begin(), known_keys.end(), key.str()) != known_keys.end()) continue;
    throw ConfigError(fmt::format("{}: {}{}{}", format_location(key.source()), path_,
                                  path_.empty() ? "" : ": ", describe_unknown_name("key", key, known_keys)));
  }
}

bool TableReader::has_key(std::string_view key) const { return table_->contains(key); }

std::string TableReader::get_string(std::string_view key, std::optional<std::string> fallback) const {
  const toml::node* node = find_node(key, fallback.has_value());
  if (node == nullptr) return *fallback;
  if (!node->is_string()) report_wrong_type(key, "a string");
  return node->as_string()->get();
}

bool TableReader::get_boolean(std::string_view key, std::optional<bool> fallback) const {
  const toml::node* node = find_node(key, fallback.has_value());
  if (node == nullptr) return *fallback;
  if (!node->is_boolean()) report_wrong_type(key, "true or false");
  return node->as_boolean()->get();
}

int64_t TableReader::get_integer(std::string_view key, int64_t min, int64_t max,
                                 std::optional<int64_t> fallback) const {
  const toml::node* node = find_node(key, fallback.has_value());
  if (node == nullptr) return *fallback;
  if (!node->is_integer()) report_wrong_type(key, "an integer");
  return check_range(key, node->as_integer()->get(), min, max, format_number<int64_t>);
}

double TableReader::get_number(std::string_view key, double min, double max,
                               std::optional<double> fallback) const {
  const toml::node* node = find_node(key, fallback.has_value());
  if (node == nullptr) return *fallback;
  if (!node->is_number()) report_wrong_type(key, "a number");
  const double value =
      node->is_integer() ? static_cast<double>(node->as_integer()->get()) : node->as_floating_point()->get();
  return check_range(key, value, min, max, format_number<double>);
}

Duration TableReader::get_duration(std::string_view key, Duration min, Duration max,
                                   std::optional<Duration> fallback) const {
  const toml::node* node = find_node(key, fallback.has_value());
  if (node == nullptr) return *fallback;
  const auto value = node->is_string() ? parse_duration(node->as_string()->get()) : std::nullopt;
  if (!value) report_wrong_type(key, R"(a duration with a unit, such as "70ms" or "1.5s")");
  return check_range(key, *value, min, max, format_duration);
}

uint64_t TableReader::get_byte_count(std::string_view key, uint64_t min, uint64_t max,
                                     std::optional<uint64_t> fallback) const {
  const toml::node* node = find_node(key, fallback.has_value());
  if (node == nullptr) return *fallback;
  const auto value = parse_byte_count(node->is_integer() ? fmt::to_string(node->as_integer()->get())
                                                         : node->value_or<std::string>(""));
  if (!value) report_wrong_type(key, R"(a byte count, such as "64MiB" or "8GB")");
  return check_range(key, *value, min, max, format_byte_count);
}

TableReader::Names TableReader::get_strings(std::string_view key, std::optional<Names> fallback) const {
  const toml::node* node = find_node(key, fallback.has_value());
  if (node == nullptr) return *fallback;
  if (!node->is_array()) report_wrong_type(key, "an array of strings");
  Names strings;
  for (const toml::node& element : *node->as_array()) {
    if (!element.is_string()) report_error(key, fmt::format("element {} is not a string", strings.size()));
    strings.push_back(element.as_string()->get());
  }
  return strings;
}

size_t TableReader::get_name_index(std::string_view key, const Names& names) const {
  return find_name_index(key, get_string(key), names);
}

std::vector<size_t> TableReader::get_name_indexes(std::string_view key, const Names& names) const {
  std::vector<size_t> indexes;
  for (const std::string& name : get_strings(key)) indexes.push_back(find_name_index(key, name, names));
  return indexes;
}

TableReader TableReader::get_table(std::string_view key, const Names& known_keys) const {
  const toml::node* node = find_node(key, /*has_fallback=*/true);
  if (node == nullptr) {
    static const toml::table kEmptyTable;
    TableReader reader(kEmptyTable, known_keys, make_key_path(key));
    reader.source_ = source_;
    return reader;
  }
  if (!node->is_table()) report_wrong_type(key, "a table");
  return {*node->as_table(), known_keys, make_key_path(key)};
}

std::vector<TableReader> TableReader::get_tables(std::string_view key, const Names& known_keys) const {
  std::vector<TableReader> readers;
  const toml::node* node = find_node(key, /*has_fallback=*/true);
  if (node == nullptr) return readers;
  if (!node->is_array()) report_wrong_type(key, fmt::format("an array of tables ([[{}]])", key));
  for (const toml::node& element : *node->as_array()) {
    if (!element.is_table()) report_error(key, fmt::format("element {} is not a table", readers.size()));
    readers.emplace_back(*element.as_table(), known_keys,
                         fmt::format("{}[{}]", make_key_path(key), readers.size()));
  }
  return readers;
}

void TableReader::report_error(std::string_view key, std::string_view cause) const {
  const toml::node* node = table_->get(key);
  throw ConfigError(fmt::format("{}: {}: {}", format_location(node != nullptr ? node->source() : source_),
                                make_key_path(key), cause));
}

const toml::node* TableReader::find_node(std::string_view key, bool has_fallback) const {
  const toml::node* node = table_->get(key);
  if (node == nullptr && !has_fallback) report_error(key, "required key is missing");
  return node;
}

size_t TableReader::find_name_index(std::string_view key, std::string_view name, const Names& names) const {
  const auto match = std::find(names.begin(), names.end(), name);
  if (match == names.end()) report_error(key, describe_unknown_name("name", name, names));
  return match - names.begin();
}

template <typename T, typename Formatter>
T TableReader::check_range(std::string_view key, T value, T min, T max, Formatter format_value) const {
  if (value >= min && value <= max) return value;
  report_error(key, fmt::format("{} is out of range; expected {} to {}", format_value(value),
                                format_value(min), format_value(max)));
}

void TableReader::report_wrong_type(std::string_view key, std::string_view expected) const {
  const toml::node& node = *table_->get(key);
  std::ostringstream actual;
  actual << node.type();
  if (node.is_value()) actual << ' ' << toml::toml_formatter(node, toml::format_flags::allow_unicode_strings);
  report_error(key, fmt::format("expected {}, found {}", expected, actual.str()));
}

std::string TableReader::make_key_path(std::string_view key) const {
  return path_.empty() ? std::string(key) : fmt::format("{}.{}", path_, key);
}

}  // namespace tideline
