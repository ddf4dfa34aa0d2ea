package datanode

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"photostore/internal/base/buffer"
	"photostore/internal/base/wait"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/rpc"
	"photostore/internal/cluster/wire"
	"photostore/internal/data/reconcile"
)

const (
	// maxConcurrentFetches bounds the fetches whose reads alternate on the disk.
	maxConcurrentFetches = 4
	// These bound the fetches that this node has in flight, and so the queue in front of its link.
	maxRequestedBytes = 16 << 20
	maxRequestedCount = 512
	// maxFetchDelay is how long a fetch waits for a slot and for the operator's cap, and how long it
	// then reads, before the peer is told to go elsewhere.
	maxFetchDelay = 3 * time.Second
	// fetchTimeout ends a fetch from a peer that runs but whose disk hangs.
	fetchTimeout = 30 * time.Second
	// A source whose fetches take longer than livenessInterval is pinged, and given up if it does not
	// answer within livenessTimeout. A source that only waits for its cap or its disk answers.
	livenessInterval = 200 * time.Millisecond
	livenessTimeout  = 500 * time.Millisecond
)

var errUnresponsiveSource = model.Errorf(model.CodeUnavailable, "the node has sent nothing for %s", livenessTimeout)

// peers implements reconcile.Peers over the transport.
type peers struct {
	client *rpc.Client
	keys   *keySynchronizer
}

func (p peers) FetchAll(ctx context.Context, startFetch func() *reconcile.Fetch, deliver func(reconcile.FetchOutcome)) {
	ctx, watcher := p.startWatcher(ctx)
	defer watcher.stop()
	outcomes := make(chan reconcile.FetchOutcome, maxRequestedCount)
	sendFetch := func(fetch *reconcile.Fetch) {
		wire.MethodFetchBlobs.Start(watcher.getContext(fetch.Address), p.client, fetch.Address, &fetch.Request, nil,
			func(response *wire.FetchBlobsResponse, payload *buffer.Buffer, err error) {
				outcomes <- reconcile.FetchOutcome{Fetch: fetch, Response: response, Payload: payload, Err: err}
			})
	}
	for requestedCount, requestedBytes := 0, 0; ; {
		for requestedCount < maxRequestedCount && requestedBytes < maxRequestedBytes {
			fetch := startFetch()
			if fetch == nil {
				break
			}
			requestedCount, requestedBytes = requestedCount+1, requestedBytes+fetch.Request.SumBlobSizes()
			sendFetch(fetch)
		}
		if requestedCount == 0 {
			return
		}
		outcome := <-outcomes
		requestedCount, requestedBytes = requestedCount-1, requestedBytes-outcome.Fetch.Request.SumBlobSizes()
		if errors.Is(outcome.Err, context.Canceled) {
			outcome.Err = cmp.Or(context.Cause(watcher.getContext(outcome.Fetch.Address)), outcome.Err)
		}
		if outcome.Err != nil && model.CodeOf(outcome.Err) != model.CodeOverloaded {
			p.client.CheckRoute(outcome.Fetch.Address)
		}
		deliver(p.storeDataKeys(ctx, outcome))
	}
}

// peerWatcher ends the calls of one step to a peer that stops answering. One goroutine uses it.
type peerWatcher struct {
	// getContext returns the context for the calls to an address.
	getContext func(address string) context.Context
	stop       func()
}

// startWatcher also returns the context of the whole step, which ends after fetchTimeout.
func (p peers) startWatcher(ctx context.Context) (context.Context, peerWatcher) {
	var watchers sync.WaitGroup
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
	contexts := map[string]context.Context{}
	getContext := func(address string) context.Context {
		if contexts[address] == nil {
			peerContext, cancelPeer := context.WithCancelCause(ctx)
			contexts[address] = peerContext
			watchers.Go(func() {
				p.waitWhileResponsive(ctx, address)
				cancelPeer(errUnresponsiveSource)
			})
		}
		return contexts[address]
	}
	return ctx, peerWatcher{getContext: getContext, stop: func() {
		cancel()
		watchers.Wait()
	}}
}

// waitWhileResponsive returns when ctx ends or the peer fails to answer a ping. The transport would
// take about 6 s to notice a frozen peer, and the reconcile loop waits for every fetch of a step.
func (p peers) waitWhileResponsive(ctx context.Context, address string) {
	for wait.Sleep(ctx, livenessInterval) == nil {
		if !p.client.IsResponsive(ctx, address, livenessTimeout) {
			return
		}
	}
}

// storeDataKeys fails an outcome unless this disk holds the data keys of its blobs.
func (p peers) storeDataKeys(ctx context.Context, outcome reconcile.FetchOutcome) reconcile.FetchOutcome {
	if outcome.Err != nil {
		return outcome
	}
	for _, descriptor := range outcome.Response.Descriptors {
		if err := p.keys.storeKeyFor(ctx, descriptor); err != nil {
			outcome.Payload.Release()
			return reconcile.FetchOutcome{Fetch: outcome.Fetch, Err: err}
		}
	}
	return outcome
}

// offerCopyToFlash fills the cache before the readers of a moved partition arrive.
func (n *node) offerCopyToFlash(ref model.BlobRef, data []byte) {
	if n.flash != nil {
		content := buffer.Get(len(data))
		defer content.Release()
		copy(content.Bytes, data)
		n.flash.OfferOldBlob(ref, content)
	}
}

func (n *node) handleFetch(
	request *wire.FetchBlobsRequest, payload *buffer.Buffer, responder rpc.Responder[wire.FetchBlobsResponse],
) {
	payload.Release()
	n.handlers.Go(func() {
		if err := n.serveFetch(request, responder); err != nil {
			responder.Respond(nil, nil, err)
		}
	})
}

// serveFetch responds unless it returns an error.
func (n *node) serveFetch(request *wire.FetchBlobsRequest, responder rpc.Responder[wire.FetchBlobsResponse]) error {
	if err := n.checkDiskID(request.DiskID); err != nil {
		return err
	}
	totalBytes, err := request.MeasurePayload()
	if err != nil {
		return err
	}
	if !n.acquireFetchSlot(responder.Context()) {
		return model.Errorf(model.CodeOverloaded, "data node %s is busy with other copies", n.registration.Name)
	}
	defer func() { <-n.fetchSlots }()
	if err := n.memory.reads.Acquire(responder.Context(), int64(totalBytes)); err != nil {
		return err
	}
	defer n.memory.reads.Release(int64(totalBytes))

	start := time.Now()
	ctx, cancel := context.WithTimeout(responder.Context(), maxFetchDelay)
	defer cancel()
	response, data, err := reconcile.ServeFetch(ctx, n.store, request)
	if err != nil {
		return err
	}
	defer data.Release()
	n.fetchRateCap.ChargeBytes(start, int64(data.Len()), n.reconciler.GetSettings().BackgroundBytesPerSecond)
	n.metrics.servedBackfillBytes.Add(float64(data.Len()))
	responder.LowerPriority()
	responder.Respond(response, &rpc.Payload{Buffer: data}, nil)
	return nil
}

// acquireFetchSlot waits for a slot and for the operator's cap, and reports whether it got both in time.
func (n *node) acquireFetchSlot(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, maxFetchDelay)
	defer cancel()
	select {
	case n.fetchSlots <- struct{}{}:
	case <-ctx.Done():
		return false
	}
	readyAt := n.fetchRateCap.GetReadyTime(n.reconciler.GetSettings().BackgroundBytesPerSecond)
	if wait.Sleep(ctx, time.Until(readyAt)) != nil {
		<-n.fetchSlots
		return false
	}
	return true
}
