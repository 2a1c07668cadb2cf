#include "tideline/expression.h"

#include <algorithm>
#include <stdexcept>

#include "model/limits.h"
#include "rpc/field_encoder.h"
#include "rpc/field_reader.h"
#include "tideline/v1/tideline.pb.h"

namespace tideline::client {

Expression::Expression(int64_t constant)
    : Expression(Operator::kConstant, rpc::WireFormat::ZigZagEncode64(constant)) {}

Expression::Expression(Operator leaf, uint64_t argument) {
  static_assert(static_cast<int>(Operator::kNow) == v1::Expression::kNowFieldNumber);
  rpc::append_fields(encoded_message_,
                     [&](auto& fields) { fields.put_unsigned(static_cast<int>(leaf), argument); });
}

Expression::Expression(Operator node, std::initializer_list<const Expression*> operands) {
  for (const Expression* operand : operands) node_count_ += operand->node_count_;
  if (node_count_ > kMaxExpressionNodeCount) {
    throw std::length_error("the expression has " + std::to_string(node_count_) + " nodes; the limit is " +
                            std::to_string(kMaxExpressionNodeCount));
  }
  rpc::append_fields(encoded_message_, [&](auto& fields) {
    for (const Expression* operand : operands)
      fields.put_bytes(static_cast<int>(node), operand->encoded_message_);
  });
  for (const Expression* operand : operands) {
    for (const RequiredGet& get : operand->required_gets_) {
      if (std::ranges::find(required_gets_, get) == required_gets_.end()) required_gets_.push_back(get);
    }
  }
}

ReadHandle::ReadHandle(const RequiredGet& get) : ReadHandle(get.operation_index) {
  required_gets_.push_back(get);
}

Expression ReadHandle::exists() const {
  Expression condition(Operator::kExists, index_);
  condition.required_gets_ = required_gets_;
  return condition;
}

}  // namespace tideline::client
