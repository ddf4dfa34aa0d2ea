package metanode

import (
	"context"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"photostore/internal/base/wait"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
	"photostore/internal/cluster/rpc"
	"photostore/internal/cluster/wire"
	"photostore/internal/meta/consensus"
)

const (
	rollbackCheckInterval = 100 * time.Millisecond
	// confirmationPollTimeout bounds the wait for the other members' answers.
	confirmationPollTimeout = 500 * time.Millisecond
	// maxListedNodeCount bounds the names in a refusal.
	maxListedNodeCount = 20
)

// rollbackCheck keeps a member from answering in a term whose log may lack an acknowledged commit (invariant I8).
// The member confirms each term by one of these facts:
//
//  1. A majority of the voters follow that term's leader, and each has confirmed a term since its process
//     started. A disk is rolled back only between two processes.
//  2. The leader has compared its log with the witnesses of all data nodes, except a set whose failure
//     the store must tolerate (see witnessDomains). That misses a witness whose round reached no other node.
//  3. An operator has chosen the log, by init, a restore, a resolution or MethodConfirmLog.
//  4. Another member has confirmed that term.
//
// Until then the leader commits nothing, so its map does not declare the silent data nodes down.
type rollbackCheck struct {
	node      *node
	transport *rpc.Client
	address   string
	// confirmed is an applied entry of the newest confirmed term, or zero.
	confirmed  atomic.Pointer[model.Witness]
	refusalLog rate.Sometimes

	mutex sync.Mutex
	// checkedTerms holds, by disk, the term in which this member last found that disk's witness in its log.
	checkedTerms map[model.DiskID]uint64
	// reliesOnWitnesses means that fact 2 or MethodConfirmLog has confirmed the newest term.
	reliesOnWitnesses bool
}

func newRollbackCheck(n *node, transport *rpc.Client, address string) *rollbackCheck {
	c := &rollbackCheck{
		node: n, transport: transport, address: address, checkedTerms: map[model.DiskID]uint64{},
		refusalLog: rate.Sometimes{Interval: witnessLogInterval},
	}
	c.confirmed.Store(&model.Witness{})
	return c
}

func (c *rollbackCheck) registerHandlers(server *rpc.Server) {
	wire.MethodGetConfirmation.Handle(server, c.handleGetConfirmation)
	wire.MethodConfirmLog.HandleWithOperator(server, c.handleConfirmLog)
}

// readsRows is false for the empty lookup with which a process finds the leader.
func readsRows(query indexquery.Query) bool {
	return query.Resolve == nil || *query.Resolve != indexquery.ResolveQuery{}
}

// hasConfirmedTerm reports whether this process has confirmed minTerm, or a later term of its current group.
func (c *rollbackCheck) hasConfirmedTerm(minTerm uint64) bool {
	confirmed := c.confirmed.Load()
	return confirmed.Group == c.node.group.GetStatus().Witness.Group && confirmed.Term >= minTerm
}

// confirmAppliedTerm is confirmTerm for the term of the last applied entry.
func (c *rollbackCheck) confirmAppliedTerm(ctx context.Context) error {
	return c.confirmTerm(ctx, c.node.group.GetStatus().Witness.Term)
}

// confirmTerm returns the reason for a refusal, unless minTerm or a later term is confirmed and the indexes agree.
func (c *rollbackCheck) confirmTerm(ctx context.Context, minTerm uint64) error {
	if err := c.node.checkIndexesAgree(); err != nil || c.hasConfirmedTerm(minTerm) {
		return err
	}
	group := c.node.group
	if err := group.ReadBarrier(ctx); err != nil {
		return err
	}
	applied := group.GetStatus().Witness
	isNewGroup := group.GetCreatedGroup() == applied.Group && !c.hasConfirmedTerm(0)
	// Before model.Format4 no commit has a durable witness.
	if !isNewGroup && c.node.index.GetState().Format >= model.Format4 {
		refusal := c.checkDataNodes(applied.Term)
		if refusal == nil {
			c.storeConfirmation(applied, true)
			return nil
		}
		if err := c.pollMembers(ctx, group.GetStatus(), applied, refusal); err != nil {
			return err
		}
	}
	c.storeConfirmation(applied, false)
	return nil
}

func (c *rollbackCheck) storeConfirmation(applied model.Witness, reliesOnWitnesses bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.hasConfirmedTerm(applied.Term) {
		c.reliesOnWitnesses = reliesOnWitnesses
		c.confirmed.Store(&applied)
	}
}

// run confirms the terms of a member that gets no request.
func (c *rollbackCheck) run(ctx context.Context) {
	wait.Repeat(ctx, rollbackCheckInterval, func() {
		if err := c.confirmAppliedTerm(ctx); err != nil && ctx.Err() == nil && c.node.group.GetStatus().IsLeader {
			c.refusalLog.Do(func() { c.node.logger.Warn("refusing all requests", "error", err) })
		}
	})
}

