package logclient

import (
	"context"
	"math/rand/v2"
	"strings"
	"sync"
	"time"

	"photostore/internal/base/wait"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/recoverylog"
	"photostore/internal/cluster/rpc"
	"photostore/internal/meta/commit"
)

// Finder runs a commit.Search outside a metadata group. Both methods run until they succeed or ctx ends. The error
// then names the silent log nodes, or has model.CodeNotFound if no node has reported a frame.
type Finder struct {
	Transport *rpc.Client
	Cluster   model.ClusterID
	// ListAddresses and ListKeys are those of commit.SearchConfig. They are called repeatedly, and must not block.
	// Only SealEnd needs the keys.
	ListAddresses func() []string
	ListKeys      func() []model.DataKey
	// Newest, unless nil, is a frame that some node has reported. Its log nodes must answer too, because the log may
	// have left those of an earlier frame without telling them.
	Newest *recoverylog.FrameHeader
}

// ReadEnd returns the last frame of the recovery log, which a running group may still extend. It changes nothing.
func (f Finder) ReadEnd(ctx context.Context) (*recoverylog.FrameHeader, error) {
	return f.runSearch(ctx, commit.PhaseFound)
}

// SealEnd begins a new epoch, and returns the last frame once it is stored under that. If ctx ends for lack
// of a write quorum, it returns that frame too. The restored group then stores it, as after any cold start.
func (f Finder) SealEnd(ctx context.Context) (*recoverylog.FrameHeader, error) {
	return f.runSearch(ctx, commit.PhaseDone)
}

// ListLaterSets implements commit.SearchConfig.ListLaterSets.
func (f Finder) ListLaterSets(end *recoverylog.FrameHeader) []recoverylog.NodeSet {
	if !f.Newest.Outranks(end) {
		return nil
	}
	return []recoverylog.NodeSet{f.Newest.Nodes}
}

func (f Finder) runSearch(ctx context.Context, finalPhase commit.Phase) (*recoverylog.FrameHeader, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var mutex sync.Mutex
	network := NewNetwork(ctx, f.Transport)
	search := commit.NewSearch(commit.SearchConfig{
		Cluster: f.Cluster, ListAddresses: f.ListAddresses, ListKeys: f.ListKeys, ReadClock: time.Now,
		Random: rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())), ListLaterSets: f.ListLaterSets,
		Network: func(call commit.Call) {
			network(commit.Call{Address: call.Address, Request: call.Request, Done: func(response any, err error) {
				mutex.Lock()
				defer mutex.Unlock()
				if ctx.Err() == nil {
					call.Done(response, err)
				}
			}})
		},
	})
	mutex.Lock()
	defer mutex.Unlock()
	for search.GetPhase() != finalPhase {
		if ctx.Err() != nil && search.GetPhase() == commit.PhaseStoring {
			break
		} else if ctx.Err() != nil {
			return nil, describeFailure(ctx, search)
		} else if search.GetPhase() == commit.PhaseFound {
			search.Seal()
		}
		search.Advance()
		mutex.Unlock()
		_ = wait.Sleep(ctx, commit.TickInterval) // The next iteration reports the end of ctx.
		mutex.Lock()
	}
	end := *search.GetEnd()
	end.Epoch = max(end.Epoch, search.GetEpoch())
	return &end, nil
}

func describeFailure(ctx context.Context, search *commit.Search) error {
	if search.GetEnd() == nil {
		return model.Errorf(model.CodeNotFound,
			"no data node has reported a recovery log, which begins only with format 5: %w", ctx.Err())
	}
	return model.Errorf(model.CodeUnavailable, "the end of the recovery log may be on silent log nodes (%s): %w",
		strings.Join(search.ListSilentNodes(), ", "), ctx.Err())
}
