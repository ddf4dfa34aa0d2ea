package metanode

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"

	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/metaclient"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/recoverylog"
	"photostore/internal/cluster/rpc"
	"photostore/internal/cluster/wire"
	"photostore/internal/meta/archive"
	"photostore/internal/meta/consensus/checkpoint"
	"photostore/internal/meta/consensus/replica"
	"photostore/internal/meta/index"
	"photostore/internal/meta/logchain"
	"photostore/internal/meta/restore"
)

const (
	restoreLogInterval = 10 * time.Second
	// announcementLifetime is how long a disk stays listed after its last announcement.
	announcementLifetime = 5 * wire.AnnouncementDelay
)

// restorer serves a restore on this node.
type restorer struct {
	*node
	// cacheBytes is the whole cache. A second index can have it, because the node's own is not in use.
	cacheBytes int64
	progress   atomic.Value

	mutex       sync.Mutex
	announcedAt map[wire.DiskAnnouncement]time.Time
	prunedAt    time.Time
}

func newRestorer(n *node, cacheBytes int64, server *rpc.Server) *restorer {
	r := &restorer{node: n, cacheBytes: cacheBytes, announcedAt: map[wire.DiskAnnouncement]time.Time{}}
	wire.MethodAnnounceDisk.Handle(server, r.handleAnnouncement)
	wire.MethodDescribeRestore.Handle(server, func(context.Context, *rpc.Empty) (*wire.RestoreState, error) {
		progress, _ := r.progress.Load().(string)
		return &wire.RestoreState{Disks: r.listDisks(), Progress: progress}, nil
	})
	return r
}

func (r *restorer) handleAnnouncement(_ context.Context, announcement *wire.DiskAnnouncement) (*rpc.Empty, error) {
	r.commits.ObserveAnnouncement(announcement)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.announcedAt[*announcement] = time.Now()
	r.pruneAnnouncements()
	return nil, nil
}

// pruneAnnouncements requires mutex.
func (r *restorer) pruneAnnouncements() {
	if time.Since(r.prunedAt) >= wire.AnnouncementInterval {
		r.prunedAt = time.Now()
		maps.DeleteFunc(r.announcedAt,
			func(_ wire.DiskAnnouncement, at time.Time) bool { return time.Since(at) > announcementLifetime })
	}
}

// listDisks returns the nodes of the own map, if there is one, and then the announced ones, the most recent last.
func (r *restorer) listDisks() (disks []wire.DiskAnnouncement) {
	if placementMap := r.index.GetMap(); placementMap != nil && r.group.GetStatus().IsInitialized {
		for node := range placementMap.Nodes() {
			disks = append(disks, wire.DiskAnnouncement{
				Cluster: r.index.GetState().Cluster, Disk: node.Disk, Address: node.Address,
			})
		}
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.pruneAnnouncements()
	return append(disks, slices.SortedFunc(maps.Keys(r.announcedAt),
		func(a, b wire.DiskAnnouncement) int { return r.announcedAt[a].Compare(r.announcedAt[b]) })...)
}

// checkServing implements consensus.Config.CheckServing.
func (r *restorer) checkServing(ctx context.Context, address string) error {
	client := metaclient.New(metaclient.Config{Addresses: []string{address}, Credentials: r.clientConfig.Credentials})
	defer client.Close()
	_, _, err := client.Query(ctx, indexquery.Query{LastID: true})
	return err
}

// stageState implements consensus.StageFunc.
func (r *restorer) stageState(
	ctx context.Context, request *wire.RestoreRequest, scratchDirectory, stagedDirectory string,
) (position model.AppliedPosition, response wire.RestoreResponse, err error) {
	transport := rpc.NewClient(r.clientConfig.Credentials)
	defer transport.Close()
	progressLog := rate.Sometimes{Interval: restoreLogInterval}
	source := restore.Source{
		Backup: archive.Source{Directory: request.Directory}, AcceptsLoss: request.AcceptsLoss,
		Transport: transport, ListDisks: r.listDisks, GivesUpSilentNodes: request.GivesUpSilentNodes,
		CheckCluster: func(cluster model.ClusterID) error {
			own := r.clientConfig.Credentials
			return cmp.Or(own.CheckCluster(cluster), own.ForCluster(request.Cluster).CheckCluster(cluster))
		},
		CheckEnd: func(ctx context.Context, end *recoverylog.FrameHeader) error {
			if err := request.CheckSilentAddresses(end.ListVoters()); err != nil {
				return err
			}
			return r.group.CheckFormerMembers(ctx, end, request.AreFormerMembersStopped)
		},
		OnProgress: func(description string) {
			r.progress.Store(description)
			progressLog.Do(func() { r.logger.Info("restoring the index", "progress", description) })
		},
	}
	source.Backup.OnEarlyEnd = func(endedAt time.Time) { response.LogEndedAt = endedAt.UnixMilli() }
	if request.Until != nil {
		source.Backup.Until = time.UnixMicro(*request.Until)
	}
	if request.RecoveryKey != "" {
		if source.Backup.RecoveryKey, err = archive.ParseRecoveryKey(string(request.RecoveryKey)); err != nil {
			return position, response, err
		}
	}
	if err := source.Backup.CheckListedTime(ctx, nil); err != nil {
		return position, response, err
	}
	config := index.Config{Directory: scratchDirectory, CacheBytes: r.cacheBytes, Logger: r.logger}
	err = source.UseIndex(ctx, config, func(rebuilt restore.Result) (err error) {
		if request.NeedsExactIndex && rebuilt.DoubtfulNodes != nil {
			return errors.New("--until and --revert need the exact index, which the silent data nodes may hold; " +
				"run `photostore restore --give-up-silent-nodes` without them")
		} else if request.NeedsExactIndex && !rebuilt.HasWholeLog {
			return errors.New("the cluster was lost before its upgrade to format 5, so only a restore with " +
				"--accept-loss can return to an earlier state")
		}
		if err := checkpoint.Discard(vfs.Default, stagedDirectory); err != nil {
			return err
		}
		position, err = rebuilt.Index.Checkpoint(stagedDirectory)
		response.IsExact, response.LogIndex = rebuilt.HasWholeLog, position.Index
		response.DoubtfulNodes, response.WasClosed = rebuilt.DoubtfulNodes, rebuilt.Index.GetSettings().IsClosed
		if err != nil || !rebuilt.HasWholeLog {
			return err
		}
		return replica.WriteHistory(vfs.Default, stagedDirectory, rebuilt.History)
	})
	if errors.Is(err, logchain.ErrGap) || errors.Is(err, restore.ErrUnknownEnd) {
		lastResort := "the last resort is `photostore restore --accept-loss`, which restores the log up to the gap. " +
			"Give it a backup only if that is newer, because it then ignores the log"
		if request.AcceptsLoss {
			lastResort = "give the directory of the newest backup, or without one run `photostore init --adopt`"
		}
		err = fmt.Errorf("%w; start every data node that still has its disk, and repeat the command. "+
			"If that fails too, %s", err, lastResort)
	}
	r.progress.Store("")
	return position, response, err
}
