package metaclient

import (
	"cmp"
	"context"
	"errors"
	"fmt"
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

// memberProbeTimeout bounds the wait for a member of that group. A hung one delays a client's first read by it.
const memberProbeTimeout = 100 * time.Millisecond

// checkFirstState returns an error if an entry of Config.Addresses belongs to another group than state. Clusters
// can share a secret, so only a configured ID says which one was meant. A probe needs no leader.
func (c *Client) checkFirstState(state *indexquery.State) error {
	if err := c.checkNotSuperseded(state); err != nil {
		return err
	}
	reports, _, err := c.probeSeeds(context.Background(), state)
	if err == nil {
		err = cmp.Or(c.checkSilentSeeds(state, reports), c.checkMemberList(state, reports))
	}
	// A concurrent read may have set the cluster meanwhile.
	known := indexquery.State{Cluster: c.GetState().Cluster}
	return cmp.Or(err, checkSuccession(&known, state))
}

// checkSilentSeeds returns an error if at least half of Config.Addresses are silent and no members of the group of
// state, unless an ID is configured. They may be its former members, or the members of the cluster that was meant.
func (c *Client) checkSilentSeeds(state *indexquery.State, reports []wire.MemberReport) error {
	silentCount := 0
	for _, report := range reports {
		if report.Group == 0 && report.ID == 0 {
			silentCount++
		}
	}
	if 2*silentCount < len(c.router.seeds) || c.transport.GetCredentials().HasCluster() {
		return nil
	}
	return model.Errorf(model.CodeUnavailable, "%d of the %d entries of --meta do not answer and are no members of "+
		"cluster %s at %v, which may be another cluster; correct --meta, or set PHOTOSTORE_CLUSTER_ID or --cluster-id",
		silentCount, len(c.router.seeds), state.Cluster.FormatHex(), state.Members)
}

// checkNotSuperseded returns an error if a member of the group of state now belongs to a restored group. The other
// members fence themselves when they learn that, but they may not reach it.
func (c *Client) checkNotSuperseded(state *indexquery.State) error {
	for _, report := range c.requestReports(context.Background(), state.Members, memberProbeTimeout) {
		if report.Supersedes(state.Witness.Group, state.Cluster, state.Lineage) {
			return model.Errorf(model.CodeWrongCluster,
				"a restore on %s has replaced the metadata group of %v; stop the members that were not restored",
				report.Address, state.Members)
		}
	}
	return nil
}

// checkMemberList returns an error if one of reports is of another leader of the group of state, with a newer member
// list. The state is then that of removed members on old disks, and its witness would fence the current members.
func (c *Client) checkMemberList(state *indexquery.State, reports []wire.MemberReport) error {
	for _, report := range reports {
		if report.Group != state.Witness.Group || !report.IsLeader {
			continue
		}
		leader := c.requestReports(context.Background(), []string{state.Leader}, seedProbeTimeout)[0]
		if report.MembershipIndex > leader.MembershipIndex {
			return model.Errorf(model.CodeUnavailable, "%s leads the metadata group with a newer member list than %v",
				report.Address, state.Members)
		}
	}
	return nil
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
		_, undecidedCount, err := c.probeSeeds(ctx, state)
		if err != nil {
			c.groupConflict.Store(&groupConflict{state.Cluster, state.Lineage, err})
		}
		if err != nil || 2*undecidedCount < len(c.router.seeds) {
			return
		}
	}
}

// probeSeeds probes the entries of Config.Addresses that are no members of the group of state, and counts the
// silent or empty ones. It fails if one belongs to another group, unless that is a fenced predecessor, or an exact
// restore has replaced it.
func (c *Client) probeSeeds(
	ctx context.Context, state *indexquery.State,
) (reports []wire.MemberReport, undecidedCount int, _ error) {
	seeds := slices.DeleteFunc(slices.Clone(c.router.seeds),
		func(seed string) bool { return slices.Contains(state.Members, seed) })
	var conflicts error
	reports = c.requestReports(ctx, seeds, seedProbeTimeout)
	getMemberReports := sync.OnceValue(func() []wire.MemberReport {
		return slices.DeleteFunc(c.requestReports(ctx, state.Members, seedProbeTimeout),
			func(report wire.MemberReport) bool { return report.Group != state.Witness.Group })
	})
	for index, report := range reports {
		isPredecessor := report.Fence.IsSuperseded && report.Cluster == state.Cluster && report.Lineage < state.Lineage
		mayBeFormer := report.Cluster == state.Cluster && report.Lineage == state.Lineage &&
			!slices.Contains(report.FormerGroups, state.Witness.Group)
		switch {
		case report.Group == 0 || isPredecessor:
			undecidedCount++
		case report.Group == state.Witness.Group:
		case mayBeFormer && isFormerGroup(getMemberReports(), report.Group):
		case mayBeFormer && len(getMemberReports()) == 0:
			undecidedCount++ // Only a member can tell.
		default:
			conflicts = errors.Join(conflicts, newTwoGroupsError(seeds[index], state.Members))
		}
	}
	return reports, undecidedCount, conflicts
}

// isFormerGroup reports whether the group of one of reports continues the log of group.
func isFormerGroup(reports []wire.MemberReport, group uint64) bool {
	return slices.ContainsFunc(reports,
		func(report wire.MemberReport) bool { return slices.Contains(report.FormerGroups, group) })
}

// CheckAddresses returns an error if the entries of Config.Addresses belong to two groups, or fail
// CheckAddressClusters. It needs no leader, and is for a caller that uses them without a read.
func (c *Client) CheckAddresses(ctx context.Context) error {
	seeds := c.router.seeds
	reports := c.requestReports(ctx, seeds, seedProbeTimeout)
	isCurrent := func(report wire.MemberReport) bool {
		return report.Group != 0 && !isFormerGroup(reports, report.Group)
	}
	firstIndex := slices.IndexFunc(reports, isCurrent)
	for index, report := range reports {
		if isCurrent(report) && report.Group != reports[firstIndex].Group {
			return newTwoGroupsError(seeds[index], seeds[firstIndex:firstIndex+1])
		}
	}
	return c.checkSeedClusters(reports)
}

// CheckAddressClusters returns an error if an entry of Config.Addresses is not of the configured cluster.
func (c *Client) CheckAddressClusters(ctx context.Context) error {
	return c.checkSeedClusters(c.requestReports(ctx, c.router.seeds, seedProbeTimeout))
}

func (c *Client) checkSeedClusters(reports []wire.MemberReport) error {
	for index, report := range reports {
		if err := c.checkCluster(report.Cluster); err != nil {
			return fmt.Errorf("%s: %w", c.router.seeds[index], err)
		}
	}
	return nil
}

// requestReports returns the report of the node at each of addresses, or zero if it is silent for timeout.
func (c *Client) requestReports(ctx context.Context, addresses []string, timeout time.Duration) []wire.MemberReport {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	var probes sync.WaitGroup
	reports := make([]wire.MemberReport, len(addresses))
	for index, address := range addresses {
		probes.Go(func() {
			if report, err := wire.MethodRaftProbe.Call(ctx, c.transport, address, &wire.MemberReport{}); err == nil {
				reports[index] = *report
			}
		})
	}
	probes.Wait()
	return reports
}

func newTwoGroupsError(seed string, members []string) error {
	return model.Errorf(model.CodeWrongCluster,
		"--meta names two metadata groups: %s does not belong to that of %v; remove the wrong entries", seed, members)
}
