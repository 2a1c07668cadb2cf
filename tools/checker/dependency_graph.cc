#include "checker/dependency_graph.h"

#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <deque>
#include <numeric>
#include <optional>

namespace tideline::checker {
namespace {

using Vertex = uint32_t;

// Real time takes a linear number of edges: one extra vertex for each response, chained in order. An
// execution points to its own response, and the last response before its invocation points to it.
void add_real_time_edges(std::span<const Execution> executions, std::vector<Dependency>& edges) {
  std::vector<EventIndex> responses;
  for (const Execution& execution : executions) responses.push_back(execution.response);
  std::ranges::sort(responses);
  const auto first_response = static_cast<Vertex>(executions.size());
  const auto find_response = [&](EventIndex event) {
    return first_response +
           static_cast<Vertex>(std::ranges::lower_bound(responses, event) - responses.begin());
  };
  for (Vertex vertex = 0; vertex < executions.size(); ++vertex) {
    edges.push_back({vertex, find_response(executions[vertex].response)});
    const Vertex next_response = find_response(executions[vertex].invocation);
    if (next_response > first_response) edges.push_back({next_response - 1, vertex});
    if (vertex > 0) edges.push_back({first_response + vertex - 1, first_response + vertex});
  }
}

class Graph {
 public:
  Graph(size_t execution_count, std::vector<Dependency> edges)
      : execution_count_(execution_count), edges_(std::move(edges)), offsets_(2 * execution_count + 1) {
    std::ranges::stable_sort(edges_, {}, &Dependency::from);
    for (const Dependency& edge : edges_) ++offsets_[edge.from + 1];
    std::partial_sum(offsets_.begin(), offsets_.end(), offsets_.begin());
  }

  // Returns an execution that lies on a cycle, by depth-first search.
  std::optional<Vertex> find_vertex_on_cycle() const {
    enum class State : uint8_t { kNew, kOnPath, kFinished };
    std::vector<State> states(get_vertex_count(), State::kNew);
    std::vector<size_t> next_edges = offsets_;
    std::vector<Vertex> path;
    for (Vertex root = 0; root < execution_count_; ++root) {
      if (states[root] == State::kNew) path.push_back(root);
      while (!path.empty()) {
        const Vertex vertex = path.back();
        states[vertex] = State::kOnPath;
        if (next_edges[vertex] == offsets_[vertex + 1]) {
          states[vertex] = State::kFinished;
          path.pop_back();
          continue;
        }
        const Vertex successor = edges_[next_edges[vertex]++].to;
        if (states[successor] == State::kOnPath)
          return *std::min_element(std::ranges::find(path, successor), path.end());
        if (states[successor] == State::kNew) path.push_back(successor);
      }
    }
    return std::nullopt;
  }

  // Returns the cycle through `start` with the fewest executions, as edges between executions.
  std::vector<Dependency> find_shortest_cycle(Vertex start) const {
    std::vector<const Dependency*> incoming(get_vertex_count());
    for (std::deque<Vertex> queue = {start}; incoming[start] == nullptr;) {
      const Vertex vertex = queue.front();
      queue.pop_front();
      for (size_t index = offsets_[vertex]; index < offsets_[vertex + 1]; ++index) {
        const Dependency& edge = edges_[index];
        if (incoming[edge.to] != nullptr) continue;
        incoming[edge.to] = &edge;
        queue.insert(edge.to < execution_count_ ? queue.end() : queue.begin(), edge.to);
      }
    }
    std::vector<Dependency> cycle;
    for (Vertex vertex = start; cycle.empty() || vertex != start; vertex = cycle.back().from) {
      Dependency& edge = cycle.emplace_back(*incoming[vertex]);
      while (edge.from >= execution_count_) edge.from = incoming[edge.from]->from;
    }
    std::ranges::reverse(cycle);
    return cycle;
  }

 private:
  size_t get_vertex_count() const { return 2 * execution_count_; }

  size_t execution_count_;
  // Sorted by source. The edges of vertex v start at offsets_[v].
  std::vector<Dependency> edges_;
  std::vector<size_t> offsets_;
};

// The search can enter a cycle far from its cause, so other vertices of the cycle are tried as well.
std::vector<Dependency> find_short_cycle(const Graph& graph, Vertex start) {
  constexpr size_t kMaxAttemptCount = 16;
  const std::vector<Dependency> first_cycle = graph.find_shortest_cycle(start);
  std::vector<Dependency> cycle = first_cycle;
  for (size_t index = 1; index < std::min(first_cycle.size(), kMaxAttemptCount); ++index) {
    std::vector<Dependency> candidate = graph.find_shortest_cycle(first_cycle[index].from);
    if (candidate.size() < cycle.size()) cycle = std::move(candidate);
  }
  return cycle;
}

}  // namespace

void check_for_cycle(std::span<const Execution> executions, std::vector<Dependency> dependencies,
                     std::span<const std::string_view> partition_names, Report& report) {
  add_real_time_edges(executions, dependencies);
  const Graph graph(executions.size(), std::move(dependencies));
  const std::optional<Vertex> start = graph.find_vertex_on_cycle();
  if (!start) return;

  constexpr std::array kKindNames = {"real time", "write-read on ", "write-write on ", "read-write on "};
  std::string summary = "Each transaction must precede the next:";
  std::vector<RequestIndex> requests;
  for (const Dependency& edge : find_short_cycle(graph, *start)) {
    requests.push_back(executions[edge.from].request);
    summary += fmt::format(" T{} -({}{})->", requests.back(), kKindNames.at(static_cast<size_t>(edge.kind)),
                           edge.kind == DependencyKind::kRealTime ? "" : partition_names[edge.partition]);
  }
  report.add_violation(Anomaly::kDependencyCycle, fmt::format("{} T{}", summary, requests.front()), requests);
}

}  // namespace tideline::checker
