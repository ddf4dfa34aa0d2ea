// Package objects moves the bytes of objects: it splits an upload into blobs, stores and commits
// them, and streams verified ranges back, all in bounded memory.
package objects

import (
	"context"
	"sync"

	"golang.org/x/time/rate"

	"photostore/internal/base/buffer"
	"photostore/internal/base/md5lanes"
	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/metaclient"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
	"photostore/internal/gateway/dataclient"
)

// Index commits to the metadata group. *metaclient.Client implements it.
type Index interface {
	CommitFor(
		ctx context.Context, requester metaclient.Requester, command indexcmd.Command,
	) (indexcmd.CommandResult, error)
	Query(ctx context.Context, query indexquery.Query) (indexquery.QueryResult, indexquery.State, error)
	RefreshMap(ctx context.Context) (*ring.Map, error)
	GetState() indexquery.State
}

// Blobs stores and reads blobs. *dataclient.Client implements it and documents the methods.
type Blobs interface {
	WriteBlob(ctx context.Context, label dataclient.Label, data *buffer.Buffer) (dataclient.StoredBlob, error)
	ReadBlob(
		ctx context.Context, blob model.BlobRef, seal model.Seal, offset, length int, mayBeCoded bool,
	) (dataclient.Extent, error)
}

// Store is safe for concurrent use.
type Store struct {
	index  Index
	blobs  Blobs
	keys   Keys
	memory *Memory
	hasher *md5lanes.Hasher
	// aborts are the commits that free the blobs of failed uploads.
	aborts sync.WaitGroup
	// stateRefreshes limits the queries by which all renewals together learn the generation.
	stateRefreshes *rate.Limiter
}

// NewStore returns a store whose transfers hold their blobs within memory.
func NewStore(index Index, blobs Blobs, keys Keys, memory *Memory) *Store {
	return &Store{
		index: index, blobs: blobs, keys: keys, memory: memory, hasher: md5lanes.NewHasher(),
		stateRefreshes: rate.NewLimiter(rate.Every(renewalPollInterval/2), 1),
	}
}

// Close waits for the commits that outlive their requests.
func (s *Store) Close() { s.aborts.Wait() }
