package tideline

import (
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"sync"
	"time"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	pb "tideline.example/tideline/tidelinepb"
)

const (
	// A node accepts messages of 16 MiB. The remainder is for the fields that each send adds.
	maxRequestBytes = 16<<20 - 2048
	// The number of the field ExecuteBatch.transactions.
	transactionsField = 1
)

type eventKind int

const (
	provisionalEvent eventKind = iota
	rollbackEvent
	finalEvent
)

// An event is what the dispatcher reports to the caller of a request. A final one has an answer or an error.
type event struct {
	kind   eventKind
	answer *pb.Answer
	err    error
}

// A request is the state of one call, over all of its sends.
type request struct {
	// The encoded tideline.v1.Transaction, without the fields that differ between sends.
	body                   []byte
	requestID, idPartition string
	hasWrites              bool
	// Another process may send the same request id.
	hasCallerID  bool
	readMode     pb.ReadOptions_Mode
	isPinRenewal bool

	startTime, deadline time.Duration
	// The time of the send in flight, or else the earliest time of the next one.
	sendTime time.Duration
	// The endpoint and the tag of the send in flight.
	endpoint *endpoint
	tag      uint64
	// All sends, those that certainly had no effect, and those that were abandoned on a stalled connection.
	sendCount, abortCount, stallCount int
	// The last final answer that was ABORTED or UNKNOWN.
	lastFailure *pb.Answer
	// The outcome of the provisional answer that has been reported and not withdrawn.
	provisionalOutcome pb.Outcome
	isFinished         bool

	// The events that the caller has not taken, and a signal with capacity 1 that there are some.
	eventMutex sync.Mutex
	events     []event
	hasEvents  chan struct{}
}

// generateRequestID returns a UUIDv7 (RFC 9562) as 16 bytes.
func generateRequestID() (string, error) {
	var uuid [16]byte
	binary.BigEndian.PutUint64(uuid[:], uint64(time.Now().UnixMilli())<<16)
	if _, err := rand.Read(uuid[6:]); err != nil {
		return "", &InvalidError{"cannot generate a request id: " + err.Error()}
	}
	uuid[6] = uuid[6]&0x0f | 0x70
	uuid[8] = uuid[8]&0x3f | 0x80
	return string(uuid[:]), nil
}

func newRequest(transaction *Transaction, options *requestOptions, readOptions *pb.ReadOptions) (*request, error) {
	if transaction.argumentError != "" {
		return nil, &InvalidError{transaction.argumentError}
	}
	r := &request{hasWrites: transaction.hasWrites, readMode: readOptions.GetMode(), hasEvents: make(chan struct{}, 1)}
	r.isPinRenewal = r.readMode == pb.ReadOptions_PINNED && readOptions.Page == nil
	message := &pb.Transaction{
		Operations:  transaction.listOperations(),
		ReadOptions: readOptions,
		FinalOnly:   options.onProvisional == nil && options.onRollback == nil,
	}
	if len(options.token) > 0 {
		message.Tokens = [][]byte{options.token}
	}
	var err error
	if r.hasWrites {
		if err = r.setWriteOptions(message, options); err != nil {
			return nil, err
		}
	}
	if r.body, err = proto.Marshal(message); err != nil {
		return nil, &InvalidError{err.Error()}
	}
	if size := len(r.body); size > maxRequestBytes {
		return nil, &InvalidError{fmt.Sprintf("the request has %d bytes; the limit is %d", size, maxRequestBytes)}
	}
	return r, nil
}

func (r *request) setWriteOptions(message *pb.Transaction, options *requestOptions) (err error) {
	r.hasCallerID = options.requestID != nil
	if !r.hasCallerID {
		r.requestID, err = generateRequestID()
	} else if r.requestID = *options.requestID; r.requestID == "" {
		return &InvalidError{"the argument of WithRequestID is empty"}
	}
	message.RequestId, message.IdScope, message.RequestTime = []byte(r.requestID), options.idScope, options.requestTime
	if options.idPartition == nil {
		r.idPartition = string(message.Operations[0].Partition)
	} else if r.idPartition = *options.idPartition; r.idPartition == "" {
		return &InvalidError{"the argument of WithIDPartition is empty"}
	} else {
		message.IdPartition = []byte(r.idPartition)
	}
	return err
}

// appendSend appends the request, with the encoded fields of one send, to an encoded ExecuteBatch.
func (r *request) appendSend(batch, sendFields []byte) []byte {
	batch = protowire.AppendTag(batch, transactionsField, protowire.BytesType)
	batch = protowire.AppendVarint(batch, uint64(len(r.body)+len(sendFields)))
	return append(append(batch, r.body...), sendFields...)
}

// getStallTimeout returns how long the send may stay on a stalled connection. That grows with each abandoned send,
// because a large request or answer on a slow link cannot be told from a stall.
func (r *request) getStallTimeout(failoverTimeout time.Duration) time.Duration {
	return failoverTimeout << (2 * r.stallCount)
}

func (r *request) reportEvent(e event) {
	r.eventMutex.Lock()
	r.events = append(r.events, e)
	r.eventMutex.Unlock()
	sendSignal(r.hasEvents)
}

func (r *request) takeEvents() []event {
	r.eventMutex.Lock()
	defer r.eventMutex.Unlock()
	events := r.events
	r.events = nil
	return events
}

func (r *request) withdrawProvisionalAnswer() {
	if r.provisionalOutcome != pb.Outcome_OUTCOME_UNSPECIFIED {
		r.provisionalOutcome = pb.Outcome_OUTCOME_UNSPECIFIED
		r.reportEvent(event{kind: rollbackEvent})
	}
}

// endSend makes the dispatcher ignore further answers to the send in flight.
func (r *request) endSend() {
	if r.endpoint != nil {
		delete(r.endpoint.sends, r.tag)
		r.endpoint = nil
	}
	r.withdrawProvisionalAnswer()
}

func (r *request) mayHaveEffect() bool { return r.hasCallerID || r.abortCount < r.sendCount }

// makeInterruptionError returns an *UnknownError or an *AbortedError that wraps err.
func (r *request) makeInterruptionError(message string, err error) error {
	interruption := Interruption{
		RequestID: r.requestID, IDPartition: r.idPartition, Message: message, Err: err,
		Cause:      r.lastFailure.GetCause(),
		RetryAfter: time.Duration(r.lastFailure.GetRetryAfterMs()) * time.Millisecond,
	}
	if r.mayHaveEffect() {
		return &UnknownError{interruption}
	}
	return &AbortedError{interruption}
}

// sendSignal fills a channel of capacity 1 without blocking.
func sendSignal(channel chan struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}
