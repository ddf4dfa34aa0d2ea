package metaclient

import (
	"context"
	"fmt"
	"time"

	"photostore/internal/base/buffer"
	"photostore/internal/base/hedge"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/wire"
)

// stripeBatcher looks up the stripes of blobs. A result has an element for each blob of its batch.
type stripeBatcher = batcher[model.BlobID, []*model.Stripe]

// FindStripe returns the stripe in which a blob lives, or nil if it has replicas or does not exist. The answer is
// linearizable. It needs model.Format6.
func (c *Client) FindStripe(ctx context.Context, blob model.BlobID) (*model.Stripe, error) {
	return lookUpStripe(ctx, &c.stripeLookups, blob)
}

// FindLikelyStripe is FindStripe from the view of one member, which may be stale. It continues through an election.
func (c *Client) FindLikelyStripe(ctx context.Context, blob model.BlobID) (*model.Stripe, error) {
	return lookUpStripe(ctx, &c.staleStripeLookups, blob)
}

func lookUpStripe(ctx context.Context, lookups *stripeBatcher, blob model.BlobID) (*model.Stripe, error) {
	stripes, index, err := lookups.submit(ctx, blob)
	if err != nil {
		return nil, err
	}
	if index >= len(stripes) {
		return nil, fmt.Errorf("the answer has %d stripes, expected at least %d", len(stripes), index+1)
	}
	return stripes[index], nil
}

func (c *Client) startStripeLookups(ctx context.Context) {
	c.stripeLookups.send, c.staleStripeLookups.send = c.sendStripeLookups, c.sendStaleStripeLookups
	for _, lookups := range []*stripeBatcher{&c.stripeLookups, &c.staleStripeLookups} {
		lookups.pipeline, lookups.maxItemCount = newPipeline(lookupOverlapDelay, maxBatchesInFlight), maxLookupsPerBatch
		lookups.timeout = c.getTimeout()
		c.workers.Go(func() { lookups.run(ctx) })
	}
}

func (c *Client) sendStripeLookups(ctx context.Context, blobs []model.BlobID) ([]*model.Stripe, error) {
	result, _, err := c.Query(ctx, indexquery.Query{Stripes: blobs})
	return result.Stripes, err
}

func (c *Client) sendStaleStripeLookups(ctx context.Context, blobs []model.BlobID) ([]*model.Stripe, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	plan := &staleLookup{ctx: ctx, client: c, request: wire.LocateBlobsRequest{Blobs: blobs}}
	winner, err := c.staleLookupRunner.Run(ctx, plan)
	if err != nil {
		return nil, model.Errorf(model.CodeUnavailable, "no metadata node returned the stripes: %w", err)
	}
	return winner.response.Stripes, nil
}

type staleLookupOutcome struct {
	response *wire.LocateBlobsResponse
	err      error
}

// staleLookup is the hedge.Plan of a wire.MethodLocateBlobs call. It asks each member at most once.
type staleLookup struct {
	ctx          context.Context
	client       *Client
	request      wire.LocateBlobsRequest
	asked        []string
	pendingCount int
	lastErr      error
}

func (l *staleLookup) StartAttempts(reporter hedge.Reporter[staleLookupOutcome], _ bool) (time.Duration, error) {
	address, latency := l.client.router.drawReader(l.asked)
	switch {
	case address == "" && l.pendingCount == 0:
		return 0, fmt.Errorf("%d members failed: %w", len(l.asked), l.lastErr)
	case address == "":
		return maxHedgeDelay, nil
	}
	l.asked, l.pendingCount = append(l.asked, address), l.pendingCount+1
	startTime := time.Now()
	wire.MethodLocateBlobs.Start(l.ctx, l.client.transport, address, &l.request, nil,
		func(response *wire.LocateBlobsResponse, _ *buffer.Buffer, err error) {
			// A success is not recorded, because the router compares reads that wait for the leader.
			if latency := time.Since(startTime); err != nil && latency >= minLookupHedgeDelay {
				l.client.router.recordLatency(address, hedgeFactor*latency)
			}
			reporter.Report(staleLookupOutcome{response, err})
		})
	return min(max(hedgeFactor*latency, minLookupHedgeDelay), maxHedgeDelay), nil
}

func (l *staleLookup) AcceptOutcome(outcome staleLookupOutcome) bool {
	l.pendingCount, l.lastErr = l.pendingCount-1, outcome.err
	return outcome.err == nil
}
