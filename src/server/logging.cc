#include "server/logging.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <google/protobuf/stubs/logging.h>
#include <grpc/support/log.h>
#include <spdlog/pattern_formatter.h>
#include <spdlog/sinks/base_sink.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>

#include "server/log_writer.h"

namespace tideline {
namespace {

constexpr size_t kMaxQueuedBytes = size_t{1} << 20;
constexpr Duration kFlushTimeout = std::chrono::seconds(2);

// Never destroyed, because its thread may be blocked in a write when the process exits.
LogWriter* process_log_writer = nullptr;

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

std::unique_ptr<spdlog::formatter> make_formatter(const std::string& node_field) {
  auto formatter = std::make_unique<spdlog::pattern_formatter>(spdlog::pattern_time_type::utc);
  formatter->add_flag<FieldFormatter>('*', node_field).set_pattern("time=%Y-%m-%dT%H:%M:%S.%fZ level=%l %*");
  return formatter;
}

std::string format_line(spdlog::formatter& formatter, const spdlog::details::log_msg& message) {
  spdlog::memory_buf_t line;
  formatter.format(message, line);
  return fmt::to_string(line);
}

// spdlog's own asynchronous logger cannot flush with a timeout, and joins its blocked thread at exit.
class QueueSink final : public spdlog::sinks::base_sink<std::mutex> {
  void sink_it_(const spdlog::details::log_msg& message) override {
    process_log_writer->queue_line(format_line(*formatter_, message),
                                   message.level == spdlog::level::critical);
  }
  void flush_() override { flush_logs(); }
};

void flush_logs_and_abort(int signal_number) {
  flush_logs();
  std::signal(signal_number, SIG_DFL);
  std::raise(signal_number);
}

// The default handler writes to stderr itself.
[[noreturn]] void log_exception_and_abort() {
  std::string cause = "std::terminate was called";
  try {
    if (const std::exception_ptr exception = std::current_exception()) std::rethrow_exception(exception);
  } catch (const std::exception& error) {
    cause = fmt::format("uncaught exception: {}", error.what());
  } catch (...) {
    cause = "uncaught exception of an unknown type";
  }
  spdlog::critical("{}", cause);
  std::abort();
}

void forward_protobuf_log(google::protobuf::LogLevel level, const char* /*file*/, int /*line*/,
                          const std::string& message) {
  spdlog::log(level == google::protobuf::LOGLEVEL_FATAL ? spdlog::level::critical : spdlog::level::warn,
              "protobuf: {}", message);
}

void forward_grpc_log(gpr_log_func_args* entry) {
  spdlog::log(entry->severity == GPR_LOG_SEVERITY_ERROR ? spdlog::level::warn : spdlog::level::info,
              "gRPC: {}", entry->message);
}

void log_fields(spdlog::level::level_enum level, std::string_view event,
                std::initializer_list<LogField> fields) {
  std::string line = format_field("event", {event.data(), event.size()});
  for (const LogField& field : fields) line += " " + format_field(field.key, field.value.Piece());
  spdlog::log(kStructuredSource, level, "{}", line);
}

}  // namespace

void log_event(std::string_view event, std::initializer_list<LogField> fields) {
  log_fields(spdlog::level::info, event, fields);
}

void log_error_event(std::string_view event, std::initializer_list<LogField> fields) {
  log_fields(spdlog::level::err, event, fields);
}

void configure_process_logging(std::string_view node_name) {
  const std::string node_field = format_field("node", {node_name.data(), node_name.size()});
  process_log_writer = new LogWriter(STDERR_FILENO, kMaxQueuedBytes, [node_field](uint64_t line_count) {
    const std::string fields = fmt::format("event=\"log lines dropped\" line_count={}", line_count);
    return format_line(*make_formatter(node_field), {kStructuredSource, "", spdlog::level::warn, fields});
  });
  auto logger = std::make_shared<spdlog::logger>("tideline", std::make_shared<QueueSink>());
  logger->set_formatter(make_formatter(node_field));
  spdlog::set_default_logger(std::move(logger));
  gpr_set_log_function(forward_grpc_log);
  google::protobuf::SetLogHandler(forward_protobuf_log);
  std::set_terminate(log_exception_and_abort);
  std::signal(SIGABRT, flush_logs_and_abort);
}

bool flush_logs() {
  return process_log_writer == nullptr || process_log_writer->wait_until_written(kFlushTimeout);
}

uint64_t get_dropped_log_line_count() {
  return process_log_writer == nullptr ? 0 : process_log_writer->get_dropped_line_count();
}

}  // namespace tideline
