package gateway

import (
	"net/http"

	"photostore/internal/buffer"
)

// net/http buffers 4 KiB, so it sends a header and a body of between minCoalescedSize and
// maxCoalescedSize in two or more system calls and packets. One more copy is cheaper. Below
// minCoalescedSize, net/http has not yet chosen between Content-Length and chunking.
const (
	minCoalescedSize = 3 << 10
	maxCoalescedSize = 64 << 10
	// coalescingSlack is room for the header and for TLS records' overhead.
	coalescingSlack = 2 << 10
)

// writeCoalesced writes data, and whatever writer has buffered, to the socket in one system call.
func (c *connection) writeCoalesced(writer http.ResponseWriter, data []byte) (int, error) {
	pending := buffer.Get(len(data) + coalescingSlack)
	defer pending.Release()
	c.writeMutex.Lock()
	c.coalesced = pending.Bytes[:0]
	c.writeMutex.Unlock()

	count, err := writer.Write(data)
	writer.(http.Flusher).Flush()

	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	output := c.coalesced
	c.coalesced = nil
	if _, sendErr := c.sendBytes(output); sendErr != nil {
		// net/http believes that the bytes were sent, and must not reuse the connection.
		_ = c.Close()
		return 0, sendErr
	}
	return count, err
}

func (c *connection) Write(data []byte) (int, error) {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	if c.coalesced == nil {
		return c.sendBytes(data)
	}
	c.coalesced = append(c.coalesced, data...)
	return len(data), nil
}
