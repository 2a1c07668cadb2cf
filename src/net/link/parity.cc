#include "net/link/parity.h"

#include <isa-l/erasure_code.h>

#include <algorithm>
#include <cmath>

#include "base/check.h"

namespace tideline::net {
namespace {

constexpr double kTargetFailureProbability = 1e-6;
constexpr size_t kTableBytesPerCoefficient = 32;
// ISA-L uses vector instructions from this length.
constexpr size_t kMinVectorBytes = 64;

using Matrix = std::vector<unsigned char>;

// An element of a Cauchy matrix, of which every square submatrix is invertible.
unsigned char get_coefficient(size_t parity_index, size_t data_index) {
  return gf_inv(static_cast<unsigned char>((kMaxGroupDataCount + parity_index) ^ data_index));
}

// Sets `outputs` to the product of the row-major `matrix` and `inputs`, which it pads to equal sizes.
void multiply_shards(Matrix matrix, std::span<std::string> inputs, std::span<std::string> outputs) {
  const size_t size =
      std::max(kMinVectorBytes, std::ranges::max_element(inputs, {}, &std::string::size)->size());
  const auto get_pointers = [&](std::span<std::string> shards) {
    std::array<unsigned char*, kMaxGroupDataCount> pointers{};
    std::ranges::transform(shards, pointers.begin(), [&](std::string& shard) {
      shard.resize(size);
      return reinterpret_cast<unsigned char*>(shard.data());
    });
    return pointers;
  };
  const auto input_count = static_cast<int>(inputs.size());
  const auto output_count = static_cast<int>(outputs.size());
  std::array<unsigned char, kMaxGroupDataCount * kMaxGroupParityCount * kTableBytesPerCoefficient> tables;
  ec_init_tables(input_count, output_count, matrix.data(), tables.data());
  ec_encode_data(static_cast<int>(size), input_count, output_count, tables.data(),
                 get_pointers(inputs).data(), get_pointers(outputs).data());
}

// The probability that more than `tolerated_count` of `count` datagrams are lost.
double compute_failure_probability(size_t count, size_t tolerated_count, double loss_probability) {
  double term = std::pow(1 - loss_probability, count);
  double failure_probability = 1;
  for (size_t lost_count = 0; lost_count <= tolerated_count; ++lost_count) {
    failure_probability -= term;
    term *= loss_probability / (1 - loss_probability) * static_cast<double>(count - lost_count) /
            static_cast<double>(lost_count + 1);
  }
  return failure_probability;
}

}  // namespace

size_t choose_parity_count(size_t data_count, double loss_probability) {
  size_t count = 0;
  while (count < kMaxGroupParityCount &&
         compute_failure_probability(data_count + count, count, loss_probability) >
             kTargetFailureProbability) {
    ++count;
  }
  return count;
}

void ParityEncoder::add_payload(std::string_view payload) { payloads_.at(data_count_++).assign(payload); }

std::span<const std::string> ParityEncoder::finish_group(size_t parity_count) {
  const auto payloads = std::span(payloads_).first(data_count_);
  const auto parities = std::span(parities_).first(parity_count);
  data_count_ = 0;
  Matrix matrix;
  matrix.reserve(parities.size() * payloads.size());
  for (size_t row = 0; row < parities.size(); ++row) {
    for (size_t column = 0; column < payloads.size(); ++column)
      matrix.push_back(get_coefficient(row, column));
  }
  if (!matrix.empty()) multiply_shards(std::move(matrix), payloads, parities);
  return parities;
}

ParityDecoder::Group* ParityDecoder::find_group(uint64_t first_number) {
  const auto existing = std::ranges::find(groups_, first_number, &Group::first_number);
  if (existing != groups_.end()) return existing;
  Group& oldest = *std::ranges::min_element(groups_, {}, &Group::first_number);
  if (oldest.first_number > first_number) return nullptr;
  oldest.first_number = first_number;
  oldest.data_count = 0;
  oldest.is_complete = false;
  oldest.shards.clear();
  oldest.bytes.clear();
  return &oldest;
}

std::vector<RecoveredPayload> ParityDecoder::add_datagram(const DatagramHeader& header,
                                                          std::string_view payload) {
  const size_t index = header.group_index;
  const size_t data_count = header.group_data_count;
  const bool is_parity = header.type == DatagramType::kParity;
  const bool is_valid = is_parity ? data_count > 0 && data_count <= std::min(index, kMaxGroupDataCount)
                                  : index < kMaxGroupDataCount;
  if (!is_valid || index >= kMaxGroupDataCount + kMaxGroupParityCount) return {};
  Group* group = find_group(header.number - index);
  if (group == nullptr || group->is_complete || std::ranges::count(group->shards, index, &Shard::index) > 0) {
    return {};
  }
  if (is_parity) group->data_count = data_count;
  // The usual case: the first parity datagram finds that nothing is missing.
  group->is_complete = is_parity && group->shards.size() >= data_count;
  if (group->is_complete) return {};
  group->shards.push_back({index, group->bytes.size(), payload.size()});
  group->bytes.append(payload);
  group->is_complete = group->shards.size() == group->data_count;
  return group->is_complete ? recover_payloads(*group) : std::vector<RecoveredPayload>();
}

std::vector<RecoveredPayload> ParityDecoder::recover_payloads(const Group& group) {
  const size_t count = group.data_count;
  std::vector<size_t> missing_indexes;
  for (size_t index = 0; index < count; ++index) {
    if (std::ranges::count(group.shards, index, &Shard::index) == 0) missing_indexes.push_back(index);
  }
  const size_t missing_count = missing_indexes.size();
  if (missing_count == 0 || missing_count > kMaxGroupParityCount) return {};

  // Each received parity gives one equation: `unknowns` times the missing payloads equals `knowns` times the
  // received shards. Only the small matrix of the unknowns has to be inverted.
  Matrix unknowns;
  Matrix knowns;
  std::vector<std::string> inputs;
  for (const Shard& parity : group.shards) {
    inputs.push_back(group.bytes.substr(parity.offset, parity.size));
    if (parity.index < count) continue;
    const size_t row = parity.index - count;
    for (const size_t index : missing_indexes) unknowns.push_back(get_coefficient(row, index));
    for (const Shard& shard : group.shards) {
      knowns.push_back(shard.index < count ? get_coefficient(row, shard.index) : shard.index == parity.index);
    }
  }
  Matrix inverse(unknowns.size());
  TIDELINE_CHECK(gf_invert_matrix(unknowns.data(), inverse.data(), static_cast<int>(missing_count)) == 0);
  std::vector<std::string> sums(missing_count);
  std::vector<std::string> payloads(missing_count);
  multiply_shards(std::move(knowns), inputs, sums);
  multiply_shards(std::move(inverse), sums, payloads);

  std::vector<RecoveredPayload> recovered;
  for (size_t row = 0; row < missing_count; ++row) {
    recovered.push_back({group.first_number + missing_indexes[row], std::move(payloads[row])});
  }
  return recovered;
}

}  // namespace tideline::net
