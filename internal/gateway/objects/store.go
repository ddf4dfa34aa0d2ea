// Package objects moves the bytes of objects: it splits an upload into blobs, stores and commits
// them, and streams verified ranges back, all in bounded memory.
package objects

import (
	"context"
	"time"

	"photostore/internal/base/buffer"
	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/metaclient"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
	"photostore/internal/gateway/admission"
	"photostore/internal/gateway/dataclient"
)

const (
	// maxBlobsInFlight is the number of blobs that one transfer may hold. Only the first is
	// guaranteed; the others are used while memory is plentiful.
	maxBlobsInFlight = 4
	// MinMemoryBytes is the smallest memory limit. It lets a copy read one blob and write another.
	MinMemoryBytes = 2 * maxBlobsInFlight * model.MaxContentSize
	// maxUnmeteredSize is the largest transfer that reserves no memory. It costs about as much as
	// its connection, and connections are bounded.
	maxUnmeteredSize = 32 << 10
	// memoryTargetDelay is the wait for memory at which transfers are shed.
	memoryTargetDelay = 250 * time.Millisecond
	// maxPipeliningUtilization is the share of the memory beyond which no transfer takes more.
	maxPipeliningUtilization = 0.5
)

// Index commits to the metadata group. *metaclient.Client implements it.
type Index interface {
	CommitFor(ctx context.Context, requester metaclient.Requester, command indexcmd.Command) (indexcmd.CommandResult, error)
	RefreshMap(ctx context.Context) (*ring.Map, error)
	GetState() indexquery.State
}

// Blobs stores and reads blobs. *dataclient.Client implements it and documents the methods.
type Blobs interface {
	WriteBlob(ctx context.Context, label dataclient.Label, data *buffer.Buffer) (dataclient.StoredBlob, error)
	ReadBlob(ctx context.Context, blob model.BlobRef, seal model.Seal, offset, length int) (dataclient.Extent, error)
}

// Store is safe for concurrent use.
type Store struct {
	index  Index
	blobs  Blobs
	keys   Keys
	memory *admission.Gate
}

// NewStore returns a store whose transfers together hold at most memoryBytes of blobs.
// memoryBytes is at least MinMemoryBytes.
func NewStore(index Index, blobs Blobs, keys Keys, memoryBytes int64) *Store {
	return &Store{index: index, blobs: blobs, keys: keys, memory: admission.NewGate("bytes in transfer", memoryBytes, memoryTargetDelay)}
}

// GetMemoryUtilization returns the share of the memory limit that transfers hold.
func (s *Store) GetMemoryUtilization() float64 { return s.memory.GetUtilization() }

// reservation is the memory of one transfer: blobCount blobs of up to blobSize bytes. A transfer
// that has its first blob never waits for memory again, so it cannot be refused halfway.
type reservation struct {
	// memory is nil for an unmetered transfer.
	memory    *admission.Gate
	blobSize  int64
	blobCount int
}

func (s *Store) reserveMemory(ctx context.Context, blobSize int64) (reservation, error) {
	if blobSize <= maxUnmeteredSize {
		return reservation{blobCount: 1}, nil
	}
	if err := s.memory.Acquire(ctx, blobSize); err != nil {
		return reservation{}, err
	}
	return reservation{s.memory, blobSize, 1}, nil
}

// tryGrow reports whether it added room for one more blob.
func (r *reservation) tryGrow() bool {
	if r.memory == nil || r.blobCount >= maxBlobsInFlight ||
		r.memory.GetUtilization() >= maxPipeliningUtilization || !r.memory.TryAcquire(r.blobSize) {
		return false
	}
	r.blobCount++
	return true
}

func (r *reservation) releaseMemory() {
	if r.memory != nil {
		r.memory.Release(int64(r.blobCount) * r.blobSize)
	}
	*r = reservation{}
}
