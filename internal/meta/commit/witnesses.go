package commit

import (
	"fmt"
	"slices"

	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/recoverylog"
	"photostore/internal/cluster/ring"
	"photostore/internal/cluster/wire"
)

// This file holds all that a group does while its index names no log nodes. It is the protocol of release 0.4.0, whose
// processes may take part. Format 5 uses only its cold start, and acknowledges by it only before a data node joins.
//
// A commit is acknowledged once a write quorum of all data nodes has synced its position, the witness. A cold start
// waits until the heartbeats have shown the witnesses of a seal quorum. Reads wait for nothing, and the quorums
// shrink to the nodes that are up, so a rollback stays unnoticed if only nodes that missed the commit return.

// witnessWriter stores one witness at a time, which covers every commit that was applied before.
type witnessWriter struct {
	sender *sender
	// nodes belongs to nodesMap.
	nodes    recoverylog.NodeSet
	nodesMap *ring.Map
}

// isAwaitingFirstSet reports whether commits must wait for the first log nodes. Without a data node, the cluster has
// neither objects nor a disk on which a restore could find a log.
func (c *Core) isAwaitingFirstSet() bool {
	placementMap := c.config.Index.GetMap()
	if c.getLogNodes().ChangedAt != 0 || placementMap == nil || c.config.Index.GetState().Format < model.Format5 {
		return false
	}
	for node := range placementMap.Nodes() {
		if hasJoined(node) {
			return true
		}
	}
	return false
}

// advanceWitnesses reports whether it has raised copiedIndex.
func (c *Core) advanceWitnesses() bool {
	w, before := &c.witnesses, c.copiedIndex
	isUncovered := func(waiting waiter) bool { return waiting.isCommit && waiting.index > c.copiedIndex }
	if len(c.getLogNodes().Current.Nodes) > 0 || !c.memory.confirmed.IsConfirmed || c.isAwaitingFirstSet() {
		w.sender.current = nil
		return false
	} else if w.sender.current == nil && !slices.ContainsFunc(c.waiters, isUncovered) {
		return false
	}
	if placementMap := c.config.Index.GetMap(); placementMap != w.nodesMap {
		w.nodes, w.nodesMap = selectWitnessNodes(placementMap), placementMap
	}
	witness := c.status.Witness
	switch {
	case len(w.nodes.Nodes) == 0:
		w.sender.current, c.copiedIndex = nil, max(before, witness.Index)
	case w.sender.current != nil:
		w.sender.current.nodes = w.nodes
		w.sender.advance()
	default:
		state := c.config.Index.GetState()
		state.Index, state.Witness = witness.Index, witness
		state.Leader, state.Members = c.status.Leader, c.status.Members
		w.sender.startDelivery(&delivery{
			nodes: w.nodes,
			send: func(_ recoverylog.Node, address string, done func(error)) {
				c.storeWitness(address, state, model.Witness{}, done)
			},
			complete: func(bool) { c.copiedIndex = max(c.copiedIndex, witness.Index) },
		})
	}
	return c.copiedIndex > before
}

// storeWitness offers state to one node. A node whose witness is of another term returns it instead, and accepts
// the offer once this member has checked that witness.
func (c *Core) storeWitness(address string, state indexquery.State, checked model.Witness, done func(error)) {
	request := &wire.StoreWitnessRequest{State: state, CheckedWitness: checked}
	startCall(c.startCall, address, request, func(stored *model.Witness, err error) {
		if err != nil {
			done(err)
			return
		}
		c.runAfterUnlock(func() {
			err := c.config.Member.CheckWitness(*stored)
			c.update(func() {
				switch {
				case err != nil || stored.Index >= state.Index:
					done(err)
				case *stored == checked:
					done(fmt.Errorf("the data node keeps log index %d, expected %d", stored.Index, state.Index))
				default:
					c.storeWitness(address, state, *stored, done)
				}
			})
		})
	})
}

// buildWitnessSet returns the nodes that isSelected selects, in the widest failure domains of which they have two.
func buildWitnessSet(placementMap *ring.Map, isSelected func(*ring.Node) bool) (set recoverylog.NodeSet) {
	for level := range ring.LevelCount {
		set.Nodes = nil
		for node := range placementMap.Nodes() {
			if hasJoined(node) && isSelected(node) {
				set.Nodes = append(set.Nodes, recoverylog.Node{
					Tail: recoverylog.TailID(node.Disk), Disk: node.Disk, Name: node.Name, Address: node.Address,
					Domain: int(placementMap.GetDomainPath(node.ID)[level]),
				})
			}
		}
		isInOtherDomain := func(node recoverylog.Node) bool { return node.Domain != set.Nodes[0].Domain }
		if slices.ContainsFunc(set.Nodes, isInOtherDomain) {
			break
		}
	}
	set.QuorumSize = min(placementMap.GetReplicaCount(), len(set.Nodes))
	return set
}

