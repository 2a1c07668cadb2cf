// Plots of the time series of run summaries.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "bench/report/summary.h"

namespace tideline::bench {

struct PlotColumn {
  std::string title;
  // The result of summarize_run, with a passed audit.
  Json summary;
};

// Reads a summary, and takes the title from the file's name. Throws std::runtime_error if it cannot be
// plotted.
PlotColumn read_plot_column(const std::filesystem::path& file);

// Returns an SVG image with the excess, the throughput and the rollbacks of each run over time. The runs are
// side by side on common scales.
std::string plot_runs(const std::vector<PlotColumn>& columns);

// Returns a self-contained page with the plots and the text summary.
std::string format_html_report(const Json& summary);

}  // namespace tideline::bench
