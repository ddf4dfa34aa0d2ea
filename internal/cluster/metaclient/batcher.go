package metaclient

import (
	"context"
	"sync"
	"time"

	"photostore/internal/base/wait"
	"photostore/internal/cluster/model"
)

// pipeline sends one batch at a time while batches return quickly, which makes them as large as
// the load allows and adds no delay to an idle client. When a batch is late or full, the next one
// is sent beside it.
type pipeline struct {
	// overlapDelay is how long a batch is awaited before the next one is sent.
	overlapDelay time.Duration
	// getMinInterval, unless nil, returns the least time from a batch that is not full to the next.
	getMinInterval func() time.Duration
	// slots holds a token for each batch in flight.
	slots chan struct{}
	// pending holds a token when there may be work to take.
	pending chan struct{}
}

func newPipeline(overlapDelay time.Duration, maxInFlight int) pipeline {
	return pipeline{
		overlapDelay: overlapDelay, slots: make(chan struct{}, maxInFlight), pending: make(chan struct{}, 1),
	}
}

func (p pipeline) signalWork() { wait.Notify(p.pending) }

// run dispatches batches until ctx ends. takeBatch returns a function that sends the next batch,
// or nil if there is none, and whether more work was left behind.
func (p pipeline) run(ctx context.Context, takeBatch func() (send func(), hasMore bool)) {
	overlap := time.NewTimer(p.overlapDelay)
	for {
		select {
		case <-p.pending:
		case <-ctx.Done():
			return
		}
		p.slots <- struct{}{}
		send, hasMore := takeBatch()
		if send == nil {
			<-p.slots
			continue
		}
		sent := make(chan struct{})
		go func() {
			send()
			<-p.slots
			close(sent)
		}()
		if hasMore {
			p.signalWork()
			continue
		}
		overlap.Reset(p.overlapDelay)
		if p.getMinInterval != nil {
			time.Sleep(p.getMinInterval())
		}
		select {
		case <-sent:
		case <-overlap.C:
		}
	}
}

// maxQueuedBatches bounds the batches that wait for a slot (invariant I9).
const maxQueuedBatches = 256

func newLookupOverloadError() error {
	return model.Errorf(model.CodeOverloaded,
		"%d batches of lookups are waiting for the metadata nodes", maxQueuedBatches)
}

// batcher merges concurrent reads. A read only joins a batch that has not been sent yet, so its
// answer is never older than its arrival. Equal items in a batch are sent once.
type batcher[Item comparable, Result any] struct {
	pipeline     pipeline
	maxItemCount int
	timeout      time.Duration
	send         func(ctx context.Context, items []Item) (Result, error)

	mutex sync.Mutex
	queue []*readBatch[Item, Result]
}

type readBatch[Item comparable, Result any] struct {
	items    []Item
	indexes  map[Item]int
	deadline time.Time
	// result and err are set before done is closed.
	done   chan struct{}
	result Result
	err    error
}

// submit returns the result of the batch that item joined, and the item's index in that batch.
func (b *batcher[Item, Result]) submit(ctx context.Context, item Item) (result Result, index int, err error) {
	batch, index := b.enqueue(item)
	if batch == nil {
		return result, 0, newLookupOverloadError()
	}
	select {
	case <-batch.done:
		return batch.result, index, batch.err
	case <-ctx.Done():
		return result, 0, model.Errorf(model.CodeUnavailable, "metadata lookup abandoned: %w", context.Cause(ctx))
	}
}

func (b *batcher[Item, Result]) enqueue(item Item) (*readBatch[Item, Result], int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if len(b.queue) == 0 || len(b.queue[len(b.queue)-1].items) == b.maxItemCount {
		if len(b.queue) == maxQueuedBatches {
			return nil, 0
		}
		b.queue = append(b.queue, &readBatch[Item, Result]{
			indexes: map[Item]int{}, deadline: time.Now().Add(b.timeout), done: make(chan struct{}),
		})
		b.pipeline.signalWork()
	}
	batch := b.queue[len(b.queue)-1]
	index, isDuplicate := batch.indexes[item]
	if !isDuplicate {
		index = len(batch.items)
		batch.indexes[item] = index
		batch.items = append(batch.items, item)
	}
	return batch, index
}

func (b *batcher[Item, Result]) run(ctx context.Context) {
	b.pipeline.run(ctx, func() (func(), bool) {
		b.mutex.Lock()
		defer b.mutex.Unlock()
		if len(b.queue) == 0 {
			return nil, false
		}
		batch := b.queue[0]
		b.queue[0] = nil
		b.queue = b.queue[1:]
		return func() {
			sendCtx, cancel := context.WithDeadline(ctx, batch.deadline)
			defer cancel()
			batch.result, batch.err = b.send(sendCtx, batch.items)
			close(batch.done)
		}, len(b.queue) > 0
	})
}
