package metaclient

import (
	"context"
	"time"

	"photostore/internal/base/wait"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
)

// probeInterval is how often a client that follows the map asks one more member for its state.
// That measures the members that it does not use, and brings its witness to each of five members
// while a restarted member waits for witnesses (invariant I8).
const probeInterval = 250 * time.Millisecond

// GetState returns the newest state that the client has seen, which is zero at first.
func (c *Core) GetState() indexquery.State { return *c.state.Load() }

// ObserveState records a state that a metadata node sent. It ignores a state of another cluster,
// and one that is older than the known state.
func (c *Core) ObserveState(state indexquery.State) {
	c.stateMutex.Lock()
	defer c.stateMutex.Unlock()
	known := c.state.Load()
	if c.CheckLinearizableState(known, &state) != nil {
		return
	}
	state.Witness = known.Witness.Merge(state.Witness)
	c.history.recordPosition(logPosition{state.Lineage, state.Index}, c.environment.ReadMonotonicClock())
	c.state.Store(&state)
	c.environment.HandleState(&state)
}

// checkSuccession returns an error unless state is of the same cluster as known, and not older, and has a
// format that this release serves.
// A linearizable read that fails it came from a group that has lost committed entries.
func checkSuccession(known, state *indexquery.State) error {
	switch {
	case known.Cluster != 0 && state.Cluster != known.Cluster:
		return model.Errorf(model.CodeWrongCluster,
			"a metadata node belongs to cluster %016x instead of %016x", state.Cluster, known.Cluster)
	// The state that a node remembers from its disk has no format.
	case state.Cluster != 0 && state.Format != 0 && state.Format < model.OldestServedFormat:
		return model.Errorf(model.CodeUnavailable, "the cluster has format %d, and this release needs format %d; "+
			"a leader of this release raises it when it starts", state.Format, model.OldestServedFormat)
	case state.Lineage < known.Lineage || (state.Lineage == known.Lineage && state.Index < known.Index):
		return model.Errorf(model.CodeUnavailable,
			"a metadata node is at lineage %d, index %d, although lineage %d, index %d was committed",
			state.Lineage, state.Index, known.Lineage, known.Index)
	}
	return nil
}

// CheckLinearizableState returns an error unless state is of the configured cluster and may follow known.
func (c *Core) CheckLinearizableState(known, state *indexquery.State) error {
	if c.checkCluster != nil {
		if err := c.checkCluster(state.Cluster); err != nil {
			return err
		}
	}
	if err := c.checkGroupConflict(state); err != nil {
		return err
	}
	return checkSuccession(known, state)
}

func (c *Client) probeMembers(ctx context.Context) {
	turn := 0
	wait.Repeat(ctx, probeInterval, func() {
		addresses := c.router.getAddresses()
		probeCtx, cancel := context.WithTimeout(ctx, probeInterval)
		c.startMemberRead(probeCtx, addresses[turn%len(addresses)], nil, func(readOutcome) { cancel() })
		turn++
	})
}
