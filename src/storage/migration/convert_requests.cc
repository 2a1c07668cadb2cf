#include "storage/migration/conversions.h"

namespace tideline {

bool convert_request_row(std::string_view key, std::string_view value, legacy::RowVisitor emit) {
  emit(key, value);
  return true;
}

std::optional<std::string> convert_record(std::string_view record) { return std::string(record); }

}  // namespace tideline
