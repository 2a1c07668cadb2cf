// How the generator writes data so that the check can tell which writes a read observed.
//
// Each write to a partition has a tag that is unique in that partition. A bytes value is the tag's one
// character, so an appended list shows its writes in order. An integer or an amount is a number of units in
// the high 16 bits plus the tag's bit in the low 48, so a sum shows exactly which adds it contains.
//
// Bank accounts are the exception. They live for the whole run, so that they become hot, and are checked
// by their sums.
#pragma once

#include <cstdint>
#include <string_view>

#include "model/transaction.h"

namespace tideline::checker {

constexpr int kTagCount = 48;
using TagSet = uint64_t;
constexpr TagSet kAllTags = (TagSet{1} << kTagCount) - 1;
constexpr int64_t kUnit = int64_t{1} << kTagCount;
// The number of confirmed transactions that may touch one partition other than a bank account.
constexpr int kMaxPartitionSteps = 64;

constexpr std::string_view kTagCharacters = "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUV";

inline int64_t make_tagged_integer(int64_t unit_count, int tag) {
  return unit_count * kUnit + (int64_t{1} << tag);
}
inline std::string_view make_tagged_bytes(int tag) { return kTagCharacters.substr(tag, 1); }

// A character that is no tag gives a bit outside kAllTags.
inline TagSet get_tags(const Value& value) {
  TagSet tags = static_cast<TagSet>(value.integer) & kAllTags;
  for (const char character : value.bytes) tags |= TagSet{1} << (kTagCharacters.find(character) % 64);
  return tags;
}

inline TagSet get_written_tags(const Operation& write) {
  return get_tags(write.kind == OperationKind::kAdd ? Value::make_integer(write.amount) : write.value);
}

// Accounts start absent, so their total is 0. Every debit has kMinBankBalance as its lower bound.
constexpr int kBankAccountCount = 5;
constexpr int64_t kMinBankBalance = -300;
constexpr std::string_view kBankSuffix = "-bank";
constexpr std::string_view kBankItem = "balance";

inline bool is_bank_account(std::string_view partition) { return partition.ends_with(kBankSuffix); }

}  // namespace tideline::checker
