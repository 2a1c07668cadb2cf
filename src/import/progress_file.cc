#include "import/progress_file.h"

#include <absl/strings/escaping.h>

#include <nlohmann/json.hpp>

#include "config/files.h"

namespace tideline {
namespace {

using nlohmann::json;

constexpr std::string_view kFormat = "tideline-import-progress 1";
// For a file with conflicts, a renewal or is_resent, which 0.3.0 would ignore.
constexpr std::string_view kExtendedFormat = "tideline-import-progress 2";
constexpr char kLaterBatchesKey[] = "later_confirmed_batches";
constexpr size_t kMaxListedConflictCount = 10;
constexpr size_t kUuidBytes = 16;

std::string read_hex(const json& object, const std::string& name) {
  return absl::HexStringToBytes(object.at(name).get<std::string>());
}

Topology parse_routing(const json& object) {
  Topology routing;
  routing.shards.resize(object.at("shard_count").get<uint16_t>());
  if (routing.shards.empty()) throw std::runtime_error("shard_count is 0");
  if (object.contains("splits") && (!decode(read_hex(object, "splits"), routing.splits) ||
                                    !routing.splits.is_valid(routing.shards.size())))
    throw std::runtime_error("splits is malformed");
  for (const json& entry : object.at("routes")) {
    const auto shards = entry.at("shards").get<std::vector<uint16_t>>();
    if (shards.empty() || std::ranges::max(shards) >= routing.shards.size())
      throw std::runtime_error("a route has no shards, or one beyond shard_count");
    routing.routes.push_back({read_hex(entry, "prefix"), {shards.begin(), shards.end()}});
  }
  return routing;
}

}  // namespace

void Conflicts::add_conflicts(const Conflicts& other) {
  row_count += other.row_count;
  uncertain_row_count += other.uncertain_row_count;
  first_keys.insert(other.first_keys.begin(), other.first_keys.end());
  while (first_keys.size() > kMaxListedConflictCount) first_keys.erase(--first_keys.end());
}

ImportProgress read_progress_file(const std::filesystem::path& path) {
  const std::string text = read_file(path);
  try {
    const json object = json::parse(text);
    const std::string format = object.at("format");
    if (format != kFormat && format != kExtendedFormat) throw std::runtime_error("its format is unknown");
    ImportProgress progress{
        .import_id = read_hex(object, "import_id"),
        .input = {object.at("row_count"), object.at("checksum")},
        .overwrites = object.at("overwrites"),
        .routing = parse_routing(object),
        .confirmed = {object.at("batch_count"), read_hex(object, "id_partition"), read_hex(object, "token")},
        .sent_batch_count = object.value("sent_batch_count", UINT32_MAX)};
    if (const auto conflicts = object.find("conflicts"); conflicts != object.end()) {
      const std::vector<std::pair<uint64_t, std::string>> keys = conflicts->at("first_keys");
      progress.confirmed.conflicts = {
          conflicts->at("row_count"), conflicts->at("uncertain_row_count"), {keys.begin(), keys.end()}};
    }
    progress.confirmed.is_resent = object.value("is_resent", false);
    if (const auto renewal = object.find("renewal"); renewal != object.end())
      progress.renewal = {renewal->at("confirmed_batch_count"), renewal->at("sent_batch_count"),
                          renewal->value(kLaterBatchesKey, std::set<uint32_t>())};
    progress.later_confirmed_batches = object.value(kLaterBatchesKey, std::set<uint32_t>());
    if (progress.import_id.size() != kUuidBytes) throw std::runtime_error("import_id is not a UUID");
    return progress;
  } catch (const std::exception& error) {
    throw std::runtime_error(fmt::format("{} is not a valid progress file: {}", path.string(), error.what()));
  }
}

void write_progress_file(const std::filesystem::path& path, const ImportProgress& progress) {
  json routes = json::array();
  for (const Topology::Route& route : progress.routing.routes) {
    routes.push_back({{"prefix", absl::BytesToHexString(route.prefix)},
                      {"shards", std::vector<uint16_t>(route.shards.begin(), route.shards.end())}});
  }
  const Conflicts& conflicts = progress.confirmed.conflicts;
  const bool is_extended = conflicts.row_count > 0 || progress.renewal || progress.confirmed.is_resent;
  json object = {{"format", is_extended ? kExtendedFormat : kFormat},
                 {"import_id", absl::BytesToHexString(progress.import_id)},
                 {"row_count", progress.input.row_count},
                 {"checksum", progress.input.checksum},
                 {"overwrites", progress.overwrites},
                 {"shard_count", progress.routing.shards.size()},
                 {"routes", routes},
                 {"splits", absl::BytesToHexString(encode(progress.routing.splits))},
                 {"batch_count", progress.confirmed.batch_count},
                 {"id_partition", absl::BytesToHexString(progress.confirmed.id_partition)},
                 {"token", absl::BytesToHexString(progress.confirmed.token)},
                 {"sent_batch_count", progress.sent_batch_count},
                 {kLaterBatchesKey, progress.later_confirmed_batches}};
  if (conflicts.row_count > 0) {
    object["conflicts"] = {{"row_count", conflicts.row_count},
                           {"uncertain_row_count", conflicts.uncertain_row_count},
                           {"first_keys", conflicts.first_keys}};
  }
  if (progress.confirmed.is_resent) object["is_resent"] = true;
  if (progress.renewal) {
    object["renewal"] = {{"confirmed_batch_count", progress.renewal->confirmed_batch_count},
                         {"sent_batch_count", progress.renewal->sent_batch_count},
                         {kLaterBatchesKey, progress.renewal->later_confirmed_batches}};
  }
  replace_file(path, object.dump() + "\n");
}

}  // namespace tideline
