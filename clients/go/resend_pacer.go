package tideline

import "time"

const (
	// So few requests are no backlog.
	maxExemptRequestCount = 256
	maxResendCredit       = 1024
	// Resends pause while more than about 3% of the sends are refused.
	refusalCost = 32
)

// A resendPacer permits one resend of a refused request per confirmation, so that a backlog uses only spare capacity.
type resendPacer struct{ credit int }

// isResendLate returns whether r has had no effect, and a resend would probably execute but time out.
func isResendLate(r *request, now time.Duration) bool {
	return r.abortCount == r.sendCount && r.deadline-now < minDuration(time.Second, (r.deadline-r.startTime)/4)
}

func (p *resendPacer) recordConfirmation() {
	if p.credit < maxResendCredit {
		p.credit++
	}
}

func (p *resendPacer) recordRefusal() {
	if p.credit -= refusalCost; p.credit < -maxResendCredit {
		p.credit = -maxResendCredit
	}
}

func (p *resendPacer) permitResend(inFlightCount int) bool {
	if p.credit <= 0 {
		return inFlightCount < maxExemptRequestCount
	}
	p.credit--
	return true
}
