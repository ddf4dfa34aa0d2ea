package httpserver

import (
	"bytes"
	"errors"
	"net/http"
)

// The parsed form of a header or of a form's fields can be 25 times as large as its text, and stays
// live for as long as the client takes. So each request is charged an estimate (invariant I9).
const (
	// memoryPerByte covers the received text, the parser's line buffer, the parsed and the decoded strings.
	memoryPerByte = 4
	// memoryPerField covers a map entry for a line, or the slice elements for a query parameter.
	memoryPerField = 192
	// unchargedMemory belongs to the cost of a connection. A browser's presigned request fits.
	unchargedMemory = 16 << 10
)

// ErrNoMemory means that the MemoryAccount of a connection has refused a charge.
var ErrNoMemory = errors.New("the gateway has no memory for another request with so many or so large fields")

// MemoryAccount may be implemented by a connection, or by the connection under TLS.
type MemoryAccount interface {
	// SetRequestMemory replaces the connection's charge. It reports false if size bytes are not available.
	SetRequestMemory(size int) bool
	// GetTotalMemory returns the bytes that all connections share.
	GetTotalMemory() int
}

// requestMemory is the estimated memory of the current request's parsed text.
type requestMemory struct {
	// account may be nil.
	account MemoryAccount
	size    int
}

func (m *requestMemory) chargeText(text []byte) error {
	fieldCount := bytes.Count(text, []byte("\n")) + bytes.Count(text, []byte("&"))
	m.size += memoryPerByte*len(text) + memoryPerField*fieldCount
	if m.isCharged() && !m.account.SetRequestMemory(m.size-unchargedMemory) {
		return ErrNoMemory
	}
	return nil
}

func (m *requestMemory) isCharged() bool { return m.size > unchargedMemory && m.account != nil }

// releaseRequestMemory ends the charge, and drops the references to what it was for.
func (c *connection) releaseRequestMemory() {
	if c.memory.isCharged() {
		c.parser = parser{}
		c.memory.account.SetRequestMemory(0)
	}
	c.memory.size = 0
}

// ChargeText charges the request for the parsed form of text, until the handler returns. It takes the
// writer that a Server has passed to its handler, and fails with ErrNoMemory.
func ChargeText(writer http.ResponseWriter, text []byte) error {
	return writer.(*response).connection.memory.chargeText(text)
}

// HoldMemory charges the request for size more bytes while use runs. It takes the writer that a Server
// has passed to its handler. It fails with ErrNoMemory, and then has not called use.
func HoldMemory(writer http.ResponseWriter, size int, use func()) error {
	if r, isOwn := writer.(*response); isOwn && r.connection.memory.account != nil {
		memory := &r.connection.memory
		chargedSize := max(memory.size-unchargedMemory, 0)
		// One response of any size fits an idle server, and a second one does not.
		if !memory.account.SetRequestMemory(chargedSize + min(size, memory.account.GetTotalMemory()/2)) {
			return ErrNoMemory
		}
		defer memory.account.SetRequestMemory(chargedSize)
	}
	use()
	return nil
}
