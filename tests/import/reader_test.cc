#include <gmock/gmock.h>

#include <fstream>

#include "import/input_file.h"
#include "model/limits.h"
#include "support/temporary_directory.h"

namespace tideline {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;

const InputFile kJsonLines;
const InputFile kRowCsv{.format = InputFormat::kCsv};
const InputFile kAccountCsv{.format = InputFormat::kCsv, .csv_mapping = {"account", {"balance"}, {"name"}}};
const std::string kExportHeader = R"({"format":"tideline-export","version":1,"partition_prefix":""})"
                                  "\n";
const std::string kJsonRow = R"({"partition":"p","item":"i","integer":"1"})"
                             "\n";

// Returns "PARTITION|ITEM|VALUE" for each row, with bytes in angle brackets.
std::vector<std::string> read_rows(
    InputFile file, const std::string& text, SkipReporter report_skip = [](const std::string&) {}) {
  const TemporaryDirectory directory;
  file.path = directory.get_path() / "input";
  std::ofstream(file.path, std::ios::binary) << text;
  std::vector<std::string> rows;
  validate_input_file(
      file,
      [&](const InputRow& row) {
        const bool is_integer = row.kind == client::Value::Kind::kInteger;
        rows.push_back(
            fmt::format("{}|{}|{}", row.partition, row.item,
                        is_integer ? std::to_string(row.integer) : fmt::format("<{}>", row.bytes)));
      },
      report_skip);
  return rows;
}

std::string read_error(const InputFile& file, const std::string& text) {
  try {
    read_rows(file, text);
  } catch (const std::runtime_error& error) {
    return error.what();
  }
  return "no error";
}

TEST(JsonLinesReader, ReadsEveryNotationOfARow) {
  EXPECT_THAT(read_rows(kJsonLines, "\xEF\xBB\xBF" + kExportHeader +
                                        R"({"partition":"a","item":"","integer":"-9223372036854775808"})"
                                        "\r\n\n"
                                        R"({"integer":9007199254740993,"item":"i","partition":"b"})"
                                        "\n"
                                        R"({"partition_base64":"/w==","item":"\u00e9","bytes_base64":"/g=="})"
                                        "\n"
                                        R"({"row_count":3})"),
              ElementsAre("a||-9223372036854775808", "b|i|9007199254740993", "\xFF|é|<\xFE>"));
}

TEST(JsonLinesReader, RefusesAnIncompleteExport) {
  EXPECT_THAT(read_error(kJsonLines, kExportHeader + kJsonRow),
              HasSubstr("line 2: the export is incomplete"));
  EXPECT_THAT(read_error(kJsonLines, kExportHeader + kJsonRow + R"({"row_count":2})"),
              HasSubstr("line 3: row_count is 2, but the file has 1 rows"));
  EXPECT_THAT(read_error(kJsonLines, kExportHeader + "{\"row_count\":0}\n" + kJsonRow),
              HasSubstr("line 3: expected the end of the file"));
}

TEST(JsonLinesReader, RefusesAnEmptyFileButNotAnEmptyExport) {
  for (const char* const text : {"", "\xEF\xBB\xBF\r\n"})
    EXPECT_THAT(read_error(kJsonLines, text), HasSubstr("the file is empty"));
  EXPECT_THAT(read_rows(kJsonLines, kExportHeader + R"({"row_count":0})"), ElementsAre());
}

TEST(JsonLinesReader, RefusesARepeatedKeyInAnExport) {
  const std::string earlier_item = R"({"partition":"p","item":"a","integer":"1"})";
  const std::string other_partition = R"({"partition":"q","item":"i","integer":"1"})";
  EXPECT_THAT(read_error(kJsonLines, kExportHeader + kJsonRow + kJsonRow + R"({"row_count":2})"),
              HasSubstr(R"(line 3: item "i" of partition "p" is also on line 2)"));
  for (const std::string& row : {earlier_item, other_partition}) {
    const std::string start = kExportHeader + kJsonRow + row + "\n";
    EXPECT_EQ(read_rows(kJsonLines, start + R"({"row_count":2})").size(), 2);
    EXPECT_THAT(read_error(kJsonLines, start + kJsonRow + R"({"row_count":3})"),
                HasSubstr("is also on line 2"));
  }
}

TEST(JsonLinesReader, NamesTheLineAndTheCauseOfABadRow) {
  const std::pair<std::string, std::string> cases[] = {
      {R"({"partition":"q","item":"i")", "expected one JSON object"},
      {R"({"partition":"q","item":"i"})", "expected one \"partition\""},
      {R"({"partition":"q","item":"i","integer":1,"bytes":""})", "expected one \"partition\""},
      {R"({"partition":"q","item":"i","value":1})", "unknown member \"value\""},
      {R"({"partition":"q","item":"i","integer":1.5})", R"("integer" is "1.5")"},
      {R"({"partition":"q","item":"i","integer":9223372036854775808})", "\"integer\" is"},
      {R"({"partition":7,"item":"i","integer":1})", "\"partition\" is not a string"},
      {R"({"partition":"","item":"i","integer":1})", "the partition is empty"},
      {R"({"partition":"q","item":"i","bytes_base64":"*"})", "\"bytes_base64\" is not base64"},
      {R"({"partition":"q","item":"i","bytes":")" + std::string(kMaxValueBytes + 1, 'x') + "\"}",
       "the value has 1048577 bytes"},
      {std::string(8 * kMaxValueBytes, 'x'), "the line exceeds"},
      {kJsonRow, R"(item "i" of partition "p" is also on line 1)"}};
  for (const auto& [line, cause] : cases)
    EXPECT_THAT(read_error(kJsonLines, kJsonRow + line), HasSubstr("input: line 2: " + cause));
}

