#include "bench/result_file.h"

#include <fmt/format.h>

#include <set>

#include "base/hash.h"
#include "bench/output_file.h"
#include "config/files.h"

namespace tideline::bench {
namespace {

constexpr std::string_view kGeneratorHeader = "tideline generator result, version 7";
constexpr std::string_view kAuditHeader = "tideline audit result, version 2";

void write_result(const std::filesystem::path& file, std::string_view header, const auto& result) {
  std::string body = encode(result);
  write_file(file, body.insert(0, fmt::format("{}\n{}", header, encode(hash_bytes(body)))));
}

template <typename Result>
Result read_result(const std::filesystem::path& file, std::string_view header) {
  const std::string content = read_file(file);
  if (!content.starts_with(fmt::format("{}\n", header))) {
    throw std::runtime_error(fmt::format("{} is not a {}", file.string(), header));
  }
  Decoder decoder(std::string_view(content).substr(header.size() + 1));
  uint64_t checksum = 0;
  Result result;
  if (!decoder.read(checksum) || checksum != hash_bytes(decoder.get_remainder()) ||
      !decoder.read_all(result)) {
    throw std::runtime_error(fmt::format("{} is truncated or corrupt", file.string()));
  }
  return result;
}

}  // namespace

void write_generator_result(const std::filesystem::path& file, const GeneratorResult& result) {
  write_result(file, kGeneratorHeader, result);
}

GeneratorResult read_generator_result(const std::filesystem::path& file) {
  return read_result<GeneratorResult>(file, kGeneratorHeader);
}

void write_slice_audit(const std::filesystem::path& file, const SliceAudit& audit) {
  write_result(file, kAuditHeader, audit);
}

Measurements merge_generator_results(const FileList& files, size_t site_count, Auditor* auditor) {
  Measurements measurements;
  std::string encoded_plan;
  std::set<std::pair<SiteId, uint32_t>> generators;
  for (const std::filesystem::path& file : files) {
    const GeneratorResult result = read_generator_result(file);
    if (generators.empty()) encoded_plan = encode(result.plan);
    if (encode(result.plan) != encoded_plan) {
      throw std::runtime_error(
          fmt::format("{} and {} come from runs with different options", files[0].string(), file.string()));
    }
    if (!generators.emplace(result.site, result.generator_index).second) {
      throw std::runtime_error(
          fmt::format("{} repeats the site and the generator index of another file", file.string()));
    }
    if (files.size() != site_count * result.plan.generators_per_site) {
      throw std::runtime_error(fmt::format("the run has {} generators, but {} result files are given",
                                           site_count * result.plan.generators_per_site, files.size()));
    }
    measurements.merge_from(result.measurements);
    if (auditor != nullptr) auditor->add_ledger(result.ledger);
  }
  return measurements;
}

AuditReport merge_slice_audits(const FileList& files, uint64_t run_id) {
  AuditReport report;
  std::set<uint32_t> slices;
  for (const std::filesystem::path& file : files) {
    const auto audit = read_result<SliceAudit>(file, kAuditHeader);
    if (audit.run_id != run_id) throw std::runtime_error(file.string() + " is the audit of another run");
    if (audit.slice.count != files.size() || !slices.insert(audit.slice.index).second) {
      throw std::runtime_error(fmt::format("{} is slice {}/{}, so exactly {} different slices must be given",
                                           file.string(), audit.slice.index, audit.slice.count,
                                           audit.slice.count));
    }
    report.merge_from(audit.report);
  }
  return report;
}

}  // namespace tideline::bench
