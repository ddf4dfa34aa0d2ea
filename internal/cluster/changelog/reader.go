// Package changelog follows the committed entries of the metadata group's log.
//
// The group keeps no state for a follower, and never waits for it. A follower stores its own position, and
// starts again from a full copy if it gets ErrTruncated or ErrOtherHistory.
package changelog

import (
	"context"
	"errors"
	"slices"
	"time"

	"photostore/internal/cluster/metaclient"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/wire"
)

// PollInterval is how long a follower waits after a page that is current.
const PollInterval = 100 * time.Millisecond

// The timeout of a call is timeoutFactor times the duration of the previous one, within these bounds. A
// frozen member then costs less than a second, and a slow link still makes progress.
const (
	timeoutFactor  = 4
	minCallTimeout = 400 * time.Millisecond
	maxCallTimeout = 30 * time.Second
)

var (
	// ErrTruncated means that no reachable member still stores the entry after the position.
	ErrTruncated = errors.New("the metadata nodes no longer store the next log entry")
	// ErrOtherHistory means that the log does not contain the position, because the index was restored.
	ErrOtherHistory = errors.New("the index was restored, and its log does not continue the followed one")
)

// NewGroupError is an ErrOtherHistory after which the caller may read on from the same entry in Group.
type NewGroupError struct{ Group uint64 }

func (e NewGroupError) Error() string { return "an exact restore has continued the log in a new group" }

func (e NewGroupError) Unwrap() error { return ErrOtherHistory }

// Page is a run of consecutive entries, which may be empty.
type Page struct {
	Entries []model.LogEntry
	// End is the position after the last entry.
	End model.Witness
	// IsCurrent is set if End covers every change that was acknowledged before the call.
	IsCurrent bool
}

// Reader reads the log from any member. It is not safe for concurrent use.
type Reader struct {
	client *metaclient.Client
	// address is the member that answered the last call.
	address      string
	lastDuration time.Duration
}

// NewReader returns a reader that uses the connections of client.
func NewReader(client *metaclient.Client) *Reader { return &Reader{client: client} }

// FindEnd returns a position up to which every later read of the index reflects the log.
func (r *Reader) FindEnd(ctx context.Context) (model.Witness, error) {
	state, err := r.client.RefreshState(ctx)
	return state.Witness, err
}

// ReadAfter returns about 1 MiB of the entries after position. It does not wait for new entries. The
// caller may repeat it after any error but ErrTruncated and ErrOtherHistory.
func (r *Reader) ReadAfter(ctx context.Context, position model.Witness) (Page, error) {
	failedAddress := r.address
	if r.address != "" {
		if page, err := r.readFromMember(ctx, r.address, position); err == nil {
			return page, nil
		}
	}
	state, err := r.client.RefreshState(ctx)
	if err != nil {
		return Page{}, err
	}
	// Every commit waits for the leader, so the followers come first.
	addresses := slices.Clone(state.Members)
	ranks := map[string]int{state.Leader: 1, failedAddress: 2}
	slices.SortStableFunc(addresses, func(a, b string) int { return ranks[a] - ranks[b] })
	failures := errors.New("no metadata node provided its log")
	for _, address := range addresses {
		page, err := r.readFromMember(ctx, address, position)
		if err == nil || errors.Is(err, ErrOtherHistory) {
			return page, err
		}
		failures = errors.Join(failures, err)
	}
	return Page{}, failures
}

func (r *Reader) readFromMember(ctx context.Context, address string, position model.Witness) (Page, error) {
	ctx, cancel := context.WithTimeout(ctx, min(max(timeoutFactor*r.lastDuration, minCallTimeout), maxCallTimeout))
	defer cancel()
	start := time.Now()
	page, err := wire.MethodReadLog.Call(ctx, r.client.GetTransport(), address, &position)
	r.address, r.lastDuration = "", time.Since(start)
	switch {
	case err != nil:
		return Page{}, err
	case page.ContinuingGroup != 0:
		return Page{}, NewGroupError{Group: page.ContinuingGroup}
	case page.IsOtherHistory:
		return Page{}, ErrOtherHistory
	case page.IsTruncated:
		return Page{}, ErrTruncated
	case len(page.Entries) > 0:
		last := page.Entries[len(page.Entries)-1].ID
		position.Term, position.Index = last.Term, model.LogIndex(last.Index)
	}
	r.address = address
	return Page{Entries: page.Entries, End: position, IsCurrent: page.IsCurrent}, nil
}