TEST(CsvReader, ReadsWhatDatabasesAndSpreadsheetsSave) {
  for (const char* const text : {
           "account,balance,name\na,5,Ann\nb,-7,\n",
           "\xEF\xBB\xBF"
           "Account;Balance;Name\r\na;5;Ann\r\n;;\r\nb;-7;",
           "account\tbalance\tname\ra\t5\tAnn\rb\t-7\t\r",
           "\"name\",\"city\",\"balance\",\"account\"\n\"Ann\",\"x\",\"+5\",\"a\"\n\"\",\"y\",\"-7\",\"b\"\n",
           "sep=;\nThe \"final\" accounts\n\n account ; balance ; name ;;\n a ; 5 ;Ann;;\n\n b ; -7 ;;;\n\n",
       }) {
    EXPECT_THAT(read_rows(kAccountCsv, text), ElementsAre("a|balance|5", "a|name|<Ann>", "b|balance|-7"))
        << text;
  }
}

TEST(CsvReader, KeepsTheBytesOfValuesAndTheLeadingZerosOfKeys) {
  InputFile file = kRowCsv;
  file.partition_prefix = "tokyo/";
  EXPECT_THAT(
      read_rows(file,
                "partition,item,integer,bytes\n007,a,, x \n007,b,,\"1,\"\"2\"\"\r\n3\"\n007,c,,\n007,d,0,"),
      ElementsAre("tokyo/007|a|< x >", "tokyo/007|b|<1,\"2\"\r\n3>", "tokyo/007|c|<>", "tokyo/007|d|0"));
}

