package admission

import (
	"context"
	"sync"
	"time"
)

// Costs approximate the CPU time of all nodes. Their unit is that of one downloaded byte.
const (
	// RequestCost is that of a lookup and a small answer.
	RequestCost = 64 << 10
	// UploadedByteCost covers the digests and the replicas.
	UploadedByteCost = 4
	// ListedRowCost and DeletedKeyCost are for each entry of a listing and of DeleteObjects.
	ListedRowCost  = 2 << 10
	DeletedKeyCost = 16 << 10

	// The latency limits are those of the main job. They grow in proportion for a request above maxOrdinaryCost.
	readLatencyLimit  = 50 * time.Millisecond
	writeLatencyLimit = 250 * time.Millisecond
	maxOrdinaryCost   = 8 << 20
)

// charge is a request's part of its access key's window.
type charge struct {
	// shares is nil outside Request.Begin and Request.End.
	shares  *Shares
	isWrite bool
	// window is nil until a step has been admitted.
	window    *window
	totalCost int64
	isRefused bool
	// ownWait is the time for which the request has waited behind those of its own access key.
	ownWait time.Duration

	// mutex guards permit.
	mutex  sync.Mutex
	permit Permit
}

// Begin starts the connection's next request.
func (r *Request) Begin(shares *Shares, isWrite bool) {
	r.Name, r.isLimited, r.charge.shares, r.charge.isWrite = "", false, shares, isWrite
	r.charge.window, r.charge.totalCost, r.charge.ownWait, r.charge.isRefused = nil, 0, 0, false
}

// End releases what the request holds. storeTime is its duration without the waits for its client.
func (r *Request) End(startedAt time.Time, storeTime time.Duration) {
	r.Slot.SetPermit(Permit{}, true)
	r.ReleaseCost()
	charged := &r.charge
	if charged.window != nil && !charged.isRefused && r.Name != Unverified {
		limit := readLatencyLimit
		if charged.isWrite {
			limit = writeLatencyLimit
		}
		scaledLimit := float64(limit) * max(1, float64(charged.totalCost)/maxOrdinaryCost)
		charged.window.recordLatency(startedAt.Add(charged.ownWait), float64(storeTime-charged.ownWait)/scaledLimit)
	}
	charged.shares, charged.window = nil, nil
}

// HasExceededShare reports whether the last request was refused for the cost or a limit of its access key.
func (r *Request) HasExceededShare() bool { return r.charge.isRefused }

// ReleaseCost ends the charge for the current step. Any goroutine may call it, as for a client that is slow.
func (r *Request) ReleaseCost() {
	r.charge.mutex.Lock()
	defer r.charge.mutex.Unlock()
	r.charge.permit.Release()
}

// ChargeCost ends the previous step of the request of ctx, and waits until its access key's window has room for the
// next. It is called on the request's goroutine, and fails with model.CodeOverloaded.
func ChargeCost(ctx context.Context, cost int64) error {
	request := getRequest(ctx)
	if request == nil || request.charge.shares == nil {
		return nil
	}
	request.ReleaseCost()
	charged := &request.charge
	keyWindow := charged.shares.getWindow(request.getName(), charged.isWrite)
	permit, err := request.acquireBehindOwnKey(ctx, keyWindow.gate, cost)
	if err != nil {
		return err
	}
	keyWindow.chargedCost.Add(cost)
	charged.window, charged.totalCost = keyWindow, charged.totalCost+cost
	charged.mutex.Lock()
	defer charged.mutex.Unlock()
	charged.permit = permit
	return nil
}

// AcquireAndCharge takes cost units of gate, and then calls ChargeCost. The caller releases the permit, which is
// empty after an error.
func AcquireAndCharge(ctx context.Context, gate *Gate, cost int64) (Permit, error) {
	request := getRequest(ctx)
	if request == nil {
		return gate.Acquire(ctx, cost)
	}
	request.ReleaseCost()
	permit, err := request.acquireBehindOwnKey(ctx, gate, cost)
	if err == nil {
		err = ChargeCost(ctx, cost)
	}
	if err != nil {
		permit.Release()
	}
	return permit, err
}

func (r *Request) acquireBehindOwnKey(ctx context.Context, gate *Gate, cost int64) (Permit, error) {
	if permit, isAcquired := gate.TryAcquire(cost); isAcquired {
		return permit, nil
	}
	startedAt := time.Now()
	permit, err := gate.waitInQueue(ctx, cost)
	r.charge.ownWait, r.charge.isRefused = r.charge.ownWait+time.Since(startedAt), err != nil
	return permit, err
}
