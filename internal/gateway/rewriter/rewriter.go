// Package rewriter gives the copies that the metadata leader names their own blobs. The blobs that they have shared
// are then deleted, and with them the key and the attributes of their source. See indexquery.StaleLabels.
package rewriter

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"photostore/internal/base/wait"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/metaclient"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/wire"
	"photostore/internal/gateway/objects"
)

// concurrency keeps a gateway's rewrites to about four disks at a time.
const concurrency = 4

type rewriter struct {
	index    *metaclient.Client
	store    *objects.Store
	logger   *slog.Logger
	errorLog rate.Sometimes
	claimant uint64

	mutex sync.Mutex
	// failed has the versions that the leader has not been told of.
	failed []model.VersionID
}

// Run returns when ctx ends. It sends nothing while the state of index has no stale label.
func Run(ctx context.Context, index *metaclient.Client, store *objects.Store, logger *slog.Logger) {
	r := &rewriter{
		index: index, store: store, logger: logger, claimant: rand.Uint64(),
		errorLog: rate.Sometimes{Interval: time.Minute},
	}
	wait.RunSteps(ctx, nil, func() time.Duration {
		if !index.GetState().HasStaleLabels {
			return wire.CopyClaimInterval
		}
		request := &wire.ClaimCopiesRequest{Claimant: r.claimant, Failed: r.failed}
		claim, err := metaclient.CallLeader(ctx, index, wire.MethodClaimCopies, request)
		if err != nil {
			return wire.CopyClaimInterval // The heartbeat logs that there is no leader.
		}
		if r.failed = nil; len(claim.Copies) == 0 {
			return wire.CopyClaimInterval
		}
		return r.executeClaim(ctx, claim)
	})
}

// executeClaim returns the delay that keeps the bytes written within claim.BytesPerSecond.
func (r *rewriter) executeClaim(ctx context.Context, claim *wire.CopyClaim) time.Duration {
	renewal := &wire.ClaimCopiesRequest{Claimant: r.claimant}
	for _, stale := range claim.Copies {
		renewal.Renewed = append(renewal.Renewed, stale.Version)
	}
	renewalCtx, stopRenewals := context.WithCancel(ctx)
	var renewals sync.WaitGroup
	defer renewals.Wait()
	defer stopRenewals()
	renewals.Go(func() {
		for wait.Sleep(renewalCtx, wire.CopyClaimInterval) == nil {
			// Without its renewal the claim may be given twice, which only wastes work.
			_, _ = metaclient.CallLeader(renewalCtx, r.index, wire.MethodClaimCopies, renewal)
		}
	})

	start := time.Now()
	var totalSize atomic.Int64
	var workers errgroup.Group
	workers.SetLimit(concurrency)
	for _, stale := range claim.Copies {
		workers.Go(func() error {
			size, err := r.rewriteCopy(ctx, stale)
			totalSize.Add(size)
			r.recordResult(ctx, stale, err)
			return nil
		})
	}
	_ = workers.Wait() // No worker returns an error.
	if len(r.failed) > 0 && totalSize.Load() == 0 {
		return wire.CopyClaimInterval
	} else if claim.BytesPerSecond == 0 {
		return 0
	}
	seconds := float64(totalSize.Load()) / float64(claim.BytesPerSecond)
	return max(0, time.Duration(seconds*float64(time.Second))-time.Since(start))
}

// rewriteCopy returns the size of the version if it has new blobs, and otherwise zero.
func (r *rewriter) rewriteCopy(ctx context.Context, stale indexquery.StaleCopy) (size int64, _ error) {
	resolved, _, err := r.index.Query(ctx, indexquery.Query{Resolve: &indexquery.ResolveQuery{
		Bucket: stale.Bucket, Key: stale.Key, Version: stale.Version, IncludeConfig: true,
	}})
	if err != nil || resolved.Object == nil {
		return 0, err
	}
	content, err := r.store.OpenCopySource(ctx, resolved.Object, 0, resolved.Object.Size)
	if err != nil {
		return 0, err
	}
	defer content.Close()
	if err := r.store.ReplaceBlobs(ctx, resolved.Bucket, resolved.Object, content); err != nil {
		return 0, err
	}
	return resolved.Object.Size, nil
}

func (r *rewriter) recordResult(ctx context.Context, stale indexquery.StaleCopy, err error) {
	// The version may have been removed or rewritten since the claim.
	code := model.CodeOf(err)
	if err == nil || ctx.Err() != nil || code == model.CodePreconditionFailed || code == model.CodeNoSuchBucket {
		return
	}
	r.errorLog.Do(func() {
		// The key is left out, because the proof of erasure does not cover logs.
		r.logger.Warn("rewrite of a copy failed", "bucket", stale.Bucket, "version", stale.Version, "error", err)
	})
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.failed = append(r.failed, stale.Version)
}