TEST(CsvReader, NamesTheLineAndTheCauseOfABadRecord) {
  const std::pair<std::string, std::string> cases[] = {
      {"b,12.50,x", R"("balance" is "12.50")"},
      {"b,\"1,234\",x", R"("balance" is "1,234")"},
      {"b,\x1b[2J,x", R"("balance" is "\x1b[2J")"},
      {"b,1,234,x", "the record has 4 fields, expected 3"},
      {"b,1,234,", "the record has 4 fields, expected 3"},
      {"b,1", "the record has 2 fields, expected 3"},
      {"Total,1,", "the last record is a total"},
      {",1,x", "the partition is empty"},
      {"b,1,\"x\nc,2,y", "a quote is misplaced or not closed"},
      {"b,1,\"" + std::string(9 * kMaxValueBytes, 'x'), "the record exceeds"},
      {"b,1,Andr\xE9", "the text is not UTF-8"},
      {"a,2,", R"(item "balance" of partition "a" is also on line 3)"}};
  for (const std::string_view line_end : {"\n", "\r\n", "\r"}) {
    const std::string start = fmt::format("Title{0}account,balance,name{0}a,1,\"x{0}y\"{0}{0}", line_end);
    for (const auto& [line, cause] : cases)
      EXPECT_THAT(read_error(kAccountCsv, start + line), HasSubstr("line 6: " + cause));
  }
}

TEST(CsvReader, RefusesAKeyThatASpreadsheetHasRounded) {
  for (const std::string key : {"1.23457E+15", "1,23457E+15", "4E+15", "1.234567890123457e+18"}) {
    const std::string cause = " is \"" + key + "\", a number that a spreadsheet has rounded";
    EXPECT_THAT(read_error(kAccountCsv, "account;balance;name\n " + key + ";1;x\n"),
                HasSubstr("line 2: \"account\"" + cause));
    EXPECT_THAT(read_error(kRowCsv, "partition;item;integer\n" + key + ";i;1\n"),
                HasSubstr("line 2: \"partition\"" + cause));
    EXPECT_THAT(read_error(kRowCsv, "partition;item;integer\np;" + key + ";1\n"),
                HasSubstr("line 2: \"item\"" + cause));
  }
  EXPECT_THAT(read_rows(kAccountCsv, "account,balance,name\n1e15,1,\n+4915,2,\n1e+5@shop,,1E+5\n"),
              ElementsAre("1e15|balance|1", "+4915|balance|2", "1e+5@shop|name|<1E+5>"));
}

TEST(CsvReader, RefusesATotalBelowRows) {
  EXPECT_THAT(read_error(kRowCsv, "partition,item,integer\na,balance,5\nTotal,,5\n"),
              HasSubstr("line 3: the last record is a total"));
}

TEST(CsvReader, RefusesTheCommonFormsOfATotal) {
  const std::string header = "account,balance,name\n";
  for (const char* const record :
       {"Total:,7,", "GRAND TOTAL,7,", "Summe,7,", "合計,7,", "Total,7,\nCreated on Monday,,",
        "Subtotal,7,\nc,1,", "Total,140,\nc,1,", "Tokyo Total,140,\nc,1,", "Total (2 accounts),140,"}) {
    EXPECT_THAT(read_error(kAccountCsv, header + "a,100,\nb,40,\n" + record),
                testing::ContainsRegex("line 4: the (last )?record is a total"))
        << record;
  }
  EXPECT_THAT(read_error(kAccountCsv, header + "Total,140,\na,100,\nb,40,"),
              HasSubstr("line 2: the first record is a total"));
}

TEST(CsvReader, KeepsAnAccountThatOnlyResemblesATotal) {
  EXPECT_EQ(read_rows(kAccountCsv, "account,balance,name\na,1,\nsum,2,\nsummer,3,\nTotal Energies,4,").size(),
            4);
}

TEST(CsvReader, RefusesALabelThatIsAlsoANameOnlyWithTheSum) {
  const std::string first_records = "account,balance,name\nalice,100,\nbob,7,\n";
  EXPECT_EQ(read_rows(kAccountCsv, first_records + "soma,12,").size(), 3);
  EXPECT_THAT(read_error(kAccountCsv, first_records + "Soma,107,"),
              HasSubstr("line 4: the record is a total"));
}

TEST(CsvReader, ImportsAPartitionThatLooksLikeATotalWithTheOptionThatTheErrorNames) {
  for (const auto& [partition, records] : std::vector<std::pair<std::string, std::string>>{
           {"Total Wine", "alice,100,\nTotal Wine,100,\nbob,100,"},
           {"Sum", "Sum,100,\nalice,60,\nbob,40,"},
           {"Total", "alice,1,\nbob,2,\nTotal,9,"}}) {
    const std::string text = "account,balance,name\n" + records;
    InputFile file = kAccountCsv;
    file.csv_mapping.non_total_partitions = {"Another Total"};
    EXPECT_THAT(read_error(file, text), HasSubstr(fmt::format("pass --not-total \"{}\"", partition)));
    file.csv_mapping.non_total_partitions.push_back(partition);
    EXPECT_EQ(read_rows(file, text).size(), 3);
    EXPECT_THAT(read_error(file, text + "\nGrand Total,5,"), HasSubstr("line 5: the last record is a total"));
  }
}

TEST(CsvReader, RefusesAKeyWithAnInvisibleCharacterOrAFormulaError) {
  const std::string header = "account,balance,name\n";
  for (const std::string character : {"\u00A0", "\uFEFF", "\u200B", "\u202F", "\u00AD", "\u2028", "\x01"}) {
    EXPECT_THAT(read_error(kAccountCsv, header + "alice" + character + ",1,"),
                HasSubstr("invisible character at byte 6"));
    EXPECT_THAT(read_error(kRowCsv, "partition,item,integer\np," + character + "i,1"),
                HasSubstr("invisible character at byte 1"));
  }
  for (const std::string key : {"#N/A", "#REF!", "#NAME?", "#####"})
    EXPECT_THAT(read_error(kAccountCsv, header + key + ",1,"),
                HasSubstr("the error of a spreadsheet's formula"));
  EXPECT_THAT(read_rows(kAccountCsv, header + "#7 José 山田,1,\u00A0"),
              ElementsAre("#7 José 山田|balance|1", "#7 José 山田|name|<\u00A0>"));
}

TEST(CsvReader, ReadsAHeaderWithAQuotedLineBreak) {
  const std::string start = "A 5\" title\r\n\"Opened\r\non\",account,\"Credit\nlimit\",balance,name\r\n";
  EXPECT_THAT(read_rows(kAccountCsv, start + "x,a,y,5,\r\n"), ElementsAre("a|balance|5"));
  EXPECT_THAT(read_error(kAccountCsv, start + "x,a,y,1.5,\r\n"), HasSubstr("line 5: "));
}

TEST(CsvReader, RefusesRecordsThatPrecedeTheHeader) {
  const std::string table = "account,balance,name\nb,2,\n";
  for (const std::string record : {"1001,5,Ann\n", "1001,12.50,\n", "1001,,\"Ann\nLee\"\n"})
    EXPECT_THAT(read_error(kAccountCsv, "Title\n" + record + table), HasSubstr("line 2: a record precedes"));
  EXPECT_THAT(read_error(kRowCsv, "a,balance,5\npartition,item,integer\n"),
              HasSubstr("line 1: a record precedes"));
  EXPECT_THAT(read_rows(kAccountCsv, "Accounts,,\nExported by,Ann,Lee\n,2027,\n" + table),
              ElementsAre("b|balance|2"));
}

TEST(CsvReader, RefusesARecordAboveTheHeaderThatIsMalformedOrHasNoValue) {
  EXPECT_THAT(read_error(kRowCsv, "a,member/1,,\npartition,item,integer,bytes\nb,balance,2,\n"),
              HasSubstr("line 1: a record precedes"));
  for (const std::string record :
       {"1001,1,250,Ann\n", "1001,5,Lee, Ann\n", "1001,5,,\n", "1001,5,Jos\xE9\n", "1001,5,5\" disk\n"}) {
    EXPECT_THAT(read_error(kAccountCsv, record + "account,balance,name\nb,2,\n"),
                HasSubstr("line 1: a record precedes"));
  }
}

TEST(CsvReader, ReportsEveryLineAboveTheHeaderThatItSkips) {
  for (const std::string title :
       {"sep=,", "Accounts", "Accounts,,,", "Accounts,,,,,,", "Account number:,12345",
        "Balances, members, and names, as of January 5, 2027", "Z\xFCrich"}) {
    std::vector<std::string> messages;
    EXPECT_THAT(
        read_rows(kRowCsv,
                  "\xEF\xBB\xBF" + title + "\r\n,,,\r\n\r\npartition,item,integer,bytes\r\nb,i,2,\r\n",
                  [&](const std::string& message) { messages.push_back(message); }),
        ElementsAre("b|i|2"));
    EXPECT_THAT(messages, ElementsAre("skipping line 1 as a title above the header: " + quote_input(title)));
  }
}

TEST(CsvReader, TakesABlankFieldBesideAnIntegerAsEmpty) {
  const std::string header = "partition, item, integer, bytes\n";
  EXPECT_THAT(read_rows(kRowCsv, header + "a, balance, 5, \n"), ElementsAre("a|balance|5"));
  EXPECT_THAT(read_error(kRowCsv, header + "a, balance, 5, x\n"), HasSubstr("line 2: the record has both"));
}

TEST(CsvReader, RefusesAnUnquotedDelimiterInTheFirstRecord) {
  EXPECT_THAT(read_error(kAccountCsv, "account,balance,name\na,1,234,\n"),
              HasSubstr("line 2: the record has 4"));
}

TEST(CsvReader, NamesAMissingOrRepeatedColumn) {
  EXPECT_THAT(read_error(kAccountCsv, "\naccount,amount,name\na,1,x\n"),
              HasSubstr("line 2: expected a header in UTF-8 with the column \"balance\""));
  EXPECT_THAT(read_error(kAccountCsv, "account,balance,name,Balance\n"),
              HasSubstr("several columns \"balance\""));
  EXPECT_THAT(read_error(kRowCsv, "partition,item,value\n"), HasSubstr("expected a column \"integer\" or"));
  EXPECT_THAT(read_error(kRowCsv, "account,balance\n"), HasSubstr("pass --partition COLUMN"));
  EXPECT_THAT(read_error(kRowCsv, ""), HasSubstr("line 1: expected a header"));
}

}  // namespace
}  // namespace tideline
