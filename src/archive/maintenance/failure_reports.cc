#include "archive/maintenance/failure_reports.h"

namespace tideline::archive {

void write_failure_report(Archive& archive, const std::string& task_name, const std::string& description) {
  archive.write_payload(kFailurePrefix + task_name, description);
}

void remove_failure_report(Archive& archive, const std::string& task_name) {
  ObjectStore& store = archive.get_store();
  if (store.find_object(kFailurePrefix + task_name)) store.remove_object(kFailurePrefix + task_name);
}

std::vector<std::string> read_failure_reports(const Archive& archive, Duration now) {
  std::vector<std::string> descriptions;
  for (const ObjectInfo& object : archive.get_store().list_objects(kFailurePrefix)) {
    if (now - object.modification_time > kFailureReportLifetime) continue;
    // Its archiver may have removed it since the list.
    if (std::optional<std::string> description = archive.find_payload(object.name))
      descriptions.push_back(*std::move(description));
  }
  return descriptions;
}

}  // namespace tideline::archive