// selectWitnessNodes returns the nodes that are up, or all if none is. The quorum is that of mayStartWithoutLogNodes.
func selectWitnessNodes(placementMap *ring.Map) recoverylog.NodeSet {
	if placementMap == nil {
		return recoverylog.NodeSet{}
	}
	all := buildWitnessSet(placementMap, func(*ring.Node) bool { return true })
	// A request names no disk, so a node and the one that has just replaced it at its address are one copy.
	nodesByAddress := map[string]model.NodeID{}
	for node := range placementMap.Nodes() {
		if hasJoined(node) && !node.Health.IsDown {
			nodesByAddress[node.Address] = max(nodesByAddress[node.Address], node.ID)
		}
	}
	set := buildWitnessSet(placementMap, func(node *ring.Node) bool {
		return !node.Health.IsDown && nodesByAddress[node.Address] == node.ID
	})
	if len(set.Nodes) == 0 {
		set = all
	}
	set.QuorumSize = min(set.QuorumSize, len(all.Nodes)/2+1)
	return set
}

// mayStartWithoutLogNodes reports whether an operator has just chosen the log, or enough data nodes agree with it.
func (c *Core) mayStartWithoutLogNodes() bool {
	isNewGroup := c.config.Member.GetCreatedGroup() == c.status.Witness.Group && !c.memory.confirmed.IsConfirmed
	return isNewGroup || len(c.listUncheckedNodes()) == 0
}

// listUncheckedNodes returns the names of the data nodes without a heartbeat in this term, if they contain a write
// quorum. Those that the map has as dead count only until one node is checked.
func (c *Core) listUncheckedNodes() (names []string) {
	placementMap := c.config.Index.GetMap()
	if placementMap == nil {
		return nil
	}
	isChecked := func(node recoverylog.Node) bool { return c.reports[node.Disk].term == c.status.Term }
	set := buildWitnessSet(placementMap, func(*ring.Node) bool { return true })
	set.QuorumSize = min(set.QuorumSize, len(set.Nodes)/2+1)
	isCheckedOrDead := func(node recoverylog.Node) bool {
		return isChecked(node) || placementMap.FindNodeByDisk(node.Disk).Health.IsDead
	}
	if slices.ContainsFunc(set.Nodes, isChecked) && set.IsSealQuorum(isCheckedOrDead) {
		return nil
	}
	for _, node := range set.Nodes {
		if !isChecked(node) {
			names = append(names, node.Name)
		}
	}
	slices.Sort(names)
	return names
}

// GetOldConfirmation serves wire.MethodGetConfirmation.
func (c *Core) GetOldConfirmation(term uint64) (confirmed *model.Witness, err error) {
	c.update(func() { confirmed, err = c.describeOldConfirmation(term) })
	return confirmed, err
}

func (c *Core) describeOldConfirmation(term uint64) (*model.Witness, error) {
	if _, err := c.describeInheritance(&wire.ProgressRequest{Group: c.status.Witness.Group, Term: term}); err != nil {
		return nil, err
	}
	return &model.Witness{Group: c.memory.confirmed.Group, Term: c.memory.confirmed.Term}, nil
}

// requestOldConfirmation is requestInheritance for a member that may run release 0.4.0.
func (c *Core) requestOldConfirmation(address string, term uint64, done func(*wire.LogProgress, error)) {
	convert := func(confirmed *model.Witness, err error) {
		if err != nil {
			done(nil, err)
			return
		}
		isConfirmed := confirmed.Group == c.status.Witness.Group
		done(&wire.LogProgress{Group: confirmed.Group, Term: confirmed.Term, IsConfirmed: isConfirmed}, nil)
	}
	if address == c.config.Address {
		convert(c.describeOldConfirmation(term))
	} else {
		startCall(c.startCall, address, &term, convert)
	}
}

// pollOldLeader asks for the confirmation of a leader that pushes no progress.
func (c *Core) pollOldLeader() {
	m, term := &c.memory, c.status.Term
	isCurrent := m.confirmed.Term == term && m.voterID == c.status.QuorumReadID
	if m.isPollingLeader || isCurrent || c.status.Leader == "" || c.status.Leader == c.config.Address ||
		m.problemTerm == term && m.sequence > 0 || c.config.ReadClock().Before(m.nextPollAt) ||
		c.config.Index.GetState().Format >= model.Format5 {
		return
	}
	m.isPollingLeader, m.nextPollAt = true, c.config.ReadClock().Add(TickInterval/2)
	c.requestOldConfirmation(c.status.Leader, term, func(progress *wire.LogProgress, err error) {
		m.isPollingLeader = false
		if err == nil && progress.IsConfirmed && progress.Term == term && c.status.Term == term {
			c.adoptProgress(*progress)
		}
	})
}
