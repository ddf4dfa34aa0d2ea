package rpc

import "math/rand/v2"

// maxHandshakeBackoff is how often the timeout of a handshake doubles, which ends at 20 to 40 s.
const maxHandshakeBackoff = 2

// handshakeTimer decides when a client gives up a handshake to which the server has not answered.
//
// The server may be frozen, or have a long queue. A new handshake would help in neither case, and costs both ends CPU
// time. So the client backs off by waiting longer in each handshake, and not between two of them: the connection
// is then ready as soon as the server is. Its calls still fail after maxSilentTicks.
type handshakeTimer struct {
	// timeoutCount is the number of handshakes with the peer that have timed out since the last successful one.
	timeoutCount int
	// extensionTicks is what remains of the time that this handshake gets beyond maxSilentTicks.
	extensionTicks int
}

// newHandshakeTimer takes the timeoutCount of the previous connection. The jitter spreads clients that failed together.
func newHandshakeTimer(timeoutCount int) handshakeTimer {
	timer := handshakeTimer{timeoutCount: timeoutCount}
	if timeoutCount > 0 {
		minTicks := maxSilentTicks << min(timeoutCount, maxHandshakeBackoff)
		timer.extensionTicks = minTicks + rand.IntN(minTicks) - maxSilentTicks
	}
	return timer
}

// extend is called after each maxSilentTicks of silence, and reports whether the handshake continues.
func (t *handshakeTimer) extend() bool {
	if t.extensionTicks < maxSilentTicks {
		t.timeoutCount++
		return false
	}
	t.extensionTicks -= maxSilentTicks
	return true
}

// getHandshakeTimeoutCount returns zero for a nil connection.
func (c *clientConnection) getHandshakeTimeoutCount() int {
	if c == nil {
		return 0
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.handshake.timeoutCount
}

// tickClosed runs once for each watchdog tick after the close. It reports whether a successor needs nothing of c.
func (c *clientConnection) tickClosed() (isObsolete bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.idleTicks++
	return c.handshake.timeoutCount == 0 || c.idleTicks > maxIdleTicks
}
