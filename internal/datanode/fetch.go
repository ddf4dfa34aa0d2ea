package datanode

import (
	"context"
	"time"

	"photostore/internal/buffer"
	"photostore/internal/model"
	"photostore/internal/reconcile"
	"photostore/internal/rpc"
	"photostore/internal/wire"
)

const (
	// maxConcurrentFetches bounds the disk queue and the memory that peers' backfills take.
	maxConcurrentFetches = 4
	// maxFetchDelay is how long a fetch waits for the budget before the peer is told to go elsewhere.
	maxFetchDelay = 3 * time.Second
	// fetchTimeout ends a fetch from a peer that runs but whose disk hangs.
	fetchTimeout = 30 * time.Second
)

// peers implements reconcile.Peers over the transport.
type peers struct {
	client *rpc.Client
}

func (p peers) FetchAll(ctx context.Context, fetches []reconcile.Fetch, deliver func(reconcile.FetchOutcome)) {
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	outcomes := make(chan reconcile.FetchOutcome, len(fetches))
	for index := range fetches {
		fetch := &fetches[index]
		wire.FetchBlobs.Start(ctx, p.client, fetch.Address, &fetch.Request, nil, func(response *wire.FetchBlobsResponse, payload *buffer.Buffer, err error) {
			outcomes <- reconcile.FetchOutcome{Index: index, Response: response, Payload: payload, Err: err}
		})
	}
	for range fetches {
		deliver(<-outcomes)
	}
}

func (n *node) handleFetch(request *wire.FetchBlobsRequest, payload *buffer.Buffer, responder rpc.Responder[wire.FetchBlobsResponse]) {
	payload.Release()
	go func() {
		response, data, err := n.serveFetch(responder.Context(), request)
		responder.Respond(response, data, err)
		data.Release()
	}()
}

func (n *node) serveFetch(ctx context.Context, request *wire.FetchBlobsRequest) (*wire.FetchBlobsResponse, *buffer.Buffer, error) {
	if err := n.checkDiskID(request.DiskID); err != nil {
		return nil, nil, err
	}
	totalBytes := 0
	for _, ref := range request.Blobs {
		totalBytes += int(ref.Size)
	}
	if len(request.Blobs) > wire.MaxFetchCount || totalBytes > model.MaxBlobSize {
		return nil, nil, model.Errorf(model.CodeInvalidArgument, "a fetch of %d blobs and %d bytes exceeds the limits of %d and %d",
			len(request.Blobs), totalBytes, wire.MaxFetchCount, model.MaxBlobSize)
	}
	if !n.acquireFetchSlot(ctx) {
		return nil, nil, model.Errorf(model.CodeOverloaded, "data node %s has used up its background budget", n.registration.Name)
	}
	defer func() { <-n.fetchSlots }()

	start := time.Now()
	response := &wire.FetchBlobsResponse{Results: make([]wire.FetchResult, len(request.Blobs))}
	data, offset := buffer.Get(totalBytes), 0
	for index, ref := range request.Blobs {
		result := &response.Results[index]
		_, err := n.findBlob(ref.ID, ref.CRC)
		if err == nil {
			err = n.store.Get(ref.ID, 0, data.Bytes[offset:][:ref.Size])
		}
		if result.Code = model.CodeOf(err); err == nil {
			// Intact bytes are worth copying even if the name beside them is damaged.
			result.Bucket, result.Key, _ = n.store.GetName(ref.ID)
			offset += int(ref.Size)
		}
	}
	data.Bytes = data.Bytes[:offset]
	n.budget.ChargeServing(start, time.Now(), int64(offset))
	n.metrics.servedBackfillBytes.Add(float64(offset))
	return response, data, nil
}

// acquireFetchSlot waits for a slot and for the budget, and reports whether it got both in time.
func (n *node) acquireFetchSlot(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, maxFetchDelay)
	defer cancel()
	select {
	case n.fetchSlots <- struct{}{}:
	case <-ctx.Done():
		return false
	}
	select {
	case <-time.After(n.budget.GetServingDelay(time.Now())):
		return true
	case <-ctx.Done():
		<-n.fetchSlots
		return false
	}
}
