package metaclient

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"photostore/internal/base/wait"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/wire"
)

// seedProbeTimeout bounds the wait for an entry of Config.Addresses that is not a member of the group that answered.
const seedProbeTimeout = time.Second

// checkFirstState returns an error if an entry of Config.Addresses belongs to another group than state. Clusters
// can share a secret, so nothing else says which one was meant. A probe needs no leader.
func (c *Client) checkFirstState(state *indexquery.State) error {
	_, err := c.probeSeeds(context.Background(), state)
	// A concurrent read may have set the cluster meanwhile.
	known := indexquery.State{Cluster: c.GetState().Cluster}
	return cmp.Or(err, checkSuccession(&known, state))
}

// groupConflict is the reason why a client uses a group no longer.
type groupConflict struct {
	cluster model.ClusterID
	lineage model.Lineage
	err     error
}

// checkGroupConflict returns an error if watchSeeds has rejected the group of state.
func (c *Core) checkGroupConflict(state *indexquery.State) error {
	conflict := c.groupConflict.Load()
	if conflict != nil && conflict.cluster == state.Cluster && conflict.lineage == state.Lineage {
		return conflict.err
	}
	return nil
}

// watchSeeds repeats the probes of checkFirstState until most entries of Config.Addresses belong to the client's
// group. Until then, the silent ones may be the members of the cluster that was meant.
func (c *Client) watchSeeds(ctx context.Context) {
	for wait.Sleep(ctx, probeInterval) == nil {
		state := c.state.Load()
		if state.Cluster == 0 {
			continue
		}
		undecidedCount, err := c.probeSeeds(ctx, state)
		if err != nil {
			c.groupConflict.Store(&groupConflict{state.Cluster, state.Lineage, err})
		}
		if err != nil || 2*undecidedCount < len(c.router.seeds) {
			return
		}
	}
}

// probeSeeds returns the number of entries of Config.Addresses that are silent or empty, and no members of the
// group of state. It fails if one belongs to another group.
func (c *Client) probeSeeds(ctx context.Context, state *indexquery.State) (undecidedCount int, _ error) {
	seeds := slices.DeleteFunc(slices.Clone(c.router.seeds),
		func(seed string) bool { return slices.Contains(state.Members, seed) })
	ctx, cancel := context.WithTimeout(ctx, seedProbeTimeout)
	defer cancel()
	var probes sync.WaitGroup
	var undecided atomic.Int64
	conflicts := make([]error, len(seeds))
	for index, seed := range seeds {
		probes.Go(func() {
			report, err := wire.MethodRaftProbe.Call(ctx, c.transport, seed, &wire.MemberReport{})
			if err != nil || report.Group == 0 {
				undecided.Add(1)
			} else if report.Group != state.Witness.Group {
				conflicts[index] = model.Errorf(model.CodeWrongCluster,
					"--meta names two metadata groups: %s does not belong to that of %v; remove the wrong entries",
					seed, state.Members)
			}
		})
	}
	probes.Wait()
	return int(undecided.Load()), errors.Join(conflicts...)
}
