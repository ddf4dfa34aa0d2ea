// Package recordbatch joins the records that crypto/tls writes. TLS writes each record of 16 KiB
// with one system call, and each call sends a packet and wakes the receiver.
package recordbatch

import (
	"fmt"
	"net"
	"sync/atomic"

	"photostore/internal/base/buffer"
)

// MaxSize is the most that one system call writes. It fits a core's L2 cache.
const MaxSize = 256 << 10

var errAlertInProgress = fmt.Errorf("TLS is writing a fatal alert: %w", net.ErrClosed)

// SendFunc writes to the socket.
type SendFunc func([]byte) (int, error)

// Batch belongs to the connection under a TLS stream. It holds a pooled buffer only between Begin
// and End, so an idle connection has none.
type Batch struct {
	// TLS may also write an alert from the reading goroutine, but it serializes its writes, and
	// unsent is taken for each use.
	unsent atomic.Pointer[buffer.Buffer]
}

// Begin buffers the records of about size bytes of plaintext, until End.
func (b *Batch) Begin(size int) {
	// The headers and tags of full records add less than one byte for each plaintextPerOverheadByte.
	const plaintextPerOverheadByte, recordOverhead = 256, 64
	unsent := buffer.Get(min(size+size/plaintextPerOverheadByte+recordOverhead, MaxSize))
	unsent.Bytes = unsent.Bytes[:0]
	b.unsent.Store(unsent)
}

// Write is the Write of the connection. Outside a batch, it sends record at once.
func (b *Batch) Write(record []byte, send SendFunc) (int, error) {
	unsent := b.unsent.Swap(nil)
	if unsent == nil {
		return send(record)
	}
	defer b.unsent.Store(unsent)
	if len(unsent.Bytes)+len(record) > MaxSize {
		if err := sendRecords(unsent, send); err != nil {
			return 0, err
		}
	}
	unsent.Bytes = append(unsent.Bytes, record...)
	return len(record), nil
}

// Flush sends the buffered records, and continues the batch.
func (b *Batch) Flush(send SendFunc) error {
	unsent := b.unsent.Swap(nil)
	if unsent == nil {
		return errAlertInProgress
	}
	defer b.unsent.Store(unsent)
	return sendRecords(unsent, send)
}

// End sends the buffered records, and ends the batch.
func (b *Batch) End(send SendFunc) error {
	unsent := b.unsent.Swap(nil)
	if unsent == nil {
		return errAlertInProgress
	}
	defer unsent.Release()
	return sendRecords(unsent, send)
}

func sendRecords(unsent *buffer.Buffer, send SendFunc) (err error) {
	if unsent.Len() > 0 {
		_, err = send(unsent.Bytes)
		unsent.Bytes = unsent.Bytes[:0]
	}
	return err
}
