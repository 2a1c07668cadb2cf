package tideline

import "time"

const (
	// So few requests are no backlog.
	maxExemptRequestCount = 256
	maxResendCredit       = 1024
	// Resends pause while more than a fifth of the sends are refused.
	refusalCost = 4
	// An interval in which the backlog grows counts 1, or largeGrowthWeight if the backlog is large. An overload
	// begins once the count exceeds maxGrowthCount, which takes 3 to 12 s, and a request has waited for longWait. It
	// ends after overloadHoldTime without a refusal.
	growthInterval    = 250 * time.Millisecond
	largeGrowthWeight = 4
	maxGrowthCount    = 48
	longWait          = 2 * time.Second
	overloadHoldTime  = 500 * time.Millisecond
	// A pause of the refusals may not have been its end, so for this long after an overload, growth for 0.5 s renews it.
	renewalTime = 3 * time.Second
	// A shorter wait for the stream is normal between two writes.
	maxOverloadQueueDelay = 50 * time.Millisecond
	// With such a budget, the caller prefers to wait in an overload too.
	minUnlimitedBudget = 1_000_000
)

// A resendPacer permits one resend of a refused request per confirmation, so that a backlog uses only spare capacity.
// A backlog that keeps growing is the surplus of an overload, and ends.
type resendPacer struct {
	resendBudget, credit int
	// Confirmations since the last refusal. Each permits one more request in flight without credit.
	windowGrowth int
	// Since the backlog began: the most unfinished requests, the count of growth, and the confirmations.
	peakCount, growthCount  int
	confirmationCount       int
	hasLongWait             bool
	nextGrowthTime, holdEnd time.Duration
	renewalEnd              time.Duration
}

func (p *resendPacer) isOverloaded(now time.Duration) bool {
	return p.growthCount > maxGrowthCount && p.hasLongWait && now < p.holdEnd
}

// checkLateness returns whether r has had no effect, and a resend would probably be refused or time out.
func (p *resendPacer) checkLateness(r *request, now time.Duration) bool {
	p.hasLongWait = p.hasLongWait || now-r.startTime >= longWait
	return r.abortCount == r.sendCount &&
		(p.isOverloaded(now) || r.deadline-now < minDuration(time.Second, (r.deadline-r.startTime)/4))
}

// checkQueueLateness returns whether r, which has had no effect and waits for the stream, must end.
func (p *resendPacer) checkQueueLateness(r *request, now time.Duration) bool {
	p.hasLongWait = p.hasLongWait || now < p.holdEnd && now-r.startTime >= longWait
	return p.isOverloaded(now) && now-r.startTime >= maxOverloadQueueDelay
}

func (p *resendPacer) exceedsBudget(waitingCount, unfinishedCount int, now time.Duration) bool {
	return (waitingCount >= p.resendBudget || p.isOverloaded(now)) && unfinishedCount > maxExemptRequestCount
}

func (p *resendPacer) recordConfirmation() {
	p.confirmationCount++
	p.windowGrowth++
	if p.credit < maxResendCredit {
		p.credit++
	}
}

func (p *resendPacer) recordRefusal(waitingCount, unfinishedCount int, now time.Duration) {
	if p.credit -= refusalCost; p.credit < -maxResendCredit {
		p.credit = -maxResendCredit
	}
	p.windowGrowth = 0
	hasBacklog := waitingCount > maxExemptRequestCount
	if p.isOverloaded(now) {
		p.renewalEnd = now + renewalTime
	} else if !hasBacklog || now >= p.holdEnd {
		p.peakCount, p.confirmationCount, p.growthCount, p.hasLongWait = 0, 0, 0, now < p.renewalEnd
		if p.hasLongWait {
			p.growthCount = maxGrowthCount - 2*largeGrowthWeight
		}
	}
	p.holdEnd = now + overloadHoldTime
	// A caller that bounds its unfinished requests sets no new peak, which hides growth near the budget.
	isGrowing := unfinishedCount > p.peakCount || waitingCount >= p.resendBudget/2
	// Without any confirmation, it is an outage, whose backlog waits.
	if !hasBacklog || !isGrowing || p.confirmationCount == 0 || p.resendBudget >= minUnlimitedBudget {
		return
	}
	p.peakCount = unfinishedCount
	if now >= p.nextGrowthTime {
		p.nextGrowthTime = now + growthInterval
		// The backlog of one slow shard or node is small beside the confirmations, and waits longer.
		if 2*waitingCount >= p.confirmationCount || 2*waitingCount >= p.resendBudget {
			p.growthCount += largeGrowthWeight
		} else {
			p.growthCount++
		}
	}
}

func (p *resendPacer) permitResend(inFlightCount int) bool {
	if p.credit <= 0 {
		return inFlightCount < maxExemptRequestCount+p.windowGrowth
	}
	p.credit--
	return true
}
