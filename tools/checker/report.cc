#include "checker/report.h"

#include <fmt/format.h>

#include <algorithm>

#include "checker/conventions.h"
#include "checker/describe.h"

namespace tideline::checker {

void Report::add_violation(Anomaly anomaly, std::string_view summary,
                           std::span<const RequestIndex> requests) {
  if (is_at_limit(anomaly)) return;
  result.violations.push_back(
      {anomaly, fmt::format("{}\n{}", summary, describe_requests(history_, requests))});
}

void Report::add_uncommitted_read(RequestIndex reader, std::string_view partition, std::string_view item,
                                  int tag) {
  if (is_at_limit(Anomaly::kUncommittedRead)) return;
  const auto writes_tag = [&](const Operation& operation) {
    return operation.is_write() && operation.partition == partition &&
           get_written_tags(operation) == TagSet{1} << tag;
  };
  std::vector<RequestIndex> requests = {reader};
  for (RequestIndex request = 0; request < history_.get_request_count(); ++request) {
    if (std::ranges::any_of(history_.get_transaction(request).operations, writes_tag))
      requests.push_back(request);
  }
  add_violation(Anomaly::kUncommittedRead,
                fmt::format("T{} saw tag {} in {} {:?}, which no committed transaction wrote to that key.",
                            reader, tag < kTagCount ? make_tagged_bytes(tag) : "(invalid)", partition, item),
                requests);
}

bool Report::is_at_limit(Anomaly anomaly) const {
  constexpr int kMaxCountPerAnomaly = 2;
  return std::ranges::count(result.violations, anomaly, &Violation::anomaly) >= kMaxCountPerAnomaly;
}

}  // namespace tideline::checker
