package tideline

const (
	// So few requests are no backlog.
	maxExemptRequestCount = 256
	maxResendCredit       = 1024
	// Resends pause while more than about 3% of the sends are refused.
	refusalCost = 32
)

// A resendPacer permits one resend of a refused request per confirmation, so that a backlog uses only spare capacity.
type resendPacer struct{ credit int }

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
