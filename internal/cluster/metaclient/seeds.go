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

// checkFirstState returns an error if a Config.Addresses entry is of another group than state, or if half may be.
// Clusters can share a secret, so nothing else says which one was meant. A probe needs no leader.
func (c *Client) checkFirstState(state *indexquery.State) error {
	silent, empty, err := c.probeSeeds(context.Background(), state)
	undecided := slices.Concat(silent, empty)
	ownCount := max(1, len(c.router.seeds)-len(undecided)) // One entry has sent state.
	// A list of all members may also have former and future ones. A sole member may be one stale entry.
	namesGroup := ownCount >= len(state.Members) && (ownCount > 1 || len(silent) == 0)
	if err == nil && 2*ownCount <= len(c.router.seeds) && !namesGroup {
		err = model.Errorf(model.CodeUnavailable,
			"--meta may name two metadata groups: %v are silent or empty, and no members of that of %v; "+
				"start them, or remove the wrong entries", undecided, state.Members)
	}
	if err != nil {
		c.seedError.Store(&err)
	}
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
		silent, empty, err := c.probeSeeds(ctx, state)
		if err != nil {
			c.groupConflict.Store(&groupConflict{state.Cluster, state.Lineage, err})
		}
		if err != nil || 2*(len(silent)+len(empty)) < len(c.router.seeds) {
			return
		}
	}
}

// probeSeeds returns the entries of Config.Addresses that are silent or empty, and no members of the
// group of state. It fails if one belongs to another group.
func (c *Client) probeSeeds(ctx context.Context, state *indexquery.State) (silent, empty []string, conflicts error) {
	seeds := slices.DeleteFunc(slices.Clone(c.router.seeds),
		func(seed string) bool { return slices.Contains(state.Members, seed) })
	groups, hasAnswered := c.requestGroups(ctx, seeds)
	for index, group := range groups {
		switch {
		case !hasAnswered[index]:
			silent = append(silent, seeds[index])
		case group == 0:
			empty = append(empty, seeds[index])
		case group != state.Witness.Group:
			conflicts = errors.Join(conflicts, newTwoGroupsError(seeds[index], state.Members))
		}
	}
	return silent, empty, conflicts
}

// CheckAddresses returns an error if the entries of Config.Addresses belong to two groups. It needs no leader, and
// is for a caller that uses them without a read.
func (c *Client) CheckAddresses(ctx context.Context) error {
	seeds := c.router.seeds
	groups, _ := c.requestGroups(ctx, seeds)
	firstIndex := slices.IndexFunc(groups, func(group uint64) bool { return group != 0 })
	for index, group := range groups {
		if group != 0 && group != groups[firstIndex] {
			return newTwoGroupsError(seeds[index], seeds[firstIndex:firstIndex+1])
		}
	}
	return nil
}

// requestGroups returns the group of the node at each of addresses, or zero if it is silent or empty.
func (c *Client) requestGroups(ctx context.Context, addresses []string) (groups []uint64, hasAnswered []bool) {
	ctx, cancel := context.WithTimeout(ctx, seedProbeTimeout)
	defer cancel()
	var probes sync.WaitGroup
	groups, hasAnswered = make([]uint64, len(addresses)), make([]bool, len(addresses))
	for index, address := range addresses {
		probes.Go(func() {
			if report, err := wire.MethodRaftProbe.Call(ctx, c.transport, address, &wire.MemberReport{}); err == nil {
				groups[index], hasAnswered[index] = report.Group, true
			}
		})
	}
	probes.Wait()
	return groups, hasAnswered
}

func newTwoGroupsError(seed string, members []string) error {
	return model.Errorf(model.CodeWrongCluster,
		"--meta names two metadata groups: %s does not belong to that of %v; remove the wrong entries", seed, members)
}
