package bench

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net/http"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
)

// The untimed phases keep a bounded volume in flight, and retry, so that a store that sheds load
// or is still recovering does not fail them. They never retry a wrong answer.
const (
	maxUntimedConcurrency = 256
	maxUntimedBytes       = 64 << 20
	untimedRetries        = 8
	untimedRetryDelay     = 25 * time.Millisecond
)

// Generator sends a workload to a target and remembers what was acknowledged, across runs.
type Generator struct {
	workload    *parsedWorkload
	client      *client
	keySelector *keySelector

	successCount atomic.Int64
}

// NewGenerator validates its arguments. It sends nothing.
func NewGenerator(target Target, workload Workload) (*Generator, error) {
	parsed, err := parseWorkload(workload)
	if err != nil {
		return nil, err
	}
	largestObjectSize := int64(0)
	for _, sizes := range parsed.sizeRanges.values {
		largestObjectSize = max(largestObjectSize, sizes.maximum)
	}
	s3Client, err := newClient(&target, largestObjectSize)
	if err != nil {
		return nil, err
	}
	return &Generator{workload: parsed, client: s3Client, keySelector: newKeySelector(parsed)}, nil
}

// GetSuccessCount returns the number of timed requests that have succeeded, in all runs so far.
func (g *Generator) GetSuccessCount() int64 { return g.successCount.Load() }

// Close closes the idle connections.
func (g *Generator) Close() { g.client.closeConnections() }

// Shard selects the preloaded objects whose index is Index modulo Count.
type Shard struct{ Index, Count int }

// countObjects returns how many of totalCount objects belong to the shard.
func (s Shard) countObjects(totalCount int) (int, error) {
	if s.Index < 0 || s.Index >= s.Count {
		return 0, fmt.Errorf("shard index %d must be at least 0 and below the shard count %d", s.Index, s.Count)
	}
	return (totalCount - s.Index + s.Count - 1) / s.Count, nil
}

func (s Shard) getObjectIndex(position int) int { return s.Index + position*s.Count }

// Preload creates the bucket if it is missing, and writes one shard of the preloaded objects.
func (g *Generator) Preload(ctx context.Context, shard Shard) error {
	count, err := shard.countObjects(g.keySelector.preloadedCount)
	if err != nil {
		return err
	}
	if err := retryRequest(ctx, g.createBucket); err != nil {
		return err
	}
	return g.runUntimed(ctx, count, func(position int) error {
		return g.sendRequest(&request{
			method: http.MethodPut, object: g.keySelector.preloaded.getObject(shard.getObjectIndex(position)),
		})
	})
}

func (g *Generator) createBucket() error {
	err := g.sendRequest(&request{method: http.MethodHead})
	if hasStatus(err, http.StatusNotFound) || hasStatus(err, http.StatusForbidden) {
		// After 403 the PUT fails too, but with a document that names the cause.
		err = g.sendRequest(&request{method: http.MethodPut})
	}
	if hasStatus(err, http.StatusConflict) {
		return nil
	}
	return err
}

// CheckPreloaded returns an error unless the last preloaded object exists.
func (g *Generator) CheckPreloaded(ctx context.Context) error {
	call := newDownload(g.keySelector.preloaded.getObject(g.keySelector.preloadedCount - 1))
	if err := retryRequest(ctx, func() error { return g.sendRequest(&call) }); err != nil {
		return fmt.Errorf("read an object preloaded with seed %d, %d photos and sizes %q: %w",
			g.workload.Seed, g.workload.Photos, g.workload.Sizes, err)
	}
	return nil
}

// prepareDeletes uploads objects until count are deletable.
func (g *Generator) prepareDeletes(ctx context.Context, count int) error {
	return g.runUntimed(ctx, count-g.keySelector.countDeletable(), func(int) error {
		_, err := g.uploadObject(math.MaxInt)
		return err
	})
}

// getUntimedConcurrency returns a number of requests in flight that suits the object sizes.
func (g *Generator) getUntimedConcurrency() int {
	meanSize := 1.0
	for index, sizes := range g.workload.sizeRanges.values {
		meanSize += g.workload.sizeRanges.shares[index] * float64(sizes.minimum+sizes.maximum) / 2
	}
	return min(1+int(maxUntimedBytes/meanSize), maxUntimedConcurrency, g.client.target.Connections)
}

// runUntimed calls send for each index below count, concurrently, until one fails.
func (g *Generator) runUntimed(ctx context.Context, count int, send func(index int) error) error {
	group, ctx := errgroup.WithContext(ctx)
	var startedCount atomic.Int64
	for range min(g.getUntimedConcurrency(), count) {
		group.Go(func() error {
			for {
				index := int(startedCount.Add(1) - 1)
				if index >= count {
					return nil
				}
				if err := retryRequest(ctx, func() error { return send(index) }); err != nil {
					return err
				}
			}
		})
	}
	return group.Wait()
}

func retryRequest(ctx context.Context, send func() error) error {
	for retry := 0; ctx.Err() == nil; retry++ {
		err := send()
		if err == nil || retry == untimedRetries || !isRetryable(err) {
			return err
		}
		sleepUntil(ctx, time.Now().Add(untimedRetryDelay<<retry))
	}
	return ctx.Err()
}

// isRetryable reports whether err is a transport error or a status of 500 or above.
func isRetryable(err error) bool {
	if failure, ok := errors.AsType[*statusError](err); ok {
		return failure.status >= http.StatusInternalServerError
	}
	return !errors.Is(err, errWrongAnswer)
}

func sleepUntil(ctx context.Context, deadline time.Time) {
	if delay := time.Until(deadline); delay > 0 {
		select {
		case <-time.After(delay):
		case <-ctx.Done():
		}
	}
}
