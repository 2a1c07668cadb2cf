package tideline

import (
	"fmt"
	"math"

	"google.golang.org/protobuf/proto"

	pb "tideline.example/tideline/tidelinepb"
)

// A Transaction is a list of operations on keys (partition, item), which execute in order and atomically. Keys may
// hold any bytes. Operations are indexed from 0 in the order of the calls, which copy their arguments. After an
// invalid argument, executing the transaction returns an *InvalidError. A copy, as in `payment := *template`, is
// independent of its original.
type Transaction struct {
	// nil without operations.
	last      *operationNode
	hasWrites bool
	// The description of the first invalid argument.
	argumentError string
}

// An operationNode never changes after the call that has added it, because copies of a Transaction share it.
type operationNode struct {
	operation *pb.Operation
	index     int
	previous  *operationNode
}

// NewTransaction returns a transaction without operations.
func NewTransaction() *Transaction { return &Transaction{} }

// A Range selects the rows of one partition whose items are in [Start, End).
type Range struct {
	Start string
	// End is empty for no upper bound.
	End string
	// Limit is the maximum number of rows, up to 10,000. 0 selects the whole range, and rejects the transaction if
	// that has more than 10,000 rows.
	Limit int
	// Reverse returns the last rows of the range, in descending order.
	Reverse bool
}

// PrefixRange returns the range of the items that begin with prefix.
func PrefixRange(prefix string) Range {
	for index := len(prefix) - 1; index >= 0; index-- {
		if prefix[index] != 0xff {
			return Range{Start: prefix, End: prefix[:index] + string([]byte{prefix[index] + 1})}
		}
	}
	return Range{Start: prefix}
}

// An AddOption is a condition under which an add rejects its transaction.
type AddOption func(*Transaction, *pb.Operation)

// Min rejects the transaction if the result of the add is less than bound.
func Min(bound int64) AddOption { return func(_ *Transaction, o *pb.Operation) { o.Min = &bound } }

// Max rejects the transaction if the result of the add is greater than bound.
func Max(bound int64) AddOption { return func(_ *Transaction, o *pb.Operation) { o.Max = &bound } }

// MinExpression is Min with a bound that the cluster computes.
func MinExpression(bound Expression) AddOption {
	return func(t *Transaction, o *pb.Operation) { o.MinExpression = t.encodeExpression(bound) }
}

// MaxExpression is Max with a bound that the cluster computes.
func MaxExpression(bound Expression) AddOption {
	return func(t *Transaction, o *pb.Operation) { o.MaxExpression = t.encodeExpression(bound) }
}

// MustExist rejects the transaction if the key of the add is absent.
func MustExist() AddOption { return func(_ *Transaction, o *pb.Operation) { o.MustExist = true } }

// Len returns the number of operations.
func (t *Transaction) Len() int {
	if t.last == nil {
		return 0
	}
	return t.last.index + 1
}

// Get returns the value of the key in Result.Values.
func (t *Transaction) Get(partition, item string) *Transaction {
	t.addOperation(pb.Operation_GET, partition, item)
	return t
}

// Read is like Get, but returns a handle for the expressions of later operations. An operation may use the gets of
// its own partition, and those of one other partition, which is the same for the whole transaction.
func (t *Transaction) Read(partition, item string) Read {
	index := uint32(t.Len())
	get := requiredGet{int(index), t.addOperation(pb.Operation_GET, partition, item)}
	return Read{expressionNode{&pb.Expression{ResultOf: &index}, 1, []requiredGet{get}}}
}

// Scan returns the rows of the range in Result.Rows.
func (t *Transaction) Scan(partition string, itemRange Range) *Transaction {
	t.addRangeOperation(pb.Operation_SCAN, partition, itemRange)
	return t
}

// Put sets the key to value.
func (t *Transaction) Put(partition, item string, value Operand) *Transaction {
	return t.setValue(t.addOperation(pb.Operation_PUT, partition, item), value)
}

// PutStamped puts value under itemPrefix + the commit's stamp + the operation index, so rows sort by commit.
func (t *Transaction) PutStamped(partition, itemPrefix string, value Operand) *Transaction {
	return t.setValue(t.addOperation(pb.Operation_STAMPED_PUT, partition, itemPrefix), value)
}

// Delete removes the key, if it exists.
func (t *Transaction) Delete(partition, item string) *Transaction {
	t.addOperation(pb.Operation_DELETE, partition, item)
	return t
}

// Append appends suffix to the bytes of the key. An absent key counts as empty.
func (t *Transaction) Append(partition, item string, suffix []byte) *Transaction {
	return t.setValue(t.addOperation(pb.Operation_APPEND, partition, item), Bytes(suffix))
}

// Add adds amount to the integer of the key. An absent key counts as 0.
func (t *Transaction) Add(partition, item string, amount int64, options ...AddOption) *Transaction {
	t.addAddOperation(partition, item, options).Amount = &amount
	return t
}

// AddExpression is Add with an amount that the cluster computes.
func (t *Transaction) AddExpression(partition, item string, amount Expression, options ...AddOption) *Transaction {
	operation := t.addAddOperation(partition, item, options)
	operation.AmountExpression = t.encodeExpression(amount)
	return t
}

// CheckEquals rejects the transaction unless the key holds expected. nil means that the key is absent.
func (t *Transaction) CheckEquals(partition, item string, expected Operand) *Transaction {
	if expected == nil {
		return t.CheckAbsent(partition, item)
	}
	return t.setValue(t.addOperation(pb.Operation_CHECK_EQUALS, partition, item), expected)
}

