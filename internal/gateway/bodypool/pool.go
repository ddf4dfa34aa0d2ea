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

// maxShareFactor bounds an owner's bytes as a multiple of the free bytes. One owner can thus take four fifths
// of the pool, and an owner that holds little finds room beside any that flood it.
const maxShareFactor = 4

// Pool is safe for concurrent use.
type Pool struct {
	limitBytes int64

	// mutex also guards the fields of each Body.
	mutex     sync.Mutex
	usedBytes int64
	// ownerBytes has the part of usedBytes of each owner that holds any.
	ownerBytes map[string]int64
	// progressTimes has the time of the last chunk of each body that is still arriving.
	progressTimes map[*Body]time.Time
}

// Body is one request's share of a Pool.
type Body struct {
	pool         *Pool
	owner        string
	chunks       net.Buffers
	chargedBytes int64
}

// New returns an empty pool.
func New(limitBytes int64) *Pool {
	return &Pool{limitBytes: limitBytes, ownerBytes: map[string]int64{}, progressTimes: map[*Body]time.Time{}}
}

// ReadBody reads source until io.EOF. It fails with the error of source, or with model.CodeOverloaded.
// The caller releases the body.
func (p *Pool) ReadBody(source io.Reader) (*Body, error) { return p.ReadBodyFor("", source) }

// ReadBodyFor is ReadBody within the share of owner. The empty owner may fill the pool.
func (p *Pool) ReadBodyFor(owner string, source io.Reader) (*Body, error) {
	body := &Body{pool: p, owner: owner}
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
		if b.hasRoomLocked(byteCount) {
			break
		}
		if other.chargedBytes > 0 && p.ownerBytes[other.owner] >= p.ownerBytes[b.owner] &&
			time.Since(progressAt) >= stallTimeout {
			other.releaseLocked()
		}
	}
	if !b.hasRoomLocked(byteCount) {
		return model.Errorf(model.CodeOverloaded,
			"the gateway's %d bytes for request bodies, or this access key's share of them, are in use", p.limitBytes)
	}
	b.addChargeLocked(byteCount)
	return nil
}

func (b *Body) hasRoomLocked(byteCount int64) bool {
	freeBytes := b.pool.limitBytes - b.pool.usedBytes - byteCount
	return freeBytes >= 0 && (b.owner == "" || b.pool.ownerBytes[b.owner]+byteCount <= maxShareFactor*freeBytes)
}

func (b *Body) addChargeLocked(byteCount int64) {
	p := b.pool
	p.usedBytes += byteCount
	b.chargedBytes += byteCount
	if p.ownerBytes[b.owner] += byteCount; p.ownerBytes[b.owner] == 0 {
		delete(p.ownerBytes, b.owner)
	}
}

// Release returns the body's share to the pool. Repeating it changes nothing.
func (b *Body) Release() {
	b.pool.mutex.Lock()
	defer b.pool.mutex.Unlock()
	b.releaseLocked()
}

func (b *Body) releaseLocked() {
	b.addChargeLocked(-b.chargedBytes)
	b.chunks = nil
	delete(b.pool.progressTimes, b)
}
