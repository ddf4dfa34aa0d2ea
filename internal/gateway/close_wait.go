package gateway

import "time"

// HAProxy forwards a request before it reads the client's close that follows it, and cannot confirm a request.
// After a pause it has many such requests, and forwards their closes some milliseconds late. So
// deploy/haproxy/haproxy.cfg then sets proxyPausedHeader, and the gateway waits for closeWaitTime between the end
// of a write and its commit, which Requester.CheckConnected precedes (invariant I6).
const (
	proxyPausedHeader = "X-Photostore-Proxy-Paused"
	// closeWaitTime is less than metaclient.MaxUndetectedDelay, so that it alone causes no refusal.
	closeWaitTime = 200 * time.Millisecond
)

func waitForLateClose(socket *clientSocket) {
	socket.admission.Slot.BeginWait()
	defer socket.admission.Slot.EndWait()
	time.Sleep(closeWaitTime)
}
