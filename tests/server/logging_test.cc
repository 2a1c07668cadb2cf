// The format of log lines, and logging while standard error is blocked.
#include "server/logging.h"

#include <fmt/core.h>
#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include <csignal>

#include "base/check.h"
#include "base/file_descriptor.h"
#include "server/log_writer.h"

namespace tideline {
namespace {

using namespace std::chrono_literals;
using testing::ExitedWithCode;
using testing::HasSubstr;
using testing::KilledBySignal;

struct FullPipe {
  FullPipe() {
    int descriptors[2];
    TIDELINE_CHECK(pipe(descriptors) == 0);
    reader = FileDescriptor(descriptors[0]);
    writer = FileDescriptor(descriptors[1]);
    const std::string padding(fcntl(descriptors[1], F_GETPIPE_SZ), '\n');
    TIDELINE_CHECK(write(descriptors[1], padding.data(), padding.size()) == std::ssize(padding));
  }

  // Returns the text after the padding.
  std::string read_until(std::string_view suffix) const {
    std::string text;
    for (char byte = 0; !text.ends_with(suffix) && read(reader.get_descriptor(), &byte, 1) == 1;) {
      if (byte != '\n' || !text.empty()) text += byte;
    }
    return text;
  }

  FileDescriptor reader;
  FileDescriptor writer;
};

std::string format_drop_report(uint64_t line_count) { return fmt::format("dropped {}\n", line_count); }

TEST(LogWriterTest, DropsAndReportsLinesWhileTheDescriptorIsBlocked) {
  for (const int flags : {0, O_NONBLOCK}) {
    const FullPipe pipe;
    fcntl(pipe.writer.get_descriptor(), F_SETFL, flags);
    LogWriter writer(pipe.writer.get_descriptor(), /*max_queued_bytes=*/14, format_drop_report);
    for (int index = 0; index < 10; ++index) writer.queue_line(fmt::format("line {}\n", index));
    writer.queue_line("fatal\n", /*is_fatal=*/true);
    EXPECT_EQ(writer.get_dropped_line_count(), 8);
    EXPECT_FALSE(writer.wait_until_written(10ms));
    EXPECT_EQ(pipe.read_until("dropped 8\n"), "line 0\nline 1\nfatal\ndropped 8\n");
    EXPECT_TRUE(writer.wait_until_written(60s));
  }
}

TEST(LogWriterTest, CountsLinesWhoseWriteFails) {
  const FileDescriptor full_device("/dev/full", O_WRONLY);
  LogWriter writer(full_device.get_descriptor(), /*max_queued_bytes=*/1000, format_drop_report);
  writer.queue_line("line\n");
  EXPECT_TRUE(writer.wait_until_written(60s));
  EXPECT_EQ(writer.get_dropped_line_count(), 1);
}

class LoggingDeathTest : public testing::Test {
 protected:
  void SetUp() override { GTEST_FLAG_SET(death_test_style, "threadsafe"); }

  static void log_to_full_pipe() {
    // Never destroyed, because closing the reader at exit would unblock the writer.
    static const FullPipe& pipe = *new FullPipe;
    dup2(pipe.writer.get_descriptor(), STDERR_FILENO);
    configure_process_logging("a-1");
    while (get_dropped_log_line_count() == 0) log_event("test event");
  }

  static void throw_on_new_thread() {
    std::thread([] { throw std::runtime_error("test error"); }).join();
  }
};

TEST_F(LoggingDeathTest, WritesOneEscapedLinePerEvent) {
  const auto log_two_events = [] {
    configure_process_logging("a-1");
    log_event("became leader", {{"shard", 3}, {"text", "x\nlevel=\"error\""}});
    spdlog::warn("shard={}", "4\n");
    std::_Exit(flush_logs() ? 0 : 1);
  };
  EXPECT_EXIT(log_two_events(), ExitedWithCode(0),
              testing::AllOf(
                  testing::MatchesRegex("(time=[0-9-]+T[0-9:.]+Z level=[^\n]*\n){2}"),
                  HasSubstr(R"(level=info node=a-1 event="became leader" shard=3 text="x\nlevel=\"error\"")"),
                  HasSubstr(R"(level=warning node=a-1 event="shard=4\n")")));
}

TEST_F(LoggingDeathTest, ProcessEndsAlthoughStandardErrorIsBlocked) {
  EXPECT_EXIT((log_to_full_pipe(), spdlog::default_logger()->flush(), std::exit(3)), ExitedWithCode(3), "");
  EXPECT_EXIT((log_to_full_pipe(), report_failed_check("false", "file", 1)), KilledBySignal(SIGABRT), "");
  EXPECT_EXIT((log_to_full_pipe(), throw_on_new_thread()), KilledBySignal(SIGABRT), "");
}

TEST_F(LoggingDeathTest, FatalErrorPrintsItsCause) {
  EXPECT_EXIT((configure_process_logging("a-1"), log_event("last event"), std::abort()),
              KilledBySignal(SIGABRT), "node=a-1 event=\"last event\"");
  EXPECT_EXIT((configure_process_logging("a-1"), throw_on_new_thread()), KilledBySignal(SIGABRT),
              "level=critical node=a-1 event=\"uncaught exception: test error\"");
}

}  // namespace
}  // namespace tideline
