//go:build !linux || race

package rawsocket

// The ordinary Read and Write remain. The race detector needs them to see that a write precedes
// the read of its bytes.
type direction struct{}

func (c *Conn) prepareDirections() { c.reader, c.writer = direction{}, direction{} }
