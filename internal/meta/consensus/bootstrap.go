package consensus

import (
	"cmp"
	"context"
	"slices"
	"time"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/rpc"
	"photostore/internal/cluster/wire"
	"photostore/internal/meta/consensus/replica"
)

const (
	// peerStartTimeout allows for a node that was started just before the command that names it.
	peerStartTimeout  = adminTimeout * 3 / 4
	startPollInterval = 50 * time.Millisecond
)

// Bootstrap creates a group from the running, empty nodes at addresses, which include this one. It
// applies firstProposal, and returns its result when all members vote.
func (n *Node) Bootstrap(ctx context.Context, addresses []string, firstProposal []byte) (result []byte, err error) {
	peers, err := n.collectPeerReports(ctx, addresses)
	if err != nil {
		return nil, err
	}
	begin := func(core *replica.Core) (replica.Record, error) {
		if n.storage.HasState() {
			return replica.Record{}, model.Errorf(model.CodeInvalidRequest,
				"metadata node %s holds the index of a cluster",
				n.config.Name)
		}
		return core.BeginBootstrap(peers, model.EntryID{})
	}
	err = n.createGroup(ctx, begin, func(record replica.Record) (err error) {
		result, err = n.storage.CreateGroup(record, firstProposal)
		return err
	})
	return result, err
}

// GetCreatedGroup returns the last group that this process has created on an operator's request, or zero.
func (n *Node) GetCreatedGroup() uint64 { return n.createdGroup.Load() }

func (n *Node) createGroup(
	ctx context.Context, begin func(*replica.Core) (replica.Record, error), storeState func(replica.Record) error,
) error {
	return n.runAsWorker(ctx, func(ctx context.Context) error {
		record, err := queryCore(n, begin)
		if err != nil {
			return err
		}
		if err := storeState(record); err != nil {
			n.stop(err)
			return err
		}
		n.createdGroup.Store(record.Group)
		if err := n.extendLog(func(core *replica.Core) { core.CompleteBootstrap(record) }); err != nil {
			return err
		}
		isFormed := func(status Status) bool {
			return status.Leader != "" && status.LearnerCount == 0 && !status.IsSyncingMembership
		}
		if _, err := n.waitForStatus(ctx, isFormed); err != nil {
			return model.Errorf(model.CodeOutcomeUnknown,
				"the cluster exists, but not all members vote yet; see 'photostore member list': %v", err)
		}
		return nil
	})
}

// collectReports returns the reports of the nodes at addresses, which must all answer.
func (n *Node) collectReports(ctx context.Context, addresses []string) (reports []wire.MemberReport, _ error) {
	for _, address := range addresses {
		report, err := n.requestReport(ctx, address)
		if err != nil {
			return nil, err
		}
		reports = append(reports, *report)
	}
	return reports, nil
}

// collectEmptyReports is collectReports for nodes that must be empty.
func (n *Node) collectEmptyReports(ctx context.Context, addresses []string) ([]wire.MemberReport, error) {
	reports, err := n.collectReports(ctx, addresses)
	for _, report := range reports {
		err = cmp.Or(err, replica.CheckEmpty(report))
	}
	return reports, err
}

// collectPeerReports returns the reports of the empty nodes at addresses, except for this node's.
func (n *Node) collectPeerReports(ctx context.Context, addresses []string) ([]wire.MemberReport, error) {
	reports, err := n.collectEmptyReports(ctx, addresses)
	if err != nil {
		return nil, err
	}
	return n.removeOwnReport(reports, addresses)
}

func (n *Node) removeOwnReport(reports []wire.MemberReport, addresses []string) ([]wire.MemberReport, error) {
	ownIndex := slices.IndexFunc(reports, func(report wire.MemberReport) bool {
		return report.Name == n.config.Name && report.Address == n.config.Address
	})
	if ownIndex < 0 {
		return nil, model.Errorf(model.CodeInvalidArgument, "the addresses %v do not include %s at %s",
			addresses, n.config.Name, n.config.Address)
	}
	return slices.Delete(reports, ownIndex, ownIndex+1), nil
}

func (n *Node) getOwnReport() (wire.MemberReport, error) {
	return queryCore(n, func(core *replica.Core) (wire.MemberReport, error) { return core.GetReport(), nil })
}

// requestReport probes a node that an operator has named. It probes the advertised address too,
// because that is the one which the group will use.
func (n *Node) requestReport(ctx context.Context, address string) (*wire.MemberReport, error) {
	own, err := n.getOwnReport()
	if err != nil {
		return nil, err
	}
	report, err := CallStartingNode(ctx, n.client, wire.MethodRaftProbe, address, &own, peerStartTimeout)
	if err != nil {
		return nil, model.Errorf(model.CodeInvalidRequest, "no metadata node answers at %s: %w", address, err)
	}
	if report.Address != address {
		advertised, err := wire.MethodRaftProbe.Call(ctx, n.client, report.Address, &own)
		if err != nil || advertised.ID != report.ID {
			return nil, model.Errorf(model.CodeInvalidRequest,
				"metadata node %s at %s does not answer at its advertised address %s",
				report.Name, address, report.Address)
		}
	}
	return report, nil
}

// CallStartingNode repeats a call while the node at address does not accept it, for up to timeout.
func CallStartingNode[Request, Response any](
	ctx context.Context, client *rpc.Client, method rpc.Method[Request, Response],
	address string, request *Request, timeout time.Duration,
) (*Response, error) {
	for deadline := time.Now().Add(timeout); ; time.Sleep(startPollInterval) {
		response, err := method.Call(ctx, client, address, request)
		if model.CodeOf(err) != model.CodeUnavailable || ctx.Err() != nil || time.Now().After(deadline) {
			return response, err
		}
	}
}
