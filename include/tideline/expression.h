// Integers that the cluster computes from constants and the earlier gets of a transaction.
#pragma once

#include <compare>
#include <concepts>
#include <cstdint>
#include <initializer_list>
#include <string>
#include <vector>

#include "tideline/integer.h"

namespace tideline::client {

// An immutable formula. A condition is true unless it is 0, and a comparison is 1 or 0. An overflow or a
// division by zero rejects the transaction.
//
// The expressions of one operation may have 64 nodes together: one for each constant, get and operator.
// Building a larger one throws std::length_error.
class Expression {
 public:
  Expression(int64_t constant);  // NOLINT(google-explicit-constructor): integers are operands.
  template <WideNumber T>
  requires(!std::floating_point<T>) Expression(T constant) : Expression(convert_to_int64(constant)) {}
  // It would be truncated. Use multiply_divide for a fraction.
  Expression(std::floating_point auto) = delete;

  friend Expression operator+(const Expression& left, const Expression& right) {
    return {Operator::kAdd, {&left, &right}};
  }
  friend Expression operator-(const Expression& left, const Expression& right) {
    return {Operator::kSubtract, {&left, &right}};
  }
  friend Expression operator-(const Expression& operand) { return 0 - operand; }
  friend Expression operator*(const Expression& left, const Expression& right) {
    return multiply_divide(left, right, 1);
  }
  friend Expression operator/(const Expression& left, const Expression& right) {
    return multiply_divide(left, 1, right);
  }

  friend Expression operator==(const Expression& left, const Expression& right) {
    return {Operator::kEqual, {&left, &right}};
  }
  friend Expression operator!=(const Expression& left, const Expression& right) {
    return {Operator::kNotEqual, {&left, &right}};
  }
  friend Expression operator<(const Expression& left, const Expression& right) {
    return {Operator::kLess, {&left, &right}};
  }
  friend Expression operator<=(const Expression& left, const Expression& right) {
    return {Operator::kLessOrEqual, {&left, &right}};
  }
  friend Expression operator>(const Expression& left, const Expression& right) { return right < left; }
  friend Expression operator>=(const Expression& left, const Expression& right) { return right <= left; }

  // These are 1 or 0. `right` cannot fail if `left` decides the result.
  friend Expression operator&&(const Expression& left, const Expression& right) {
    return select(left, right != 0, 0);
  }
  friend Expression operator||(const Expression& left, const Expression& right) {
    return select(left, 1, right != 0);
  }
  friend Expression operator!(const Expression& operand) { return operand == 0; }

  // Call the following without a namespace. At least one argument must be an Expression.
  friend Expression min(const Expression& left, const Expression& right) {
    return {Operator::kMin, {&left, &right}};
  }
  friend Expression max(const Expression& left, const Expression& right) {
    return {Operator::kMax, {&left, &right}};
  }
  // The product is exact, and the quotient is rounded towards zero.
  friend Expression multiply_divide(const Expression& value, const Expression& multiplier,
                                    const Expression& divisor) {
    return {Operator::kMultiplyDivide, {&value, &multiplier, &divisor}};
  }
  // The operand that is not selected cannot fail.
  friend Expression select(const Expression& condition, const Expression& if_true,
                           const Expression& if_false) {
    return {Operator::kSelect, {&condition, &if_true, &if_false}};
  }

  // The serialized tideline.v1.Expression.
  const std::string& get_encoded_message() const { return encoded_message_; }

 private:
  friend Expression get_cluster_time();
  friend class ReadHandle;
  friend class Transaction;

  // A get that a transaction must have to use the expression.
  struct RequiredGet {
    uint32_t operation_index = 0;
    // Unique in the process. Another get of the same key may follow other writes, and have another value.
    uint64_t id = 0;

    auto operator<=>(const RequiredGet&) const = default;
  };

  // The field numbers of tideline.v1.Expression.
  enum class Operator : uint8_t {
    kConstant = 1,
    kResultOf,
    kExists,
    kAdd,
    kSubtract,
    kMin,
    kMax,
    kEqual,
    kNotEqual,
    kLess,
    kLessOrEqual,
    kMultiplyDivide,
    kSelect,
    kNow,
  };

  Expression(Operator leaf, uint64_t argument);
  Expression(Operator node, std::initializer_list<const Expression*> operands);

  std::string encoded_message_;
  size_t node_count_ = 1;
  std::vector<RequiredGet> required_gets_;
};

// Returns the cluster's time in microseconds since 1970, as it is when the operation executes.
inline Expression get_cluster_time() { return {Expression::Operator::kNow, 1}; }

// A get of the transaction that the expression is used in; Transaction::read returns one. As an Expression it
// is the integer that the get returns, and rejects the transaction if the key is absent or holds bytes.
//
// Any other transaction than its own, or a copy of that, throws std::invalid_argument when it is given the
// handle.
class ReadHandle : public Expression {
 public:
  // Refers to whichever get has `operation_index`, in any transaction.
  explicit ReadHandle(uint32_t operation_index)
      : Expression(Operator::kResultOf, operation_index), index_(operation_index) {}

  // For Result::get_value.
  uint32_t get_index() const { return index_; }
  // True if the key holds a value of either type.
  Expression exists() const;
  // The integer, or `fallback` if the key is absent.
  Expression value_or(const Expression& fallback) const { return select(exists(), *this, fallback); }

 private:
  friend class Transaction;

  explicit ReadHandle(const RequiredGet& get);

  uint32_t index_;
};

}  // namespace tideline::client
