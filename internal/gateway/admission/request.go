package admission

import (
	"context"
	"sync"
)

// The names of the queues that belong to no access key. No access key ID contains a parenthesis.
const (
	// Anonymous is for requests without a signature.
	Anonymous = "(anonymous)"
	// Unverified is for requests that name an access key and are not known to be signed with it.
	Unverified = "(unverified)"
	// inProgress is for transfers that must not be refused halfway.
	inProgress = "(in progress)"
)

// Request is the admission state of the current request on one connection.
type Request struct {
	// Name is an access key ID whose signature has been verified, Anonymous or Unverified. It is
	// empty until that is known.
	Name string
	// ComputeName is called if the request must wait while Name is empty.
	ComputeName func() string
	Slot        Slot
	charge      charge
	// allowance is nil unless the request counts against limits. countedBytes have been charged to it.
	allowance    *allowance
	countedBytes int64
	isLimited    bool
}

func (r *Request) getName() string {
	if r.Name == "" {
		r.Name = r.ComputeName()
	}
	return r.Name
}

type (
	requestKey    struct{}
	inProgressKey struct{}
)

// WithRequest returns the context of request.
func WithRequest(ctx context.Context, request *Request) context.Context {
	return context.WithValue(ctx, requestKey{}, request)
}

// WithTransferInProgress returns a context for the later steps of a transfer that has been admitted.
// A gate refuses them only when the context ends, because a refusal would waste the earlier steps.
func WithTransferInProgress(ctx context.Context) context.Context {
	return context.WithValue(ctx, inProgressKey{}, true)
}

// IsTransferInProgress reports whether ctx derives from WithTransferInProgress.
func IsTransferInProgress(ctx context.Context) bool { return ctx.Value(inProgressKey{}) != nil }

func getRequest(ctx context.Context) *Request {
	request, _ := ctx.Value(requestKey{}).(*Request)
	return request
}

// RecordName sets the Request.Name of ctx.
func RecordName(ctx context.Context, name string) {
	if request := getRequest(ctx); request != nil {
		request.Name = name
	}
}

func getQueueName(ctx context.Context) string {
	request := getRequest(ctx)
	switch {
	case IsTransferInProgress(ctx):
		return inProgress
	case request == nil:
		return Anonymous
	}
	return request.getName()
}

// GetSlot returns the slot of the request of ctx, or an empty one if ctx has no request.
func GetSlot(ctx context.Context) *Slot {
	if request := getRequest(ctx); request != nil {
		return &request.Slot
	}
	return &Slot{}
}

// Slot is a request's permit to use the CPU. The request does not hold it while it waits for its client
// or for a data node. The zero value is empty. It is safe for concurrent use.
type Slot struct {
	mutex           sync.Mutex
	permit          Permit
	waitCount       int
	endsAtFirstWait bool
}

// SetPermit releases the previous permit, and takes ownership of the new one. endsAtFirstWait is for a
// request that only has its response left to send after a wait.
func (s *Slot) SetPermit(permit Permit, endsAtFirstWait bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.permit.Release()
	s.permit, s.endsAtFirstWait = permit, endsAtFirstWait
}

// BeginWait returns the permit until every BeginWait has had its EndWait.
func (s *Slot) BeginWait() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.waitCount++
	s.permit.Release()
}

// EndWait takes the permit again without waiting, even beyond its gate's capacity. A request in progress
// thus precedes all new ones.
func (s *Slot) EndWait() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.waitCount--; s.waitCount == 0 && !s.endsAtFirstWait {
		s.permit.restoreUnits()
	}
}
