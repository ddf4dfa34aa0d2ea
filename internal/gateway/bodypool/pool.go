// Package bodypool bounds the request bodies that a gateway holds whole in memory (invariant I9).
//
// A body is charged as it arrives, so a declared length costs nothing. A full pool discards the bodies
// whose clients have stalled before it refuses another.
package bodypool

import (
	"bytes"
	"io"
	"net"
	"sync"
	"time"

	"photostore/internal/cluster/model"
)

// A body has stalled if a chunk takes longer than stallTimeout.
const (
	chunkSize    = 16 << 10
	stallTimeout = time.Second
)

// Pool is safe for concurrent use.
type Pool struct {
	limitBytes int64

	// mutex also guards the fields of each Body.
	mutex     sync.Mutex
	usedBytes int64
	// progressTimes has the time of the last chunk of each body that is still arriving.
	progressTimes map[*Body]time.Time
}

// Body is one request's share of a Pool.
type Body struct {
	pool         *Pool
	chunks       net.Buffers
	chargedBytes int64
}

// New returns an empty pool.
func New(limitBytes int64) *Pool {
	return &Pool{limitBytes: limitBytes, progressTimes: map[*Body]time.Time{}}
}

// ReadBody reads source until io.EOF. It fails with the error of source, or with model.CodeOverloaded.
// The caller releases the body.
func (p *Pool) ReadBody(source io.Reader) (*Body, error) {
	body := &Body{pool: p}
	p.mutex.Lock()
	p.progressTimes[body] = time.Now()
	p.mutex.Unlock()
	for {
		chunk, err := io.ReadAll(io.LimitReader(source, chunkSize))
		isLast := len(chunk) < chunkSize
		if err == nil {
			err = body.addChunk(chunk, isLast)
		}
		if err != nil {
			body.Release()
			return nil, err
		}
		if isLast {
			return body, nil
		}
	}
}

func (b *Body) addChunk(chunk []byte, isLast bool) error {
	p := b.pool
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if _, isArriving := p.progressTimes[b]; !isArriving {
		return model.Errorf(model.CodeOverloaded, "the request body stalled while other requests needed its memory")
	}
	p.progressTimes[b], b.chunks = time.Now(), append(b.chunks, chunk)
	if isLast {
		delete(p.progressTimes, b)
	}
	return b.chargeLocked(int64(len(chunk)))
}

// GetChunks returns the body's bytes.
func (b *Body) GetChunks() net.Buffers { return b.chunks }

// JoinChunks returns the body's bytes in one slice, which replaces its chunks.
func (b *Body) JoinChunks() []byte {
	b.chunks = net.Buffers{bytes.Join(b.chunks, nil)}
	return b.chunks[0]
}

// Charge adds byteCount bytes that are derived from the body to its share.
func (b *Body) Charge(byteCount int64) error {
	b.pool.mutex.Lock()
	defer b.pool.mutex.Unlock()
	return b.chargeLocked(byteCount)
}

func (b *Body) chargeLocked(byteCount int64) error {
	p := b.pool
	for other, progressAt := range p.progressTimes {
		if p.usedBytes+byteCount <= p.limitBytes {
			break
		}
		if other.chargedBytes > 0 && time.Since(progressAt) >= stallTimeout {
			other.releaseLocked()
		}
	}
	if p.usedBytes+byteCount > p.limitBytes {
		return model.Errorf(model.CodeOverloaded,
			"the gateway holds its limit of %d bytes of request bodies", p.limitBytes)
	}
	p.usedBytes += byteCount
	b.chargedBytes += byteCount
	return nil
}

// Release returns the body's share to the pool. Repeating it changes nothing.
func (b *Body) Release() {
	b.pool.mutex.Lock()
	defer b.pool.mutex.Unlock()
	b.releaseLocked()
}

func (b *Body) releaseLocked() {
	b.pool.usedBytes -= b.chargedBytes
	b.chunks, b.chargedBytes = nil, 0
	delete(b.pool.progressTimes, b)
}
