package tideline

import (
	"errors"
	"fmt"
	"time"

	pb "tideline.example/tideline/tidelinepb"
)

// A Row is one entry of a scan.
type Row struct {
	Item  string
	Value Value
}

// A Result describes a transaction that took effect exactly once, or a snapshot read.
type Result struct {
	// RequestID is the caller's id or the generated one, and IDPartition a partition in which Client.LookUp finds
	// it. Both are empty for a transaction that does not write.
	RequestID, IDPartition string
	// Values has the result of each get, by operation index.
	Values map[int]Value
	// Rows has the result of each scan, by operation index.
	Rows map[int][]Row
	// Stamp is what PutStamped appended to its prefix, before the operation index.
	Stamp []byte
	// Duplicate is true if an earlier send of the request id stored this outcome.
	Duplicate bool
	// ResultsExpired is true if Values and Rows of a stored commit are empty because their retention has ended.
	ResultsExpired bool
	// Token is a value for SnapshotOptions.Token and WithToken. The bytewise greater of two covers the other.
	Token []byte
}

// A RejectedError means that a check or a bound failed, and nothing was written. A repeat with the same request id
// is rejected again. The other fields are those of Result.
type RejectedError struct {
	Reason                 pb.RejectReason
	FailedOperation        int
	RequestID, IDPartition string
	Duplicate              bool
	Token                  []byte
}

func (e *RejectedError) Error() string {
	return fmt.Sprintf("tideline: rejected: operation %d: %v", e.FailedOperation, e.Reason)
}

// An InvalidError means that the request is malformed, exceeds a limit or is not authorized. It had no effect.
type InvalidError struct{ Message string }

func (e *InvalidError) Error() string { return "tideline: invalid: " + e.Message }

// An Interruption tells why a request ended without an outcome from the cluster.
type Interruption struct {
	RequestID, IDPartition string
	Message                string
	// Cause is the last one that a node named.
	Cause pb.Cause
	// RetryAfter is the minimum delay that the node asked for before another send.
	RetryAfter time.Duration
	// Err is context.DeadlineExceeded, context.Canceled, ErrClosed, ErrNotFound or nil.
	Err error
}

// An AbortedError means that the request had no effect, and never will have one. A write with the caller's request
// id never ends so, because another process may have sent that id too.
type AbortedError struct{ Interruption }

func (e *AbortedError) Error() string { return "tideline: aborted: " + e.Message }
func (e *AbortedError) Unwrap() error { return e.Err }

// An UnknownError means that the transaction may have taken effect, or may still do so. Execute it again with
// RequestID, or look that up in IDPartition.
type UnknownError struct{ Interruption }

func (e *UnknownError) Error() string { return "tideline: outcome unknown: " + e.Message }
func (e *UnknownError) Unwrap() error { return e.Err }

// An IDConflictError means that the request id is stored with different operations. This request had no effect, but
// the one that owns the id may have committed.
type IDConflictError struct {
	RequestID string
	// StoredResult or StoredRejection is the outcome of the request that owns the id, if the node reported it.
	StoredResult    *Result
	StoredRejection *RejectedError
	Token           []byte
}

func (e *IDConflictError) Error() string {
	return fmt.Sprintf("tideline: request id %q is stored with different operations", e.RequestID)
}

// An ExpiredError means that the request is older than the cluster's retention of request ids, or has no request
// time. The last send had no effect, but an earlier one may have committed.
type ExpiredError struct{ RequestID, Message string }

func (e *ExpiredError) Error() string { return "tideline: expired: " + e.Message }

var (
	// ErrClosed is wrapped by the error of a request that Client.Close has ended or preceded.
	ErrClosed = errors.New("the client is closed")
	// ErrNotFound is wrapped by the *UnknownError of a look-up without an outcome. A send may still commit.
	ErrNotFound = errors.New("no outcome is stored under the request id")
)

// IsFailure reports whether err proves that the request had no effect: it is rejected, aborted or invalid. After
// any other error, the request id may have committed.
func IsFailure(err error) bool {
	return errors.As(err, new(*RejectedError)) || errors.As(err, new(*AbortedError)) ||
		errors.As(err, new(*InvalidError))
}

func decodeValue(bytesValue []byte, integerValue *int64) Value {
	if integerValue != nil {
		return Int(*integerValue)
	}
	if bytesValue != nil {
		return Bytes(bytesValue)
	}
	return nil
}

// decodeAnswer converts an answer that is COMMITTED, SNAPSHOT, REJECTED, ID_CONFLICT or EXPIRED.
func decodeAnswer(answer *pb.Answer, requestID, idPartition string) (*Result, error) {
	switch answer.Outcome {
	case pb.Outcome_REJECTED:
		return nil, decodeRejection(answer, requestID, idPartition)
	case pb.Outcome_EXPIRED:
		return nil, &ExpiredError{RequestID: requestID, Message: answer.ErrorMessage}
	case pb.Outcome_ID_CONFLICT:
		conflict := &IDConflictError{RequestID: requestID, Token: answer.Token}
		if stored := answer.StoredAnswer; stored != nil {
			stored.Duplicate, stored.Token = true, answer.Token
			if stored.Outcome == pb.Outcome_COMMITTED {
				conflict.StoredResult = decodeResult(stored, requestID, string(answer.IdPartition))
			} else if stored.Outcome == pb.Outcome_REJECTED {
				conflict.StoredRejection = decodeRejection(stored, requestID, string(answer.IdPartition))
			}
		}
		return nil, conflict
	}
	return decodeResult(answer, requestID, idPartition), nil
}

func decodeRejection(answer *pb.Answer, requestID, idPartition string) *RejectedError {
	return &RejectedError{
		Reason: answer.RejectReason, FailedOperation: int(answer.FailedOperation),
		RequestID: requestID, IDPartition: idPartition, Duplicate: answer.Duplicate, Token: answer.Token,
	}
}

func decodeResult(answer *pb.Answer, requestID, idPartition string) *Result {
	result := &Result{
		RequestID: requestID, IDPartition: idPartition,
		Stamp: answer.Stamp, Duplicate: answer.Duplicate, ResultsExpired: answer.ResultsExpired, Token: answer.Token,
	}
	if len(answer.Results) > 0 {
		result.Values, result.Rows = map[int]Value{}, map[int][]Row{}
	}
	for _, read := range answer.Results {
		if !read.IsScan {
			result.Values[int(read.OperationIndex)] = decodeValue(read.BytesValue, read.IntegerValue)
			continue
		}
		rows := make([]Row, len(read.Entries))
		for index, entry := range read.Entries {
			rows[index] = Row{string(entry.Item), decodeValue(entry.BytesValue, entry.IntegerValue)}
		}
		result.Rows[int(read.OperationIndex)] = rows
	}
	return result
}
