package tideline

import (
	"bytes"
	"context"
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	pb "tideline.example/tideline/tidelinepb"
)

const (
	// A batch is larger only if it has a single request.
	maxBatchBytes        = 1 << 20
	maxBatchRequestCount = 65536
	// An estimate of what startSend adds to the body of a request.
	sendOverheadBytes = 36
	minResendDelay    = 10 * time.Millisecond
)

// A dispatcher applies the retry rule (docs/applications/retries.md) to all requests. It is a state machine without I/O.
type dispatcher struct {
	*endpointSet
	// All unfinished requests. Each is queued, delayed, or among the sends of an endpoint.
	requests map[*request]struct{}
	// These two may also have finished requests.
	queuedRequests, delayedRequests []*request
	// No deadline is earlier.
	nextExpiryTime time.Duration
	lastActiveTime time.Duration
	lastTag        uint64
	highestToken   []byte
	resendPacer    resendPacer
	// A request that an overload ends in the queue reports it.
	lastRefusal *pb.Answer
	// Buffers of startSend.
	sendFields        pb.Transaction
	encodedSendFields []byte
}

func newDispatcher(endpoints *endpointSet, options Options) *dispatcher {
	return &dispatcher{
		endpointSet: endpoints, requests: map[*request]struct{}{},
		nextExpiryTime: never, resendPacer: resendPacer{resendBudget: options.ResendBudget, credit: maxResendCredit},
	}
}

func (d *dispatcher) submitRequest(r *request, timeout, now time.Duration) {
	r.startTime, r.deadline = now, now+minDuration(timeout, maxTimeout)
	d.requests[r] = struct{}{}
	if r.isPinRenewal {
		d.delayedRequests = append(d.delayedRequests, r)
	} else {
		d.queuedRequests = append(d.queuedRequests, r)
	}
	d.nextExpiryTime, d.lastActiveTime = minDuration(d.nextExpiryTime, r.deadline), now
}

// handleTick does all that depends on time. It returns false if no tick is needed before the next request.
func (d *dispatcher) handleTick(now time.Duration) bool {
	if len(d.requests) > 0 {
		d.lastActiveTime = now
	}
	isIdle := now-d.lastActiveTime >= idleTimeouts*d.failoverTimeout
	d.expireRequests(now)
	d.updateConnections(now, isIdle)
	for _, e := range d.endpoints {
		d.abandonStalledSends(e, now)
	}
	d.resendDelayedRequests(now)
	d.sendQueuedRequests(now)
	d.endLateQueuedRequests(now)
	return !isIdle
}

func (d *dispatcher) expireRequests(now time.Duration) {
	if now < d.nextExpiryTime {
		return
	}
	d.nextExpiryTime = never
	for r := range d.requests {
		if r.deadline <= now {
			d.interruptRequest(r, "the timeout passed", context.DeadlineExceeded)
		} else {
			d.nextExpiryTime = minDuration(d.nextExpiryTime, r.deadline)
		}
	}
}

func (d *dispatcher) abandonStalledSends(e *endpoint, now time.Duration) {
	stallDuration := (now - e.silentSince) / silenceTimeouts
	isReplaced := e != d.current && len(e.sends) > 0
	if isReplaced {
		stallDuration = e.getStallDuration(now)
	}
	if stallDuration < d.failoverTimeout {
		return
	}
	var stalledRequests []*request
	for _, r := range e.sends {
		if stallDuration >= r.getStallTimeout(d.failoverTimeout) {
			stalledRequests = append(stalledRequests, r)
		}
	}
	if !isReplaced && len(stalledRequests) < len(e.sends) {
		// The resends would use the same connection.
		return
	}
	for _, r := range stalledRequests {
		r.stallCount++
		d.scheduleResend(r, 0, now)
	}
	if len(e.sends) == 0 {
		d.closeConnection(e, "the node confirmed nothing within the failover timeout", now)
	}
}

func (d *dispatcher) resendDelayedRequests(now time.Duration) {
	delayedRequests := d.delayedRequests
	d.delayedRequests = nil
	inFlightCount := len(d.requests) - len(delayedRequests)
	for _, r := range delayedRequests {
		if r.isFinished {
			continue
		}
		if r.isPinRenewal {
			// It bypasses the queue and the pacer, because the pin would expire behind a backlog.
			if now >= r.sendTime && d.current.isOpen {
				d.current.writeBatch(d.startSend(nil, r, d.current, now), now)
			} else {
				d.delayedRequests = append(d.delayedRequests, r)
			}
			continue
		}
		isRefused := r.lastFailure.GetAbortReason() == pb.AbortReason_OVERLOADED
		if isRefused && now >= r.sendTime && d.resendPacer.checkLateness(r, now) {
			d.interruptRequest(r, "the cluster is overloaded, and a resend could not be confirmed before the timeout", context.DeadlineExceeded)
			continue
		}
		if now < r.sendTime || isRefused && !d.resendPacer.permitResend(inFlightCount) {
			d.delayedRequests = append(d.delayedRequests, r)
			continue
		}
		inFlightCount++
		if e := d.chooseAlternative(r, now); e != nil {
			e.writeBatch(d.startSend(nil, r, e, now), now)
		} else {
			d.queuedRequests = append(d.queuedRequests, r)
		}
	}
}

