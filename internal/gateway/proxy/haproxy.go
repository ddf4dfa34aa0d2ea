package proxy

import "time"

// HAProxy forwards a request before it reads the client's close that follows it, and cannot confirm a request.
// After a pause it has many such requests, and forwards their closes some milliseconds late. So
// deploy/haproxy/haproxy.cfg then sets PausedHeader, and the gateway waits for CloseWaitTime between the end
// of a write and its commit, before which it checks the connection.
const (
	PausedHeader = "X-Photostore-Proxy-Paused"
	// CloseWaitTime is less than metaclient.MaxUndetectedDelay, so that it alone causes no refusal.
	CloseWaitTime = 200 * time.Millisecond
)

func waitForLateClose(write Write) error {
	write.Client.BeginProxyWait()
	defer write.Client.EndProxyWait(write.Socket)
	time.Sleep(CloseWaitTime)
	return nil
}
