package main

import (
	"encoding/hex"
	"strconv"

	"tideline.example/tideline"
)

// hexString holds bytes that are hexadecimal in JSON.
type hexString string

func (s *hexString) UnmarshalText(text []byte) error {
	decoded, err := hex.DecodeString(string(text))
	*s = hexString(decoded)
	return err
}

func (s hexString) MarshalText() ([]byte, error) { return []byte(hex.EncodeToString([]byte(s))), nil }

type operand struct {
	Kind, Text string
	Operands   []*operand
}

type operation struct {
	Kind                   string
	Partition, Item, End   hexString
	Value, Min, Max, Guard *operand
	MustExist              bool `json:"must_exist"`
	IsPrefix               bool `json:"is_prefix"`
	OnCopy                 bool `json:"on_copy"`
	Limit                  int
	Reverse                bool
	Rows                   []operation
}

var binaryOperators = map[string]func(left, right tideline.Expression) tideline.Expression{
	"add": tideline.Add, "subtract": tideline.Subtract, "minimum": tideline.Minimum, "maximum": tideline.Maximum,
	"equal": tideline.Equal, "not_equal": tideline.NotEqual, "and": tideline.And, "or": tideline.Or,
	"less": tideline.Less, "less_or_equal": tideline.LessOrEqual,
	"greater": tideline.Greater, "greater_or_equal": tideline.GreaterOrEqual,
}

func requireValue[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

type builder struct {
	transaction *tideline.Transaction
	duplicate   tideline.Transaction
	reads       []tideline.Read
}

func (b *builder) buildOperand(o *operand) tideline.Operand {
	if o.Kind == "bytes" {
		return tideline.Bytes(requireValue(hex.DecodeString(o.Text)))
	}
	return b.buildExpression(o)
}

func (b *builder) buildExpression(o *operand) tideline.Expression {
	var operands []tideline.Expression
	for _, child := range o.Operands {
		operands = append(operands, b.buildExpression(child))
	}
	number, _ := strconv.ParseInt(o.Text, 10, 64)
	switch o.Kind {
	case "integer":
		return tideline.Int(number)
	case "read":
		return b.reads[number]
	case "exists":
		return b.reads[number].Exists()
	case "value_or":
		return b.reads[number].ValueOr(operands[0])
	case "now":
		return tideline.ClusterTime()
	case "negate":
		return tideline.Negate(operands[0])
	case "not":
		return tideline.Not(operands[0])
	case "select":
		return tideline.Select(operands[0], operands[1], operands[2])
	case "multiply_divide":
		return tideline.MultiplyDivide(operands[0], operands[1], operands[2])
	}
	return binaryOperators[o.Kind](operands[0], operands[1])
}

func (b *builder) buildAddOptions(o operation) (options []tideline.AddOption) {
	if o.MustExist {
		options = append(options, tideline.MustExist())
	}
	if o.Min != nil && o.Min.Kind == "integer" {
		options = append(options, tideline.Min(int64(b.buildOperand(o.Min).(tideline.Int))))
	} else if o.Min != nil {
		options = append(options, tideline.MinExpression(b.buildExpression(o.Min)))
	}
	if o.Max != nil && o.Max.Kind == "integer" {
		options = append(options, tideline.Max(int64(b.buildOperand(o.Max).(tideline.Int))))
	} else if o.Max != nil {
		options = append(options, tideline.MaxExpression(b.buildExpression(o.Max)))
	}
	return options
}

func (b *builder) addOperation(o operation) {
	t, partition, item := b.transaction, string(o.Partition), string(o.Item)
	if o.OnCopy {
		t = &b.duplicate
	}
	itemRange := tideline.Range{Start: item, End: string(o.End)}
	if o.IsPrefix {
		itemRange = tideline.PrefixRange(item)
	}
	itemRange.Limit, itemRange.Reverse = o.Limit, o.Reverse
	switch o.Kind {
	case "copy":
		b.duplicate = *t
	case "get":
		t.Get(partition, item)
	case "read":
		b.reads = append(b.reads, t.Read(partition, item))
	case "scan":
		t.Scan(partition, itemRange)
	case "put":
		t.Put(partition, item, b.buildOperand(o.Value))
	case "put_stamped":
		t.PutStamped(partition, item, b.buildOperand(o.Value))
	case "delete":
		t.Delete(partition, item)
	case "append":
		t.Append(partition, item, b.buildOperand(o.Value).(tideline.Bytes))
	case "add":
		if amount, isConstant := b.buildOperand(o.Value).(tideline.Int); isConstant {
			t.Add(partition, item, int64(amount), b.buildAddOptions(o)...)
		} else {
			t.AddExpression(partition, item, b.buildExpression(o.Value), b.buildAddOptions(o)...)
		}
	case "check_equals":
		t.CheckEquals(partition, item, b.buildOperand(o.Value))
	case "check_exists":
		t.CheckExists(partition, item)
	case "check_absent":
		t.CheckAbsent(partition, item)
	case "check_range":
		var rows []tideline.Row
		for _, row := range o.Rows {
			rows = append(rows, tideline.Row{Item: string(row.Item), Value: b.buildOperand(row.Value).(tideline.Value)})
		}
		t.CheckRange(partition, itemRange, rows)
	case "check":
		t.Check(partition, b.buildExpression(o.Value))
	}
	if o.Guard != nil {
		t.OnlyIf(b.buildExpression(o.Guard))
	}
}

func buildTransaction(operations []operation) *tideline.Transaction {
	b := builder{transaction: tideline.NewTransaction()}
	for _, o := range operations {
		b.addOperation(o)
	}
	return b.transaction
}
