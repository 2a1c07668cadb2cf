// Arguments that a parser can misread, and standard streams that fail.
#include "cluster/program_fixture.h"

namespace tideline {
namespace {

using testing::HasSubstr;
using testing::StartsWith;

class ArgumentsTest : public ProgramFixture {
 protected:
  // Returns the exit status of the program with `arguments`, which may have redirections.
  int run_in_shell(const std::string& arguments) const {
    int status = 0;
    waitpid(spawn_command({{"/bin/sh", "-c", "\"$0\" " + arguments, TIDELINE_PROGRAM}, scratch_.get_path()}),
            &status, 0);
    return WEXITSTATUS(status);
  }
};

TEST_F(ArgumentsTest, RefusesEmptyValues) {
  const std::vector<std::vector<std::string>> commands = {
      {"transfer", "a", "b", "1", "--id=", "--timeout=5"},
      {"transfer", "a", "b", "1", "--id-partition=", "--timeout=5"},
      {"transfer", "a", "b", "1", "--create="},
      {"get", "a", "b", "--site", ""},
      {"move-leader", "", "tokyo-1"},
      {"compare-replicas", ""},
      {"rebuild", "--config", "absent.toml", "--node", "a", "--data-dir", ""},
      {"cluster", "fault", "corrupt-file", "all", "--seed", "", "--dir", "absent"},
      {"cluster", "fault", "kill", "all", "--dir="},
      {"sample-config", "--cluster-id="}};
  for (const auto& command : commands)
    EXPECT_THAT(run_program(command), is_failure("is empty")) << testing::PrintToString(command);
}

TEST_F(ArgumentsTest, RefusesAnOptionAsTheValueOfAnother) {
  EXPECT_THAT(run_program({"transfer", "a", "b", "1", "--id", "--timeout=5"}),
              is_failure("--id: the value is missing"));
  EXPECT_THAT(run_program({"delete", "--id", "--", "a", "b"}), is_failure("--id: the value is missing"));
  EXPECT_THAT(run_program({"scan", "a", "--prefix", "--reverse"}), is_failure("--prefix=--reverse"));
}

TEST_F(ArgumentsTest, SucceedsWithHelpOnlyIfTheFlagCannotBeAValue) {
  EXPECT_THAT(run_program({"put", "--help"}), is_success("Usage"));
  EXPECT_THAT(run_program({"cluster", "fault", "kill", "-h"}), is_success("Usage"));
  EXPECT_THAT(run_on_cluster({"status", "--help"}), is_success("Usage"));
  for (const std::string value : {"-hold released", "-h", "--help", "++"})
    EXPECT_THAT(run_on_cluster({"put", "a", "memo", value}), is_failure("put -- before it")) << value;
  EXPECT_THAT(run_on_cluster({"sum", "-h"}), is_failure("sum was not run"));
  EXPECT_THAT(run_program({"put", "a", "b", "c", "--", "--version"}), is_failure("put was not run"));
}

TEST_F(ArgumentsTest, RefusesNumbersThatWouldChange) {
  for (const std::string shard : {"65537", "-1", "0x1", "1.5"}) {
    EXPECT_THAT(run_program({"move-leader", shard, "tokyo-1"}), is_failure("SHARD")) << shard;
    EXPECT_THAT(run_program({"compare-replicas", shard}), is_failure("SHARD")) << shard;
    EXPECT_THAT(run_program({"bench", "--fault-shard", shard}), is_failure("--fault-shard")) << shard;
  }
  EXPECT_THAT(run_on_cluster({"cluster", "up", "--shards", "5", "--isolated-shard", "010"}),
              is_failure(" 10"));
  EXPECT_THAT(run_program({"status", "--wait", "9000000h"}), is_failure("at most 100 years"));
  replace_file(scratch_.get_path() / "padded",
               "# 010\noperations { kind: ADD partition: '010' item: 'b' amount: 00001500 }");
  EXPECT_THAT(run_program({"execute", "padded"}),
              is_failure("line 2, column 59: an integer with a leading zero"));
}

TEST_F(ArgumentsTest, ExecuteReadsPastACommentWithAnyLineEnd) {
  for (const std::string line_end : {"\n", "\r\n", "\r"}) {
    replace_file(scratch_.get_path() / "file",
                 "\xEF\xBB\xBFoperations { kind: ADD } # comment" + line_end + "mistake: 1");
    EXPECT_THAT(run_program({"execute", "file"}), is_failure("tideline: file: line 2"));
  }
}

TEST_F(ArgumentsTest, FailsWithStatusOneIfAStreamFails) {
  EXPECT_EQ(run_in_shell("sample-config"), 0);
  for (const std::string arguments : {"sample-config >/dev/full", "sample-config >&-", "--help >/dev/full",
                                      "status 2>/dev/full", "status 2>&-"})
    EXPECT_EQ(run_in_shell(arguments), 1) << arguments;
}

TEST_F(ArgumentsTest, PassesUnusualValuesToTheCluster) {
  ASSERT_THAT(
      run_on_cluster({"cluster", "up", "--shards", "5", "--workers", "1", "--round-trip-scale", "0.1"}),
      is_success());
  const auto run_command = [&](std::vector<std::string> arguments) {
    arguments.insert(arguments.begin() + 1, {"--dir", cluster_directory_, "--timeout", "120"});
    return run_program(std::move(arguments));
  };
  EXPECT_THAT(run_command({"put", "--id=--timeout", "--", "a", "-h", "--id="}), is_success("committed"));
  EXPECT_THAT(run_command({"put", "a", "", "", "--id", "-hX=", "--id-partition", "payer"}),
              is_success("committed"));
  EXPECT_EQ(run_command({"scan", "a", "--prefix=", "--reverse"}), "exit 0: -h\t--id=\n\t\n");
  EXPECT_THAT(run_command({"lookup", "--", "a", "--timeout"}), is_success("committed"));
  EXPECT_THAT(run_command({"lookup", "--", "payer", "-hX="}), is_success("committed"));
  EXPECT_THAT(run_on_cluster({"compare-replicas", "010"}),
              AllOf(StartsWith("exit 1"), HasSubstr("shard 10 does not exist")));
}

}  // namespace
}  // namespace tideline
