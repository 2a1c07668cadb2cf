#include "archive/feed/transaction.h"

#include <algorithm>

namespace tideline::archive {

FeedTransaction::FeedTransaction(const Stamp& stamp, uint64_t partition_mask, std::string_view request_id,
                                 std::string_view changes, std::string_view further_changes)
    : stamp_(stamp),
      partition_mask_(partition_mask),
      request_id_size_(static_cast<uint32_t>(request_id.size())),
      changes_size_(static_cast<uint32_t>(changes.size() + further_changes.size())),
      bytes_(std::make_shared_for_overwrite<char[]>(size_t{request_id_size_} + changes_size_)) {
  char* end = bytes_.get();
  for (const std::string_view bytes : {request_id, changes, further_changes})
    end = std::copy(bytes.begin(), bytes.end(), end);
}

void FeedTransaction::add_part(const FeedTransaction& part) {
  *this = {stamp_, partition_mask_ | part.partition_mask_,
           request_id_size_ > 0 ? get_request_id() : part.get_request_id(), get_changes(),
           part.get_changes()};
}

}  // namespace tideline::archive
