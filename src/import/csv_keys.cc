#include "import/csv_keys.h"

#include <re2/re2.h>

#include <algorithm>

namespace tideline {

std::string_view parse_csv_key(std::string_view field, std::string_view column_name, uint64_t line_number) {
  // Distinct keys would merge.
  static const RE2 kRoundedNumber(R"(-?[0-9]([.,][0-9]+)?[Ee]\+[0-9]+)");
  static const RE2 kFormulaError(
      R"(#(N/A|N/D|NV|(REF|VALUE|NUM|NULL|DIV/0|SPILL|CALC|ERROR|BEZUG|WERT|VALEUR)!|NAME\?|##+))");
  // Controls, format characters, spaces other than U+0020, fillers and variation selectors.
  static const RE2 kInvisibleCharacter(
      R"(([\p{Cc}\p{Cf}\x{34F}\x{115F}\x{1160}\x{3164}\x{FFA0}\x{FE00}-\x{FE0F}]|[^\P{Z} ]))");
  const std::string_view key = trim_whitespace(field);
  const auto needs_check = [](char byte) { return byte < ' ' || byte > '~' || byte == '+' || byte == '#'; };
  if (std::ranges::none_of(key, needs_check)) return key;
  const auto make_error = [&](const std::string& cause) {
    return InputError(line_number,
                      fmt::format("{} is {}, {}", quote_input(column_name), quote_input(key), cause));
  };
  const re2::StringPiece text(key.data(), key.size());
  if (RE2::FullMatch(text, kRoundedNumber)) {
    throw make_error(
        "a number that a spreadsheet has rounded to scientific notation; export the column again as text");
  }
  if (RE2::FullMatch(text, kFormulaError))
    throw make_error("the error of a spreadsheet's formula; correct the cell");
  if (re2::StringPiece character; RE2::PartialMatch(text, kInvisibleCharacter, &character)) {
    throw make_error(
        fmt::format("with an invisible character at byte {}; delete it, or import the key from JSON Lines if "
                    "it needs one",
                    character.data() - key.data() + 1));
  }
  return key;
}

}  // namespace tideline
