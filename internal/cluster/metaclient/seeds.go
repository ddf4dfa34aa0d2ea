package metaclient

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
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
	var conflicts error
	for index, group := range c.requestGroups(ctx, seeds) {
		if group == 0 {
			undecidedCount++
		} else if group != state.Witness.Group {
			conflicts = errors.Join(conflicts, newTwoGroupsError(seeds[index], state.Members))
		}
	}
	return undecidedCount, conflicts
}

// CheckAddresses returns an error if the entries of Config.Addresses belong to two groups. It needs no leader, and
// is for a caller that uses them without a read.
func (c *Client) CheckAddresses(ctx context.Context) error {
	seeds := c.router.seeds
	groups := c.requestGroups(ctx, seeds)
	firstIndex := slices.IndexFunc(groups, func(group uint64) bool { return group != 0 })
	for index, group := range groups {
		if group != 0 && group != groups[firstIndex] {
			return newTwoGroupsError(seeds[index], seeds[firstIndex:firstIndex+1])
		}
	}
	return nil
}

// requestGroups returns the group of the node at each of addresses, or zero if it is silent or empty.
func (c *Client) requestGroups(ctx context.Context, addresses []string) []uint64 {
	ctx, cancel := context.WithTimeout(ctx, seedProbeTimeout)
	defer cancel()
	var probes sync.WaitGroup
	groups := make([]uint64, len(addresses))
	for index, address := range addresses {
		probes.Go(func() {
			if report, err := wire.MethodRaftProbe.Call(ctx, c.transport, address, &wire.MemberReport{}); err == nil {
				groups[index] = report.Group
			}
		})
	}
	probes.Wait()
	return groups
}

func newTwoGroupsError(seed string, members []string) error {
	return model.Errorf(model.CodeWrongCluster,
		"--meta names two metadata groups: %s does not belong to that of %v; remove the wrong entries", seed, members)
}
