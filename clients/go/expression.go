package tideline

import pb "tideline.example/tideline/tidelinepb"

const maxExpressionNodeCount = 64

// An Operand is a Value or an Expression.
type Operand interface{ isOperand() }

// A Value is what a key holds: an Int, Bytes, or nil if the key is absent.
type Value interface {
	Operand
	isValue()
}

// An Expression is an integer that the cluster computes: an Int, a Read, or the result of a function of this
// package. A condition is true unless it is 0, and a comparison is 1 or 0. An overflow or a division by zero rejects
// the transaction. The expressions of one operation may have 64 nodes together.
type Expression interface {
	Operand
	getNode() expressionNode
}

// Int is an integer Value, and a constant Expression.
type Int int64

// Bytes is a Value of any bytes.
type Bytes []byte

func (Int) isOperand()   {}
func (Int) isValue()     {}
func (Bytes) isOperand() {}
func (Bytes) isValue()   {}

func (i Int) getNode() expressionNode {
	return expressionNode{message: &pb.Expression{Constant: (*int64)(&i)}, nodeCount: 1}
}

// A requiredGet is an operation that a transaction must have to use an expression.
type requiredGet struct {
	index     int
	operation *pb.Operation
}

type expressionNode struct {
	message      *pb.Expression
	nodeCount    int
	requiredGets []requiredGet
}

func (expressionNode) isOperand()                {}
func (n expressionNode) getNode() expressionNode { return n }

// A Read is a get that Transaction.Read has added. As an Expression it is the integer that the get returns, and
// rejects the transaction if the key is absent or holds bytes.
type Read struct{ expressionNode }

// Index returns the operation index of the get, which is its key in Result.Values.
func (r Read) Index() int { return int(r.message.GetResultOf()) }

// Exists is true if the key holds a value of either type.
func (r Read) Exists() Expression {
	return expressionNode{&pb.Expression{Exists: r.message.ResultOf}, 1, r.requiredGets}
}

// ValueOr is the integer of the key, or fallback if the key is absent.
func (r Read) ValueOr(fallback Expression) Expression { return Select(r.Exists(), r, fallback) }

// applyOperator stores the operands in field, which belongs to message.
func applyOperator(message *pb.Expression, field *[]*pb.Expression, operands ...Expression) Expression {
	result := expressionNode{message: message, nodeCount: 1}
	for _, operand := range operands {
		node := operand.getNode()
		*field = append(*field, node.message)
		result.nodeCount += node.nodeCount
		result.requiredGets = append(result.requiredGets, node.requiredGets...)
	}
	if result.nodeCount > maxExpressionNodeCount {
		// Shared operands could grow exponentially. The transaction that uses this node is invalid.
		return expressionNode{nodeCount: maxExpressionNodeCount + 1}
	}
	return result
}

// ClusterTime is the time of the cluster when the operation executes, in microseconds since 1970.
func ClusterTime() Expression {
	isSet := true
	return expressionNode{message: &pb.Expression{Now: &isSet}, nodeCount: 1}
}

// Add is left + right.
func Add(left, right Expression) Expression {
	message := &pb.Expression{}
	return applyOperator(message, &message.Add, left, right)
}

// Subtract is left - right.
func Subtract(left, right Expression) Expression {
	message := &pb.Expression{}
	return applyOperator(message, &message.Subtract, left, right)
}

// Negate is -operand.
func Negate(operand Expression) Expression { return Subtract(Int(0), operand) }

// MultiplyDivide is value * multiplier / divisor. The product is exact, and the quotient is rounded towards zero.
func MultiplyDivide(value, multiplier, divisor Expression) Expression {
	message := &pb.Expression{}
	return applyOperator(message, &message.MultiplyDivide, value, multiplier, divisor)
}

// Minimum is the lesser operand.
func Minimum(left, right Expression) Expression {
	message := &pb.Expression{}
	return applyOperator(message, &message.Min, left, right)
}

// Maximum is the greater operand.
func Maximum(left, right Expression) Expression {
	message := &pb.Expression{}
	return applyOperator(message, &message.Max, left, right)
}

// Equal is left == right.
func Equal(left, right Expression) Expression {
	message := &pb.Expression{}
	return applyOperator(message, &message.Equal, left, right)
}

// NotEqual is left != right.
func NotEqual(left, right Expression) Expression {
	message := &pb.Expression{}
	return applyOperator(message, &message.NotEqual, left, right)
}

// Less is left < right.
func Less(left, right Expression) Expression {
	message := &pb.Expression{}
	return applyOperator(message, &message.Less, left, right)
}

// LessOrEqual is left <= right.
func LessOrEqual(left, right Expression) Expression {
	message := &pb.Expression{}
	return applyOperator(message, &message.LessOrEqual, left, right)
}

// Greater is left > right.
func Greater(left, right Expression) Expression { return Less(right, left) }

// GreaterOrEqual is left >= right.
func GreaterOrEqual(left, right Expression) Expression { return LessOrEqual(right, left) }

// Select is ifTrue unless condition is 0, and otherwise ifFalse. The operand that is not selected cannot fail.
func Select(condition, ifTrue, ifFalse Expression) Expression {
	message := &pb.Expression{}
	return applyOperator(message, &message.Select, condition, ifTrue, ifFalse)
}

// And is left && right.
func And(left, right Expression) Expression { return Select(left, NotEqual(right, Int(0)), Int(0)) }

// Or is left || right.
func Or(left, right Expression) Expression { return Select(left, Int(1), NotEqual(right, Int(0))) }

// Not is !operand.
func Not(operand Expression) Expression { return Equal(operand, Int(0)) }
