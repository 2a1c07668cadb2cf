// The files in which the processes of one run hand over their results.
//
// A file is a line that names its kind and format version, a checksum, and the struct in the encoding of
// base/codec.h. The functions throw std::runtime_error with the path and the cause.
#pragma once

#include <filesystem>

#include "bench/accounts/auditor.h"
#include "bench/generator/measurements.h"

namespace tideline::bench {

struct GeneratorResult {
  RunPlan plan;
  SiteId site = 0;
  uint32_t generator_index = 0;
  Measurements measurements;
  Ledger ledger;

  TIDELINE_FIELDS(plan, site, generator_index, measurements, ledger)
};

struct SliceAudit {
  uint64_t run_id = 0;
  AccountSlice slice;
  AuditReport report;

  TIDELINE_FIELDS(run_id, slice.index, slice.count, report)
};

using FileList = std::vector<std::filesystem::path>;

void write_generator_result(const std::filesystem::path& file, const GeneratorResult& result);
GeneratorResult read_generator_result(const std::filesystem::path& file);
void write_slice_audit(const std::filesystem::path& file, const SliceAudit& audit);

// Merges the results of all generators of one run, and adds their ledgers to `auditor` unless it is null.
// Throws if a generator is missing or repeated, or if the plans differ.
Measurements merge_generator_results(const FileList& files, size_t site_count, Auditor* auditor);
// Throws unless `files` are the audits of all slices of the run `run_id`.
AuditReport merge_slice_audits(const FileList& files, uint64_t run_id);

}  // namespace tideline::bench
