// Decides whether a write that a node rejected also fails on another stored value of its key.
#pragma once

#include <optional>

#include "client/attempt.h"
#include "tideline/result.h"
#include "tideline/transaction.h"
#include "tideline/v1/tideline.pb.h"

namespace tideline::client {

class RejectedWrite {
 public:
  // Returns nothing unless `rejection` is that of an add or append in `writes` because of its key's value.
  // `writes` has no expressions.
  static std::optional<RejectedWrite> find_write(const Transaction& writes, const Result& rejection);

  const v1::Operation& get_operation() const { return operation_; }
  // Whether the write has the same reason to fail if the transaction starts with `stored_value`.
  bool fails_on(const Value& stored_value) const;

 private:
  v1::Operation operation_;
  RejectReason reason_ = RejectReason::kNone;
  // The earlier writes to the same key.
  BufferedWrite earlier_writes_;
};

}  // namespace tideline::client