// chooseAlternative returns another endpoint, which may reach the shards of r, for every second resend of a request
// that keeps failing. Otherwise it returns nil.
func (d *dispatcher) chooseAlternative(r *request, now time.Duration) *endpoint {
	reason := r.lastFailure.GetAbortReason()
	if r.lastFailure == nil || reason == pb.AbortReason_CONFLICT || reason == pb.AbortReason_OVERLOADED ||
		r.sendCount%2 == 0 || now-r.startTime < 2*d.failoverTimeout {
		return nil
	}
	return d.findAlternative(r.sendCount/2, now)
}

// A node that reads the stream more slowly than requests arrive cannot refuse the surplus, which waits here.
func (d *dispatcher) endLateQueuedRequests(now time.Duration) {
	for _, r := range d.queuedRequests {
		if r.isFinished || r.abortCount < r.sendCount {
			continue
		}
		if !d.resendPacer.checkQueueLateness(r, now) {
			return
		}
		r.lastFailure = d.lastRefusal
		d.interruptRequest(r, "the cluster is overloaded, and the node reads requests too slowly", nil)
	}
}

func (d *dispatcher) sendQueuedRequests(now time.Duration) {
	// Without this, the queue would grow for as long as no node is reachable.
	for len(d.queuedRequests) > 0 && d.queuedRequests[0].isFinished {
		d.queuedRequests = d.queuedRequests[1:]
	}
	for e := d.current; len(d.queuedRequests) > 0 && e.isOpen && e.connection.isWritable(); {
		count, size := 0, 0
		for _, r := range d.queuedRequests {
			if count > 0 && size+len(r.body) > maxBatchBytes || count == maxBatchRequestCount {
				break
			}
			count, size = count+1, size+len(r.body)+sendOverheadBytes
		}
		batch := make([]byte, 0, size)
		for index, r := range d.queuedRequests[:count] {
			if !r.isFinished && now < r.deadline {
				batch = d.startSend(batch, r, e, now)
			}
			d.queuedRequests[index] = nil
		}
		d.queuedRequests = d.queuedRequests[count:]
		if len(batch) > 0 {
			e.writeBatch(batch, now)
		}
	}
}

// startSend registers a send of r on e, and appends it to the encoded batch.
func (d *dispatcher) startSend(batch []byte, r *request, e *endpoint, now time.Duration) []byte {
	d.lastTag += 2
	r.endpoint, r.tag, r.sendTime = e, d.lastTag, now
	r.sendCount++
	e.sends[r.tag] = r

	fields := &d.sendFields
	fields.Tag, fields.Tokens = r.tag, fields.Tokens[:0]
	// The last quarter is for the final answer, which tells an aborted request from an unknown one.
	fields.ResendTimeoutMs = uint32((r.deadline - now).Milliseconds() * 3 / 4)
	if r.hasWrites && len(d.highestToken) > 0 {
		fields.Tokens = append(fields.Tokens, d.highestToken)
	}
	// Encoding fails only for string fields and required fields, which this message lacks.
	d.encodedSendFields, _ = proto.MarshalOptions{}.MarshalAppend(d.encodedSendFields[:0], fields)
	return r.appendSend(batch, d.encodedSendFields)
}

func (d *dispatcher) handleAnswers(e *endpoint, answers []*pb.Answer, now time.Duration) {
	e.silentSince = never
	for _, answer := range answers {
		r := e.sends[answer.Tag]
		// A node that is cut off from the cluster can still answer snapshot reads.
		isStrict := isProbeTag(answer.Tag) || r != nil && r.readMode == pb.ReadOptions_STRICT
		if isStrict && !answer.Provisional && (isExecuted(answer) || answer.Outcome == pb.Outcome_NOT_FOUND) {
			d.recordConfirmation(e, answer.Tag, now)
		}
		if r == nil {
			continue
		}
		if !answer.Provisional {
			d.handleFinalAnswer(r, answer, now)
			continue
		}
		r.withdrawProvisionalAnswer()
		if isExecuted(answer) {
			r.provisionalOutcome = answer.Outcome
			r.reportEvent(event{kind: provisionalEvent, answer: answer})
		}
	}
	if len(e.sends) > 0 {
		e.expectAnswer(now)
	}
}

func isExecuted(answer *pb.Answer) bool {
	return answer.Outcome == pb.Outcome_COMMITTED || answer.Outcome == pb.Outcome_REJECTED
}

