// The command execute, which runs a transaction that is written in protobuf's text format.
#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/strip.h>
#include <absl/time/time.h>
#include <fmt/core.h>
#include <google/protobuf/io/tokenizer.h>
#include <google/protobuf/io/zero_copy_stream_impl_lite.h>
#include <google/protobuf/text_format.h>
#include <unistd.h>

#include <fstream>
#include <iostream>

#include "cli/commands.h"
#include "cli/data_command.h"
#include "cli/shell_quoting.h"
#include "client/operation_encoder.h"

namespace tideline {
namespace {

// The largest transaction, with every byte escaped, takes a little over 32 MiB.
constexpr size_t kMaxInputBytes = size_t{48} << 20;
// An expression of 64 nodes is at most 32 messages deep.
constexpr int kMaxMessageDepth = 100;
constexpr char kByteOrderMark[] = "\xEF\xBB\xBF";

class FirstErrorCollector final : public google::protobuf::io::ErrorCollector {
 public:
  void AddError(int line, int column, const std::string& message) override {
    if (error_.empty())
      error_ = fmt::format("line {}, column {}: {}", line + 1, column + 1, absl::CHexEscape(message));
  }
  const std::string& get_error() const { return error_; }

 private:
  std::string error_;
};

std::string describe_input(const std::string& path) {
  return path == "-" ? "standard input" : quote_argument(path);
}

std::string read_input(const std::string& path) {
  std::ifstream file;
  if (path != "-") file.open(path, std::ios::binary);
  std::istream& input = path == "-" ? std::cin : file;
  std::string text;
  for (std::string block(size_t{64} << 10, '\0'); input && text.size() <= kMaxInputBytes;)
    text.append(block.data(), input.read(block.data(), std::ssize(block)).gcount());
  if (text.size() > kMaxInputBytes)
    throw std::runtime_error(fmt::format("the input has more than {} MiB", kMaxInputBytes >> 20));
  if (!input.eof() || std::ferror(stdin) != 0) throw std::system_error(errno, std::generic_category());
  return text;
}

// The text format reads an amount that is padded with zeros, such as 00001500, as octal.
void refuse_octal_integers(const std::string& text) {
  using google::protobuf::io::Tokenizer;
  FirstErrorCollector errors;
  google::protobuf::io::ArrayInputStream input(text.data(), static_cast<int>(text.size()));
  Tokenizer tokenizer(&input, &errors);
  tokenizer.set_comment_style(Tokenizer::SH_COMMENT_STYLE);
  while (tokenizer.Next()) {
    const Tokenizer::Token& token = tokenizer.current();
    if (token.type != Tokenizer::TYPE_INTEGER || token.text[0] != '0' || !absl::ascii_isdigit(token.text[1]))
      continue;
    errors.AddError(token.line, token.column,
                    "an integer with a leading zero would be octal; remove the zero");
    throw std::runtime_error(errors.get_error());
  }
}

v1::Transaction parse_message(const std::string& input) {
  // The parser ends a comment only at LF, so in a file with CR line ends one would hide all later operations.
  const std::string text =
      absl::StrReplaceAll(absl::StripPrefix(input, kByteOrderMark), {{"\r\n", "\n"}, {"\r", "\n"}});
  FirstErrorCollector errors;
  google::protobuf::TextFormat::Parser parser;
  parser.RecordErrorsTo(&errors);
  parser.SetRecursionLimit(kMaxMessageDepth);
  v1::Transaction message;
  if (!parser.ParseFromString(text, &message)) throw std::runtime_error(errors.get_error());
  refuse_octal_integers(text);
  if (message.operations().empty()) throw std::runtime_error("the transaction has no operations");
  const v1::ReadOptions& options = message.read_options();
  if (!v1::IdScope_IsValid(message.id_scope()) || message.age() != 0 || message.tag() != 0 ||
      message.final_only() || message.discard_rejection() || message.intends_to_write() ||
      message.reject_reason() != 0 || message.failed_operation() != 0 || !message.tokens().empty() ||
      message.resend_timeout_ms() != 0 || options.has_page() || options.mode() < v1::ReadOptions::STRICT ||
      options.mode() > v1::ReadOptions::FRESH) {
    throw std::runtime_error(
        "the transaction may set only operations, request_id, id_partition, id_scope, request_time, and "
        "read_options of the mode LOCAL or FRESH");
  }
  return message;
}

v1::Transaction read_message(const std::string& path) {
  try {
    return parse_message(read_input(path));
  } catch (const std::runtime_error& error) {
    throw std::runtime_error(fmt::format("{}: {}", describe_input(path), error.what()));
  }
}

// It points into `arguments`.
client::RequestOptions get_request_options(const DataArguments& arguments, const v1::Transaction& message) {
  client::RequestOptions options = get_read_options(arguments);
  if (!message.has_read_options()) return options;
  if (arguments.is_local)
    throw std::runtime_error("--local excludes read_options in " + describe_input(arguments.value));
  const v1::ReadOptions& read_options = message.read_options();
  options.read_mode = static_cast<client::ReadMode>(read_options.mode());
  if (read_options.max_staleness_ms() != 0)
    options.max_staleness = std::chrono::milliseconds(read_options.max_staleness_ms());
  return options;
}

std::string quote_bytes(const std::string& bytes) { return '"' + absl::CHexEscape(bytes) + '"'; }

std::string format_literal(const client::Value& value) {
  if (!value.is_present()) return "absent";
  return value.kind == client::Value::Kind::kInteger ? std::to_string(value.integer)
                                                     : quote_bytes(value.bytes);
}

std::string format_reads(const client::Result& result) {
  std::string text;
  for (const client::ReadResult& read : result.reads) {
    if (!read.is_scan) text += fmt::format("{}\t{}\n", read.operation_index, format_literal(read.value));
    for (const client::Row& row : read.rows)
      text +=
          fmt::format("{}\t{}\t{}\n", read.operation_index, quote_bytes(row.item), format_literal(row.value));
  }
  return text;
}

// Sets `argument` to `field`, unless that is empty. Throws `conflict_message` if both are set and differ.
void merge_field(std::string& argument, const std::string& field, const std::string& conflict_message) {
  if (field.empty()) return;
  if (!argument.empty() && argument != field) throw std::runtime_error(conflict_message);
  argument = field;
}

void run_execute(const DataArguments& command_arguments) {
  const v1::Transaction message = read_message(command_arguments.value);
  const std::string input_name = describe_input(command_arguments.value);
  DataArguments arguments = command_arguments;
  merge_field(arguments.request_id, message.request_id(), "--id differs from request_id in " + input_name);
  merge_field(arguments.id_partition, message.id_partition(),
              "--id-partition differs from id_partition in " + input_name);
  merge_field(arguments.token, message.read_options().token(),
              "--token differs from read_options.token in " + input_name);
  if (message.id_scope() != v1::ID_SCOPE_GLOBAL) {
    if (arguments.id_scope == client::IdScope::kGlobal)
      throw std::runtime_error("--id-scope differs from id_scope in " + input_name);
    arguments.id_scope = client::IdScope::kPartition;
  }
  if (message.request_time() != 0) {
    const auto time = absl::ToChronoTime(absl::FromUnixMicros(static_cast<int64_t>(message.request_time())));
    if (arguments.request_time.value_or(time) != time)
      throw std::runtime_error("--request-time differs from request_time in " + input_name);
    arguments.request_time = time;
  }
  client::Transaction transaction;
  for (const v1::Operation& operation : message.operations())
    client::OperationEncoder::append_message(transaction, operation);
  const client::RequestOptions options = get_request_options(arguments, message);
  if (transaction.has_writes()) {
    const client::Result result = execute_write(arguments, transaction, options);
    print_commit(arguments, result);
    dprintf(STDOUT_FILENO, "%s", format_reads(result).c_str());
    return;
  }
  const client::Result result = make_client(arguments).execute(transaction, options);
  require_success(result);
  fmt::print("{}{}", format_success(arguments, result), format_reads(result));
}

}  // namespace

void add_execute_command(CLI::App& app) {
  CommandBuilder builder(app);
  builder.add_command("execute", "Execute a transaction of several operations, with expressions", run_execute)
      .add_positional("FILE", builder.get_arguments().value,
                      "A tideline.v1.Transaction in protobuf's text format, or - for standard input")
      .add_write_options()
      .add_read_options();
}

}  // namespace tideline
