package tideline

import "time"

// The state machines take each time as a duration since the creation of the client.
const (
	// never is later than every time, and -never is earlier. Sums and differences of two do not overflow.
	never = time.Duration(1 << 61)
	// maxTimeout caps the caller's durations, so that their multiples do not overflow.
	maxTimeout = 30 * 24 * time.Hour
)

func minDuration(left, right time.Duration) time.Duration {
	if left < right {
		return left
	}
	return right
}

func maxDuration(left, right time.Duration) time.Duration { return -minDuration(-left, -right) }

// updateSince returns since when a condition has held, or never if it does not hold now.
func updateSince(since time.Duration, condition bool, now time.Duration) time.Duration {
	if condition {
		return minDuration(since, now)
	}
	return never
}
