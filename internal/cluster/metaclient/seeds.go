package metaclient

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/wire"
)

// seedProbeTimeout bounds the wait for an entry of Config.Addresses that is not a member of the group that answered.
const seedProbeTimeout = time.Second

// checkFirstState returns an error if an entry of Config.Addresses belongs to another group than state. Clusters
// can share a secret, so nothing else says which one was meant. A probe needs no leader.
func (c *Client) checkFirstState(state *indexquery.State) error {
	seeds := slices.DeleteFunc(slices.Clone(c.router.seeds),
		func(seed string) bool { return slices.Contains(state.Members, seed) })
	ctx, cancel := context.WithTimeout(context.Background(), seedProbeTimeout)
	defer cancel()
	var probes sync.WaitGroup
	conflicts := make([]error, len(seeds))
	for index, seed := range seeds {
		probes.Go(func() {
			report, err := wire.MethodRaftProbe.Call(ctx, c.transport, seed, &wire.MemberReport{})
			if err == nil && report.Group != 0 && report.Group != state.Witness.Group {
				conflicts[index] = model.Errorf(model.CodeWrongCluster,
					"--meta names two metadata groups: %s does not belong to that of %v; remove the wrong entries",
					seed, state.Members)
			}
		})
	}
	probes.Wait()
	// A concurrent read may have set the cluster meanwhile.
	known := indexquery.State{Cluster: c.GetState().Cluster}
	return cmp.Or(errors.Join(conflicts...), checkSuccession(&known, state))
}