// CheckExists rejects the transaction if the key is absent.
func (t *Transaction) CheckExists(partition, item string) *Transaction {
	t.addOperation(pb.Operation_CHECK_EXISTS, partition, item)
	return t
}

// CheckAbsent rejects the transaction if the key exists.
func (t *Transaction) CheckAbsent(partition, item string) *Transaction {
	t.addOperation(pb.Operation_CHECK_ABSENT, partition, item)
	return t
}

// CheckRange rejects the transaction unless a scan of itemRange returns exactly expectedRows.
func (t *Transaction) CheckRange(partition string, itemRange Range, expectedRows []Row) *Transaction {
	operation := t.addRangeOperation(pb.Operation_CHECK_RANGE, partition, itemRange)
	for _, row := range expectedRows {
		entry := &pb.Entry{Item: []byte(row.Item)}
		entry.BytesValue, entry.IntegerValue = t.encodeValue(row.Value)
		operation.ExpectedEntries = append(operation.ExpectedEntries, entry)
	}
	return t
}

// Check rejects the transaction if condition is 0. It is evaluated in partition.
func (t *Transaction) Check(partition string, condition Expression) *Transaction {
	operation := t.addOperation(pb.Operation_CHECK_CONDITION, partition, "")
	operation.Condition = t.encodeExpression(condition)
	return t
}

// OnlyIf skips the last operation, a write or a check without a guard, if guard is 0.
func (t *Transaction) OnlyIf(guard Expression) *Transaction {
	if t.last == nil || t.last.operation.Guard != nil {
		t.recordError("OnlyIf must follow an operation that has no guard")
		return t
	}
	guarded := proto.Clone(t.last.operation).(*pb.Operation)
	guarded.Guard = t.encodeExpression(guard)
	t.last = &operationNode{guarded, t.last.index, t.last.previous}
	return t
}

func (t *Transaction) listOperations() []*pb.Operation {
	operations := make([]*pb.Operation, t.Len())
	for node := t.last; node != nil; node = node.previous {
		operations[node.index] = node.operation
	}
	return operations
}

func (t *Transaction) hasGet(get requiredGet) bool {
	node := t.last
	for node != nil && node.index > get.index {
		node = node.previous
	}
	return node != nil && node.operation == get.operation
}

func (t *Transaction) recordError(format string, arguments ...any) {
	if t.argumentError == "" {
		t.argumentError = fmt.Sprintf(format, arguments...)
	}
}

func (t *Transaction) addOperation(kind pb.Operation_Kind, partition, item string) *pb.Operation {
	operation := &pb.Operation{Kind: kind, Partition: []byte(partition), Item: []byte(item)}
	t.last = &operationNode{operation, t.Len(), t.last}
	t.hasWrites = t.hasWrites || pb.Operation_PUT <= kind && kind <= pb.Operation_STAMPED_PUT
	return operation
}

func (t *Transaction) addAddOperation(partition, item string, options []AddOption) *pb.Operation {
	operation := t.addOperation(pb.Operation_ADD, partition, item)
	for _, applyOption := range options {
		applyOption(t, operation)
	}
	return operation
}

func (t *Transaction) addRangeOperation(kind pb.Operation_Kind, partition string, itemRange Range) *pb.Operation {
	if itemRange.Limit < 0 || itemRange.Limit > math.MaxInt32 {
		t.recordError("operation %d: Limit is %d; it must be 0 to 10000", t.Len(), itemRange.Limit)
	}
	operation := t.addOperation(kind, partition, itemRange.Start)
	operation.EndItem = []byte(itemRange.End)
	operation.Limit = uint32(itemRange.Limit)
	operation.Reverse = itemRange.Reverse
	return operation
}

func (t *Transaction) setValue(operation *pb.Operation, operand Operand) *Transaction {
	switch operand.(type) {
	case expressionNode, Read:
		operation.ValueExpression = t.encodeExpression(operand.(Expression))
	default:
		operation.BytesValue, operation.IntegerValue = t.encodeValue(operand)
	}
	return t
}

func (t *Transaction) encodeValue(operand Operand) ([]byte, *int64) {
	switch value := operand.(type) {
	case Int:
		return nil, (*int64)(&value)
	case Bytes:
		// A nil slice would leave the field unset.
		return append([]byte{}, value...), nil
	}
	t.recordError("operation %d: the value is %T; expected Int, Bytes or an Expression", t.Len()-1, operand)
	return nil, nil
}

func (t *Transaction) encodeExpression(expression Expression) *pb.Expression {
	node := expression.getNode()
	if node.nodeCount > maxExpressionNodeCount {
		t.recordError("operation %d: an expression has more than %d nodes", t.Len()-1, maxExpressionNodeCount)
	} else if node.message == nil {
		t.recordError("operation %d: a Read is not from Transaction.Read", t.Len()-1)
	}
	for _, get := range node.requiredGets {
		if !t.hasGet(get) {
			t.recordError("operation %d: an expression has a Read of another transaction", t.Len()-1)
		}
	}
	return node.message
}

func newLookUp(partition, requestID string) *Transaction {
	transaction := &Transaction{}
	transaction.addOperation(pb.Operation_LOOK_UP, partition, requestID)
	return transaction
}
