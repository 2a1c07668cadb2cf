#include "server/logging.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <grpc/support/log.h>
#include <spdlog/pattern_formatter.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include <algorithm>

namespace tideline {
namespace {

// The source location that marks a message as a list of logfmt fields.
constexpr spdlog::source_loc kStructuredSource{"log_event", 1, "log_event"};

std::string format_field(std::string_view key, absl::string_view value) {
  const auto is_plain = [](char byte) {
    return absl::ascii_isgraph(byte) && byte != '"' && byte != '=' && byte != '\\';
  };
  if (!value.empty() && std::ranges::all_of(value, is_plain))
    return fmt::format("{}={}", key, std::string(value));
  return fmt::format("{}=\"{}\"", key, absl::Utf8SafeCHexEscape(value));
}

// Writes the node's name and the fields of a message.
class FieldFormatter final : public spdlog::custom_flag_formatter {
 public:
  explicit FieldFormatter(std::string node_field) : node_field_(std::move(node_field)) {}

  void format(const spdlog::details::log_msg& message, const std::tm&, spdlog::memory_buf_t& line) override {
    const std::string text(message.payload.data(), message.payload.size());
    const bool is_structured = message.source.funcname == kStructuredSource.funcname;
    line.append(node_field_ + " " + (is_structured ? text : format_field("event", text)));
  }

  std::unique_ptr<custom_flag_formatter> clone() const override {
    return std::make_unique<FieldFormatter>(node_field_);
  }

 private:
  std::string node_field_;
};

void forward_grpc_log(gpr_log_func_args* entry) {
  spdlog::log(entry->severity == GPR_LOG_SEVERITY_ERROR ? spdlog::level::warn : spdlog::level::info,
              "gRPC: {}", entry->message);
}

}  // namespace

void log_event(std::string_view event, std::initializer_list<LogField> fields) {
  std::string line = format_field("event", {event.data(), event.size()});
  for (const LogField& field : fields) line += " " + format_field(field.key, field.value.Piece());
  spdlog::log(kStructuredSource, spdlog::level::info, "{}", line);
}

void configure_process_logging(std::string_view node_name) {
  auto formatter = std::make_unique<spdlog::pattern_formatter>(spdlog::pattern_time_type::utc);
  formatter->add_flag<FieldFormatter>('*', format_field("node", {node_name.data(), node_name.size()}))
      .set_pattern("time=%Y-%m-%dT%H:%M:%S.%fZ level=%l %*");
  auto logger =
      std::make_shared<spdlog::logger>("tideline", std::make_shared<spdlog::sinks::stderr_sink_mt>());
  logger->set_formatter(std::move(formatter));
  spdlog::set_default_logger(std::move(logger));
  gpr_set_log_function(forward_grpc_log);
}

}  // namespace tideline
