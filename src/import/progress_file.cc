#include "import/progress_file.h"

#include <absl/strings/escaping.h>

#include <nlohmann/json.hpp>

#include "config/files.h"

namespace tideline {
namespace {

using nlohmann::json;

constexpr std::string_view kFormat = "tideline-import-progress 1";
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

ImportProgress read_progress_file(const std::filesystem::path& path) {
  const std::string text = read_file(path);
  try {
    const json object = json::parse(text);
    if (object.at("format").get<std::string>() != kFormat) throw std::runtime_error("its format is unknown");
    ImportProgress progress{
        .import_id = read_hex(object, "import_id"),
        .input = {object.at("row_count"), object.at("checksum")},
        .overwrites = object.at("overwrites"),
        .routing = parse_routing(object),
        .confirmed = {object.at("batch_count"), read_hex(object, "id_partition"), read_hex(object, "token")}};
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
  const json object = {{"format", kFormat},
                       {"import_id", absl::BytesToHexString(progress.import_id)},
                       {"row_count", progress.input.row_count},
                       {"checksum", progress.input.checksum},
                       {"overwrites", progress.overwrites},
                       {"shard_count", progress.routing.shards.size()},
                       {"routes", routes},
                       {"splits", absl::BytesToHexString(encode(progress.routing.splits))},
                       {"batch_count", progress.confirmed.batch_count},
                       {"id_partition", absl::BytesToHexString(progress.confirmed.id_partition)},
                       {"token", absl::BytesToHexString(progress.confirmed.token)}};
  replace_file(path, object.dump() + "\n");
}

}  // namespace tideline
