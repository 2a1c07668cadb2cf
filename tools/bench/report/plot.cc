#include "bench/report/plot.h"

#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include <cmath>

#include "bench/report/text_report.h"
#include "config/files.h"

namespace tideline::bench {
namespace {

constexpr double kAxisWidth = 76;
constexpr double kColumnGap = 24;
constexpr double kTitleHeight = 28;
constexpr double kLegendHeight = 30;
constexpr double kPanelHeight = 170;
constexpr double kTimeAxisHeight = 22;
constexpr double kRowHeight = kLegendHeight + kPanelHeight + kTimeAxisHeight;
constexpr double kMinExcessMs = 0.1;

struct Series {
  const char* field;
  const char* label;
  const char* color;
  // Without a fault it equals the series for all transactions.
  bool needs_fault = false;
};

struct Chart {
  const char* title;
  bool is_logarithmic;
  std::vector<Series> series;
};

const std::vector<Chart> kCharts = {
    {"Excess over the floor (ms)",
     true,
     {{"excess_p50_ms", "p50", "#009e73"},
      {"excess_p99_ms", "p99", "#d55e00"},
      {"others_excess_p99_ms", "p99 of the others", "#0072b2", true}}},
    {"Confirmed transactions/s", false, {{"confirmed_per_second", "all", "#444444"}}},
    {"Rollbacks per 250 ms",
     false,
     {{"rollback_count", "all", "#d55e00"}, {"others_rollback_count", "the others", "#0072b2", true}}},
};

std::string escape_markup(std::string_view text) {
  return absl::StrReplaceAll(std::string(text), {{"&", "&amp;"}, {"<", "&lt;"}, {">", "&gt;"}});
}

// Maps values from its first tick to its last onto [0, 1].
struct Axis {
  std::vector<double> ticks;
  bool is_logarithmic = false;

  double get_fraction(double value) const {
    value = std::clamp(value, ticks.front(), ticks.back());
    if (!is_logarithmic) return value / ticks.back();
    return std::log(value / ticks.front()) / std::log(ticks.back() / ticks.front());
  }
};

// Returns about five ticks from 0 to at least `max_value`, in steps of 1, 2 or 5 times a power of ten.
Axis make_linear_axis(double max_value) {
  const double min_step = std::max(max_value / 5, 1.0);
  const double power = std::pow(10, std::floor(std::log10(min_step)));
  double step = 10 * power;
  for (const double factor : {5, 2, 1}) {
    if (factor * power >= min_step) step = factor * power;
  }
  Axis axis{{0, step}};
  while (axis.ticks.back() < max_value) axis.ticks.push_back(axis.ticks.back() + step);
  return axis;
}

Axis make_value_axis(const Chart& chart, const std::vector<PlotColumn>& columns) {
  double max_value = 1;
  for (const PlotColumn& column : columns) {
    for (const Json& bucket : column.summary.at("time_series")) {
      for (const Series& series : chart.series) {
        const double value = get_figure(bucket.at(series.field));
        if (std::isfinite(value)) max_value = std::max(max_value, value);
      }
    }
  }
  if (!chart.is_logarithmic) return make_linear_axis(max_value);
  Axis axis{{kMinExcessMs}, true};
  while (axis.ticks.back() < max_value) axis.ticks.push_back(axis.ticks.back() * 10);
  return axis;
}

// One chart of one run.
struct Panel {
  double left = 0;
  double top = 0;
  double width = 0;
  double duration_s = 0;
  Axis values;

