package upgrade

import (
	"context"
	"log/slog"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"photostore/internal/base/wait"
	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/metaclient"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
	"photostore/internal/cluster/rpc"
	"photostore/internal/cluster/statusapi"
	"photostore/internal/cluster/wire"
)

const (
	checkInterval = 500 * time.Millisecond
	pollTimeout   = time.Second
	logInterval   = time.Minute
)

// Index is the leader's own index.
type Index interface {
	GetState() indexquery.State
	GetMap() *ring.Map
	GetSettings() model.Settings
	ListUnfilteredRules() map[string][]string
}

// Runner is the part of a metadata node that upgrades the cluster. It is safe for concurrent use.
type Runner struct {
	index       Index
	server      *rpc.Server
	listMembers func() []statusapi.MetaNodeStatus
	logger      *slog.Logger
	// lastReport is nil unless Run has made a check.
	lastReport atomic.Pointer[report]
}

// NewRunner makes server report self to the leader, and refuse the processes that lack the format of index.
// One that was stopped during the upgrade therefore cannot misread anything.
func NewRunner(
	index Index, server *rpc.Server, listMembers func() []statusapi.MetaNodeStatus, self wire.MemberRelease,
	logger *slog.Logger,
) *Runner {
	self.Release = model.Release
	server.RequireFormat(func() model.Format { return index.GetState().Format })
	var refusals refusalTable
	server.ObserveFormatRefusals(func(call rpc.RefusedCall) {
		refusals.recordRefusal(describeCaller(call), time.Now())
	})
	wire.MethodDescribeRelease.Handle(server, func(context.Context, *rpc.Empty) (*wire.MemberRelease, error) {
		described := self
		described.RefusedProcesses = refusals.listProcesses(time.Now())
		return &described, nil
	})
	return &Runner{index: index, server: server, listMembers: listMembers, logger: logger}
}

// Run makes the checks of one term that this node leads. client commits to its own group, and buildStatus
// returns nil once the term has ended.
func (r *Runner) Run(ctx context.Context, client *metaclient.Client, buildStatus func() *statusapi.Status) {
	defer r.lastReport.Store(nil)
	var gate Gate
	blockerLog := rate.Sometimes{Interval: logInterval}
	checkedAt := time.Now()
	wait.RunSteps(ctx, nil, func() time.Duration {
		members, state := r.pollMembers(ctx, client.GetTransport()), r.index.GetState()
		if len(members) == 0 {
			return checkInterval // The term has ended, so no hold is known.
		}
		observed := Observation{
			Format: state.Format, Members: members, Map: r.index.GetMap(),
			IsRestoring: r.index.GetSettings().NeedsSalvage(state.Lineage),
		}
		if state.Format < model.NewestFormat {
			status := buildStatus()
			if status == nil {
				return checkInterval
			}
			observed.DataNodes = status.DataNodes
		}
		since := checkedAt
		checkedAt = time.Now()
		if call := r.server.GetLastOutdatedCall(); !call.Time.Before(since) {
			observed.OutdatedHost, _, _ = net.SplitHostPort(call.Peer.String()) // A TCP address has a port.
		}
		upgrade, mustRaise := gate.Check(observed)
		r.lastReport.Store(&report{upgrade, members})
		if mustRaise {
			r.raiseFormat(ctx, client)
		} else if len(upgrade.Blockers) > 0 {
			blockerLog.Do(func() {
				r.logger.Info("the cluster keeps its format", "format", upgrade.Format, "blockers", upgrade.Blockers)
			})
		}
		return checkInterval
	})
}

func (r *Runner) raiseFormat(ctx context.Context, client *metaclient.Client) {
	if _, err := client.Commit(ctx, indexcmd.Command{UpgradeFormat: model.NewestFormat}); err != nil {
		r.logger.Warn("cannot raise the cluster's format", "error", err)
		return
	}
	r.logger.Info("raised the cluster's format", "format", model.NewestFormat)
}

func (r *Runner) pollMembers(ctx context.Context, transport *rpc.Client) []Member {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	nodes := r.listMembers()
	members := make([]Member, len(nodes))
	var calls sync.WaitGroup
	for index, node := range nodes {
		if members[index].Name = node.Name; !node.IsUp {
			continue
		}
		calls.Go(func() {
			release, err := wire.MethodDescribeRelease.Call(ctx, transport, node.Address, &rpc.Empty{})
			if err == nil {
				members[index].MemberRelease = *release
			} else if rpc.IsUnknownMethod(err) {
				members[index].Release = model.OldestServedRelease
			}
		})
	}
	calls.Wait()
	return members
}

// AddMemberLabels sets the labels of the members that answered the last poll.
func (r *Runner) AddMemberLabels(nodes []statusapi.MetaNodeStatus) {
	if last := r.lastReport.Load(); last != nil {
		for index, node := range nodes {
			if found := slices.IndexFunc(last.members, func(m Member) bool { return m.Name == node.Name }); found >= 0 {
				nodes[index].Labels = last.members[found].Labels
			}
		}
	}
}

// AddToStatus sets the releases, the upgrade and its advice. The rest of status must be complete.
func (r *Runner) AddToStatus(status *statusapi.Status) {
	var current report
	if last := r.lastReport.Load(); last != nil {
		current = *last
	}
	if format := r.index.GetState().Format; current.upgrade.Format != format {
		current.upgrade = describeFormat(format) // The next check is due.
	}
	current.addToStatus(status)
}
