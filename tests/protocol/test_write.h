#pragma once

#include "protocol/execution/version_chain.h"

namespace tideline {

// The only write of a transaction, which depends on the epoch `record` of shard 1.
struct TestWrite final : WriteSource, KeyVersion {
  TestWrite(RecordId record, Value value, bool is_delta) : KeyVersion{{}, this, value, is_delta} {
    this->record = record;
    dependencies.add_position({1, 1, record});
  }
  void on_settled(Durability /*durability*/) override {}
};

}  // namespace tideline
