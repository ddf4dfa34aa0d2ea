package wait

import "time"

// Backoff is a delay between retries that doubles. The zero value is the state before the first failure.
type Backoff struct{ delay time.Duration }

// Advance returns the next delay: minDelay at first, and then twice the previous one up to maxDelay.
func (b *Backoff) Advance(minDelay, maxDelay time.Duration) time.Duration {
	b.delay = min(max(2*b.delay, minDelay), maxDelay)
	return b.delay
}

// Reset makes the next delay the shortest again.
func (b *Backoff) Reset() { b.delay = 0 }
