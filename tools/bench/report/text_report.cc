#include "bench/report/text_report.h"

#include <fmt/format.h>

#include <cmath>

namespace tideline::bench {
namespace {

std::string format_figure(const Json& figure, int decimal_count = 0) {
  return format_number(get_figure(figure), decimal_count);
}

std::string format_megabytes(const Json& byte_count) { return format_number(get_figure(byte_count) / 1e6); }

std::string format_quantiles(const Json& quantiles) {
  return fmt::format("{:>8}{:>8}{:>8}", format_figure(quantiles["p50"], 1),
                     format_figure(quantiles["p99"], 1), format_figure(quantiles["p999"], 1));
}

std::string format_row(std::string_view name, const Json& group) {
  const Json& counts = group["counts"];
  const uint64_t unconfirmed_count = counts["abandoned"].get<uint64_t>() +
                                     counts["unknown_outcomes"].get<uint64_t>() +
                                     counts["dropped"].get<uint64_t>();
  return fmt::format("{:<24}{:>12}{:>12} {} {}{:>8} {}\n", escape_text(name),
                     format_figure(counts["arrivals"]), format_figure(unconfirmed_count),
                     format_quantiles(group["provisional_ms"]), format_quantiles(group["confirmation_ms"]),
                     format_figure(group["confirmation_ms"]["max"], 1), format_quantiles(group["excess_ms"]));
}

std::string format_rows(const Json& groups) {
  std::string text;
  for (const auto& [name, group] : groups.items()) text += format_row(name, group);
  return text;
}

std::string format_latencies(const Json& summary, Detail detail) {
  const std::string quantiles = fmt::format("{:>8}{:>8}{:>8}", "p50", "p99", "p99.9");
  std::string text = fmt::format("{:<48} {:>24} {:>32} {:>24}\n", "Latency in ms", "provisional answer",
                                 "confirmation", "excess over the floor");
  text += fmt::format("{0:>36}{1:>12} {2} {2}{3:>8} {2}\n", "arrivals", "unconfirmed", quantiles, "max");
  text += format_row("all", summary) + format_rows(summary["classes"]);
  for (const char* field : {"read_coverage", "hot_accounts", "snapshot_reads"}) {
    if (summary.contains(field)) text += "\n" + format_rows(summary[field]);
  }
  if (summary.contains("snapshot_reads")) text += format_row("writes", summary["writes"]);
  if (detail == Detail::kBrief) return text;
  return text + "\n" + format_rows(summary["client_sites"]) + "\n" + format_rows(summary["routes"]);
}

std::string format_abandoned_counts(const Json& client_sites) {
  std::vector<std::string> texts;
  for (const auto& [name, group] : client_sites.items())
    texts.push_back(fmt::format("{} {}", escape_text(name), format_figure(group["counts"]["abandoned"])));
  return fmt::format("Abandoned    by client site: {}\n", fmt::join(texts, ", "));
}

std::string format_failed_sends(const Json& counts) {
  std::vector<std::string> texts;
  for (const auto& [cause, count] : counts.items())
    texts.push_back(fmt::format("{} {}", cause, format_figure(count)));
  return texts.empty() ? "" : fmt::format("Failed sends {}\n", fmt::join(texts, ", "));
}

std::string format_counts(const Json& summary) {
  const Json& counts = summary["counts"];
  const auto format_count = [&](const char* name) { return format_figure(counts[name]); };
  return fmt::format(
      "Confirmed    {} commits, {} rejections, {} reads\n"
      "Unconfirmed  {} abandoned, {} unknown outcomes, {} dropped by the generators\n"
      "Sends        {} resends, {} retries, {} aborts, {} refusals; at most {} attempts for one transaction\n"
      "Provisional  {} answers, of which {} were revoked ({}%)\n"
      "Payer floor  p99 excess {} ms if a rejected debit has the floor of its payer's shard alone\n",
      format_count("commits"), format_count("rejections"), format_count("reads"), format_count("abandoned"),
      format_count("unknown_outcomes"), format_count("dropped"), format_count("resends"),
      format_count("retries"), format_count("aborts"), format_count("refusals"),
      format_figure(summary["max_attempts"]), format_count("provisionals"),
      format_count("revoked_provisionals"),
      format_number(get_figure(summary["revoked_provisional_share"]) * 100, 4),
      format_figure(summary["payer_floor_excess_ms"]["p99"], 1));
}

std::string format_staleness(const Json& quantiles) {
  return fmt::format("Staleness    {} ms (p50), {} ms (p99) and {} ms at most\n",
                     format_figure(quantiles["p50"]), format_figure(quantiles["p99"]),
                     format_figure(quantiles["max"]));
}

std::string format_resources(const Json& summary) {
  const Json& cpu = summary["cpu_us_per_transaction"];
  const Json& memory = summary["peak_memory_bytes"];
  return fmt::format(
      "CPU          servers {}, emulator {}, clients {} us per transaction; busiest node {} cores\n"
      "Peak memory  servers {}, emulator {}, clients {} MB\n"
      "Bytes        {} written to disk ({} with the final flush) and {} sent over the WAN per transaction\n"
      "Elections    {}\n",
      format_figure(cpu["servers"], 1), format_figure(cpu["emulator"], 1), format_figure(cpu["clients"], 1),
      format_figure(summary["busiest_node_cores"], 1), format_megabytes(memory["servers"]),
      format_megabytes(memory["emulator"]), format_megabytes(memory["clients"]),
      format_figure(summary["bytes_written_per_transaction"]),
      format_figure(summary["bytes_written_per_transaction_with_final_flush"]),
      format_figure(summary["wan_bytes_per_transaction"]), format_figure(summary["election_count"]));
}

// During a fault, the admitted transactions are those that were in flight then and touch no faulty shard.
std::string format_refusals(const Json& summary) {
  const Json& refused = summary["refused"];
  const Json& admitted_ms = (summary.contains("fault") ? summary["fault"] : summary)["admitted_excess_ms"];
  return fmt::format(
      "Refused      {} arrivals, answered in {} ms (p50) and {} ms (p99)\n"
      "Admitted     excess {} ms (p50) and {} ms (p99)\n",
      format_figure(refused["count"]), format_figure(refused["latency_ms"]["p50"], 1),
      format_figure(refused["latency_ms"]["p99"], 1), format_figure(admitted_ms["p50"], 1),
      format_figure(admitted_ms["p99"], 1));
}

std::string format_phase(const Json& phase) {
  return fmt::format("p99 excess {} ms ({} ms in the worst 250 ms)",
                     format_figure(phase["excess_ms"]["p99"], 1),
                     format_figure(phase["worst_250ms_excess_p99_ms"], 1));
}

std::string format_outages(const Json& outages) {
  std::string text;
  for (const Json& outage : outages) {
    text += fmt::format("Outage       from {} s to {} s; confirming again after {} ms\n",
                        format_figure(outage["start_s"], 1), format_figure(outage["end_s"], 1),
                        format_figure(outage["recovery_ms"]));
  }
  // A single outage is the fault itself.
  return outages.size() > 1 ? text : "";
}

std::string format_fault(const Json& summary) {
  const Json& fault = summary["fault"];
  const Json& others = summary["others"];
  return fmt::format(
      "Fault        {} from {} s to {} s, with {} confirmed/s and {} rollbacks\n"
      "Recovery     confirming again after {} ms; normal latency {} ms after the fault's end\n"
      "Others       p99 excess {} ms ({} ms before the fault), {} rollbacks\n"
      "Failed over  {}, from {} s after the fault's start\n"
      "Afterwards   {}\n{}",
      fault["name"].get<std::string>(), format_figure(fault["start_s"], 1), format_figure(fault["end_s"], 1),
      format_figure(fault["confirmed_per_second"]), format_figure(summary["rollback_count"]),
      format_figure(summary["recovery_ms"]), format_figure(summary["normal_latency_after_ms"]),
      format_figure(others["excess_ms"]["p99"], 1), format_figure(others["excess_before_fault_ms"]["p99"], 1),
      format_figure(others["rollback_count"]), format_phase(fault["after_failover"]),
      to_seconds(kFailoverDuration), format_phase(fault["after_end"]), format_outages(fault["outages"]));
}

}  // namespace

std::string format_audit(const Json& audit) {
  if (audit["error_count"] == 0) {
    std::string other_checks;
    for (const auto& [field, name] :
         {std::pair("running_balances", "running balances"), {"snapshot_reads", "snapshot reads"}}) {
      if (audit[field] > 0) other_checks += fmt::format(", {} {}", format_figure(audit[field]), name);
    }
    return fmt::format(
        "Audit        passed: the balances of {} accounts, {} history entries{} and {} request ids\n",
        format_figure(audit["accounts"]), format_figure(audit["history_entries"]), other_checks,
        format_figure(audit["request_ids"]));
  }
  std::string text = fmt::format("Audit        FAILED with {} errors, so the run has no result\n",
                                 format_figure(audit["error_count"]));
  for (const Json& error : audit["errors"])
    text += fmt::format("  {}\n", escape_text(error.get<std::string>()));
  return text;
}

std::string format_number(double value, int decimal_count) {
  if (!std::isfinite(value)) return std::isnan(value) ? "-" : "inf";
  // Decimals are noise in a large number.
  std::string text = fmt::format("{:.{}f}", value, value < 1000 ? decimal_count : 0);
  for (auto index = static_cast<int>(std::min(text.find('.'), text.size())) - 3; index > 0; index -= 3) {
    text.insert(text.begin() + index, ',');
  }
  return text;
}

std::string escape_text(std::string_view text) {
  const std::string quoted = fmt::format("{:?}", text);
  return quoted.substr(1, quoted.size() - 2);
}

std::string format_json(const Json& json) {
  return json.dump(2, ' ', false, Json::error_handler_t::replace) + "\n";
}

std::string format_progress_header() {
  return fmt::format("{:>7}{:>13}{:>28}{:>23}\n", "second", "confirmed/s", "provisional p50, p99 (ms)",
                     "excess p50, p99 (ms)");
}

std::string format_progress(const RunPlan& plan, const Progress& progress) {
  const Duration end = std::chrono::seconds(progress.second);
  const Interval fault = plan.get_fault_interval();
  std::string phase = end <= plan.get_measured_interval().start ? "  warm-up" : "";
  if (end > fault.start && end - std::chrono::seconds(1) < fault.end)
    phase = "  " + get_fault_name(plan.fault.kind);
  const auto format_quantile = [](const Histogram& histogram, double quantile) {
    return format_number(histogram.get_quantile_ms(quantile), 1);
  };
  if (const uint64_t failed_count = progress.excess.get_infinite_count(); failed_count > 0) {
    const Histogram admitted = progress.excess.copy_finite_values();
    phase += fmt::format("  ({} unconfirmed; excess of the rest {}, {})",
                         format_number(static_cast<double>(failed_count)), format_quantile(admitted, 0.5),
                         format_quantile(admitted, 0.99));
  }
  return fmt::format("{:>7}{:>13}{:>19}{:>9}{:>14}{:>9}{}\n", progress.second,
                     format_number(static_cast<double>(progress.confirmed_count)),
                     format_quantile(progress.provisional, 0.5), format_quantile(progress.provisional, 0.99),
                     format_quantile(progress.excess, 0.5), format_quantile(progress.excess, 0.99), phase);
}

std::string format_summary(const Json& summary, Detail detail) {
  if (summary["audit_passed"] == false) return format_audit(summary["audit"]);
  std::string text = format_latencies(summary, detail) + "\n";
  text += fmt::format("Workload     {}, {} accounts, {} s, seed {}\n",
                      escape_text(summary["workload"].get<std::string>()), format_figure(summary["accounts"]),
                      summary["duration_s"].get<double>(), summary["seed"].get<uint64_t>());
  text += fmt::format("Throughput   {} confirmed transactions/s at an offered rate of {}/s\n",
                      format_figure(summary["confirmed_per_second"]), format_figure(summary["rate"]));
  text += format_counts(summary) + format_failed_sends(summary["failed_sends_by_cause"]);
  if (summary.contains("staleness_ms")) text += format_staleness(summary["staleness_ms"]);
  if (summary.contains("fault") || summary["counts"]["abandoned"] > 0)
    text += format_abandoned_counts(summary["client_sites"]);
  if (detail == Detail::kFull) text += format_resources(summary);
  if (summary.contains("fault")) text += format_fault(summary);
  if (summary["refused"]["count"] > 0) text += format_refusals(summary);
  if (summary.contains("capacity")) {
    text += fmt::format("Capacity     {} transactions/s with a p99 excess within {} ms\n",
                        format_figure(summary["capacity"]), kMaxExcessMs);
    text +=
        fmt::format("Sustained    {} transactions/s, the most in a trial with a p99 excess within {} ms\n",
                    format_figure(summary["sustained"]), kMaxSustainedExcessMs);
  }
  return text + format_audit(summary["audit"]);
}

}  // namespace tideline::bench