  double get_x(double time_s) const { return left + width * time_s / duration_s; }
  double get_y(double value) const { return top + kPanelHeight * (1 - values.get_fraction(value)); }
};

std::string draw_text(double x, double y, std::string_view attributes, std::string_view text) {
  return fmt::format("<text x='{:.1f}' y='{:.1f}' {}>{}</text>\n", x, y, attributes, escape_markup(text));
}

std::string draw_background(const Panel& panel, const Json& summary, bool has_value_labels) {
  std::string svg;
  if (summary.contains("fault")) {
    const double start_x = panel.get_x(summary["fault"].at("start_s"));
    svg += fmt::format("<rect x='{:.1f}' y='{}' width='{:.1f}' height='{}' fill='#fdf1d6'/>\n", start_x,
                       panel.top, panel.get_x(summary["fault"].at("end_s")) - start_x, kPanelHeight);
  }
  for (const double tick : panel.values.ticks) {
    svg += fmt::format("<path d='M{} {:.1f}h{}' stroke='#dddddd'/>\n", panel.left, panel.get_y(tick),
                       panel.width);
    if (!has_value_labels) continue;
    svg += draw_text(panel.left - 6, panel.get_y(tick) + 4, "text-anchor='end'",
                     format_number(tick, tick > 0 && tick < 1 ? 1 : 0));
  }
  for (const double tick : make_linear_axis(panel.duration_s).ticks) {
    if (tick > panel.duration_s) continue;
    svg += draw_text(panel.get_x(tick), panel.top + kPanelHeight + 15, "text-anchor='middle'",
                     format_number(tick) + " s");
  }
  return svg;
}

// An infinite value is drawn at the top, and a bucket without data leaves a gap.
std::string draw_series(const Panel& panel, const Json& summary, const Series& series) {
  std::string path;
  bool is_connected = false;
  for (const Json& bucket : summary.at("time_series")) {
    const double value = get_figure(bucket.at(series.field));
    if (!std::isnan(value)) {
      const double time_s = bucket.at("time_s").get<double>() + to_seconds(kBucketLength) / 2;
      path +=
          fmt::format("{}{:.1f} {:.1f}", is_connected ? 'L' : 'M', panel.get_x(time_s), panel.get_y(value));
    }
    is_connected = !std::isnan(value);
  }
  return fmt::format("<path d='{}' fill='none' stroke='{}' stroke-width='1.5' stroke-linejoin='round'/>\n",
                     path, series.color);
}

std::string draw_chart(const Chart& chart, const std::vector<PlotColumn>& columns, Panel panel) {
  const auto has_fault = [](const PlotColumn& column) { return column.summary.contains("fault"); };
  std::string legend = fmt::format("<tspan font-weight='bold'>{}</tspan>", chart.title);
  for (const Series& series : chart.series) {
    if (series.needs_fault && std::ranges::none_of(columns, has_fault)) continue;
    legend += fmt::format("<tspan dx='14' fill='{}'>&#9632; {}</tspan>", series.color, series.label);
  }
  std::string svg = fmt::format("<text x='{}' y='{}'>{}</text>\n", panel.left, panel.top - 10, legend);
  for (const PlotColumn& column : columns) {
    svg += draw_background(panel, column.summary, &column == &columns.front());
    for (const Series& series : chart.series) {
      if (!series.needs_fault || has_fault(column)) svg += draw_series(panel, column.summary, series);
    }
    panel.left += panel.width + kColumnGap;
  }
  return svg;
}

}  // namespace

PlotColumn read_plot_column(const std::filesystem::path& file) {
  try {
    PlotColumn column{file.stem(), Json::parse(read_file(file))};
    if (column.summary.at("audit_passed") != true)
      throw std::runtime_error(file.string() + " has no result, because its audit failed");
    // Drawing reads every field that is needed.
    plot_runs({column});
    return column;
  } catch (const Json::exception& error) {
    throw std::runtime_error(
        fmt::format("{} is not a result of `tideline bench --json`: {}", file.string(), error.what()));
  }
}

std::string plot_runs(const std::vector<PlotColumn>& columns) {
  const auto column_count = static_cast<double>(columns.size());
  Panel panel{.left = kAxisWidth,
              .top = kTitleHeight + kLegendHeight,
              .width = std::max(230.0, std::floor(840 / column_count))};
  std::string svg = fmt::format(
      "<svg xmlns='http://www.w3.org/2000/svg' viewBox='0 0 {0} {1}' width='{0}' height='{1}' "
      "font-family='sans-serif' font-size='12' fill='#222222'>\n<rect width='100%' height='100%' "
      "fill='white'/>\n",
      kAxisWidth + column_count * (panel.width + kColumnGap),
      kTitleHeight + kRowHeight * static_cast<double>(kCharts.size()));
  double center = panel.left + panel.width / 2;
  for (const PlotColumn& column : columns) {
    panel.duration_s = std::max(panel.duration_s, column.summary.at("duration_s").get<double>());
    svg += draw_text(center, 20, "text-anchor='middle' font-size='15' font-weight='bold'",
                     escape_text(column.title));
    center += panel.width + kColumnGap;
  }
  for (const Chart& chart : kCharts) {
    panel.values = make_value_axis(chart, columns);
    svg += draw_chart(chart, columns, panel);
    panel.top += kRowHeight;
  }
  return svg + "</svg>\n";
}

std::string format_html_report(const Json& summary) {
  std::string title = summary["workload"];
  if (summary.contains("fault")) title += " with " + summary["fault"]["name"].get<std::string>();
  return fmt::format(
      "<!DOCTYPE html>\n<html lang='en'>\n<meta charset='utf-8'>\n<title>Tideline benchmark: {}</title>\n"
      "<style>body {{ font-family: sans-serif; max-width: 960px; margin: 2em auto }} "
      "svg {{ max-width: 100%; height: auto }} pre {{ overflow-x: auto }}</style>\n"
      "<h1>Tideline benchmark</h1>\n{}<pre>{}</pre>\n</html>\n",
      escape_markup(escape_text(title)), summary["audit_passed"] == true ? plot_runs({{title, summary}}) : "",
      escape_markup(format_summary(summary, Detail::kFull)));
}

}  // namespace tideline::bench