func (d *dispatcher) handleFinalAnswer(r *request, answer *pb.Answer, now time.Duration) {
	if bytes.Compare(answer.Token, d.highestToken) > 0 {
		d.highestToken = append(d.highestToken[:0], answer.Token...)
	}
	switch answer.Outcome {
	case pb.Outcome_COMMITTED, pb.Outcome_REJECTED, pb.Outcome_SNAPSHOT, pb.Outcome_ID_CONFLICT, pb.Outcome_EXPIRED:
		d.resendPacer.recordConfirmation()
		if answer.Outcome == r.provisionalOutcome {
			r.provisionalOutcome = pb.Outcome_OUTCOME_UNSPECIFIED
		}
		d.finishRequest(r, answer, nil)
	case pb.Outcome_NOT_FOUND:
		d.finishRequest(r, nil, r.makeInterruptionError(ErrNotFound.Error(), ErrNotFound))
	case pb.Outcome_DENIED:
		r.abortCount++
		d.finishDeniedRequest(r, answer.ErrorMessage)
	case pb.Outcome_INVALID:
		if r.hasWrites && r.abortCount+1 < r.sendCount {
			d.interruptRequest(r, "a send has no known outcome, and its resend is invalid: "+answer.ErrorMessage, nil)
		} else {
			d.finishRequest(r, nil, &InvalidError{answer.ErrorMessage})
		}
	default:
		d.handleFailedSend(r, answer, now)
	}
}

// handleFailedSend takes an answer that is ABORTED, UNKNOWN, or has an outcome of a later release.
func (d *dispatcher) handleFailedSend(r *request, answer *pb.Answer, now time.Duration) {
	r.lastFailure = answer
	if answer.Outcome == pb.Outcome_ABORTED {
		r.abortCount++
	}
	if answer.Cause == pb.Cause_CAUSE_SNAPSHOT_EXPIRED && r.readMode == pb.ReadOptions_PINNED {
		d.interruptRequest(r, "the pinned snapshot has expired", nil)
		return
	}
	if answer.AbortReason == pb.AbortReason_OVERLOADED {
		d.lastRefusal = answer
		d.resendPacer.recordRefusal(len(d.delayedRequests)+len(d.queuedRequests), len(d.requests), now)
		exceedsBudget := d.resendPacer.exceedsBudget(len(d.delayedRequests), len(d.requests), now)
		// A request that may have taken effect is always resent, because only that settles it.
		if exceedsBudget && r.abortCount == r.sendCount && !r.isPinRenewal {
			d.interruptRequest(r, "the cluster is overloaded, and the resend budget is exhausted", nil)
			return
		}
	}
	d.scheduleResend(r, maxDuration(time.Duration(answer.RetryAfterMs)*time.Millisecond, minResendDelay), now)
}

// handleConnectionEnd resends what e has not answered. isDenied means that the node refused the client's certificate.
func (d *dispatcher) handleConnectionEnd(e *endpoint, failure string, isDenied bool, now time.Duration) {
	for _, r := range e.sends {
		d.scheduleResend(r, 0, now)
	}
	d.closeConnection(e, failure, now)
	if !isDenied || e != d.current {
		return
	}
	for _, r := range d.queuedRequests {
		d.finishDeniedRequest(r, failure)
	}
	d.queuedRequests = nil
}

func (d *dispatcher) finishDeniedRequest(r *request, cause string) {
	message := "not authorized: " + cause
	if r.mayHaveEffect() {
		d.finishRequest(r, nil, r.makeInterruptionError(message, nil))
	} else {
		d.finishRequest(r, nil, &InvalidError{message})
	}
}

func (d *dispatcher) scheduleResend(r *request, delay, now time.Duration) {
	r.endSend()
	if r.sendTime = now + delay; r.sendTime >= r.deadline {
		d.interruptRequest(r, "the timeout allows no further send", context.DeadlineExceeded)
	} else {
		d.delayedRequests = append(d.delayedRequests, r)
	}
}

// interruptRequest ends r as aborted or unknown.
func (d *dispatcher) interruptRequest(r *request, reason string, err error) {
	details := d.current.describeState()
	if r.lastFailure != nil {
		details = fmt.Sprintf("last answer: %v, %v; %s", r.lastFailure.Outcome, r.lastFailure.Cause, details)
	}
	d.finishRequest(r, nil, r.makeInterruptionError(fmt.Sprintf("%s (sends: %d; %s)", reason, r.sendCount, details), err))
}

func (d *dispatcher) finishRequest(r *request, answer *pb.Answer, err error) {
	if r.isFinished {
		return
	}
	r.endSend()
	r.isFinished, r.body = true, nil
	delete(d.requests, r)
	r.reportEvent(event{finalEvent, answer, err})
}

func (d *dispatcher) close(now time.Duration) {
	for r := range d.requests {
		d.interruptRequest(r, ErrClosed.Error(), ErrClosed)
	}
	for _, e := range append(d.endpoints, d.secondConnection) {
		if e.connection != nil {
			d.closeConnection(e, ErrClosed.Error(), now)
		}
	}
}