// checkHeartbeat compares a data node's witness with the leader's log, and records that for fact 2.
func (c *rollbackCheck) checkHeartbeat(request *wire.HeartbeatRequest) error {
	status := c.node.group.GetStatus()
	if !status.IsLeader {
		return errNotLeader
	}
	if err := c.node.group.CheckWitness(request.Witness); err != nil {
		return err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.checkedTerms[request.Registration.Disk] = status.Term
	return nil
}

// checkDataNodes returns nil if fact 2 holds for term.
func (c *rollbackCheck) checkDataNodes(term uint64) error {
	placementMap := c.node.index.GetMap()
	if placementMap == nil {
		return nil
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	names := listAwaitedNodes(placementMap, func(node *ring.Node) bool { return c.checkedTerms[node.Disk] == term })
	if len(names) == 0 {
		return nil
	}
	return model.Errorf(model.CodeUnavailable,
		"%s while %d data nodes are silent (%s); start them, or run 'photostore member confirm' "+
			"if no metadata disk was rolled back",
		wire.RollbackCheckReason, len(names), strings.Join(names[:min(len(names), maxListedNodeCount)], ", "))
}

// assessFork returns the leader's value of indexcmd.Maintenance.MayHaveForked.
func (c *rollbackCheck) assessFork() *bool {
	placementMap := c.node.index.GetMap()
	if placementMap == nil {
		return nil
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for node := range placementMap.Nodes() {
		switch {
		case c.checkedTerms[node.Disk] == c.confirmed.Load().Term:
		case c.reliesOnWitnesses:
			return new(true)
		default:
			return nil
		}
	}
	return new(false)
}

// listAwaitedNodes returns the names of the unchecked data nodes, if the store need not serve without them.
// The nodes that placementMap has as down may have returned in a lost entry, so they count too.
// Those that it has as dead count only until one node is checked.
func listAwaitedNodes(placementMap *ring.Map, isChecked func(*ring.Node) bool) (names []string) {
	isCounted := func(node *ring.Node) bool { return isNodeUp(node) || !node.Health.IsDead || isChecked(node) }
	var countedNodes []*ring.Node
	hasCheckedNode := false
	for node := range placementMap.Nodes() {
		switch {
		case !canStoreWitness(node.State):
		case isChecked(node):
			hasCheckedNode = true
		case isCounted(node):
			names, countedNodes = append(names, node.Name), append(countedNodes, node)
		default:
			names = append(names, node.Name)
		}
	}
	if hasCheckedNode && !newWitnessDomains(placementMap, isCounted).exceedsFaultTolerance(countedNodes) {
		return nil
	}
	slices.Sort(names)
	return names
}

// pollMembers returns nil if fact 1 or 4 holds for the term of applied. Otherwise it returns the leader's
// error, or refusal.
func (c *rollbackCheck) pollMembers(
	ctx context.Context, status consensus.Status, applied model.Witness, refusal error,
) error {
	ctx, cancel := context.WithTimeout(ctx, confirmationPollTimeout)
	defer cancel()
	type outcome struct {
		address   string
		confirmed *model.Witness
		err       error
	}
	outcomes := make(chan outcome, len(status.Members))
	for _, address := range status.Members {
		if address == c.address {
			outcomes <- outcome{address: address, confirmed: c.confirmed.Load()}
			continue
		}
		go func() {
			confirmed, err := wire.MethodGetConfirmation.Call(ctx, c.transport, address, &applied.Term)
			outcomes <- outcome{address, confirmed, err}
		}()
	}
	missingCount := status.CountVoters()/2 + 1
	for range status.Members {
		switch result := <-outcomes; {
		case result.err != nil && result.address == status.Leader:
			refusal = model.Errorf(model.CodeUnavailable, "%v", result.err)
		case result.err == nil && result.confirmed.Group == applied.Group:
			if slices.Contains(status.Voters, result.address) {
				missingCount--
			}
			if missingCount == 0 || result.confirmed.Term == applied.Term {
				return nil
			}
		}
	}
	return refusal
}

func (c *rollbackCheck) handleGetConfirmation(ctx context.Context, term *uint64) (*model.Witness, error) {
	status := c.node.group.GetStatus()
	if status.Term != *term || status.Leader == "" {
		return nil, model.Errorf(model.CodeUnavailable, "the metadata node at %s knows no leader of term %d",
			c.address, *term)
	}
	if status.Leader == c.address {
		// The caller must get the refusal although another member is silent.
		ctx, cancel := context.WithTimeout(ctx, confirmationPollTimeout/2)
		defer cancel()
		if err := c.confirmTerm(ctx, *term); err != nil {
			return nil, err
		}
	}
	return c.confirmed.Load(), nil
}

func (c *rollbackCheck) handleConfirmLog(ctx context.Context, operator string, _ *rpc.Empty) (*rpc.Empty, error) {
	err := c.node.group.ReadBarrier(ctx)
	if status := c.node.group.GetStatus(); !status.IsLeader {
		err = errNotLeader
	} else if err == nil {
		c.storeConfirmation(status.Witness, true)
	}
	c.node.group.LogAdminAction("ConfirmLog", "", operator, err)
	return nil, err
}
